# Parquet files that others wrote

Five wrong answers had one cause. DuckDB was given the table's schema and a list of files, and it made each file fit: it cast, rounded, and left out what the
table lacked. It also believed every footer. So `decimal(76,38)` went through a `double`, INT96 lost its nanoseconds, Spark's Julian days were read as Gregorian ones,
and a rewrite dropped a column that the table was about to gain.

## Reading each file by its own footer

| Option | Flaw |
| --- | --- |
| Check files when they are registered or imported | Any client can commit a file over HTTP, and tables already hold such files |
| Record each file's layout in the log | The same files lack the record, and the coordinator would have to open them |
| Read the footers only of files whose names are not like ours | `part-<uuid>.parquet` is a name that anybody would choose |
| Read every footer, group the files by layout, and write a query for each group | Chosen |

Appends, merge sources, queries and rewrites now share one set of conversions, and the schema comes from the footer reader that registering already had. The second reader, through DuckDB's `parquet_schema`, is gone.

It has a price. A query over 50,000 files of 100 rows took 7.9, 5.8 and 5.0 s before and 9.1, 6.7 and 8.0 s after, and 16 core-seconds became 25. Those were cold processes on a machine with a load average near 70.
Each distinct layout also costs a query of its own: 1,200 files with 1,200 layouts took 22 s against 1.9. Writing short lists into the SQL, in place of a variable each, brought that to 12 s.
A query now groups files by the table's columns alone, since DuckDB finds columns by name. That took those 1,200 files from 22.9 core-seconds to 3.9.
In the query of 50,000 files, a profile puts little more than one of 23 core-seconds in the Java code that reads footers, so I found nothing plain to mend there.

An `optimize` of the 1,200 files, each with an extra column of its own, did not end in 100 s: each layout's query spelled out all 1,200 extra columns, which makes 1.4 million expressions.
One query now holds about 1,024 of those, and further files go into another new file. The run takes 21 s on a busy machine and leaves 38 files; the next two runs leave 8 and 4.

On the 24 public Delta tables that can be imported and have their data files, queries print what they printed before, also after `optimize`.

## Wide decimals

DuckDB turns a decimal of over 38 digits into a `double` inside its reader, so no cast gets the digits back, and asking for a `BLOB` fails. Refusing would have been simple, but `decimal(76,38)` is how BigQuery
exports `BIGNUMERIC`, and its values mostly fit. The file is copied under a footer that calls the column bytes, and a Java function spells them.
The same copy mends a fault that a file from Spark's legacy format showed: DuckDB reads a two-level list of one-field structs as a list of that field.

## The legacy calendar

The rule is Spark's own: a file is legacy if Spark before 3.0 wrote it (3.1 for INT96), or if it has the key that the mode `LEGACY` leaves. Java's `GregorianCalendar` is that calendar, so no table of offsets is needed.
Spark wrote 20,000 dates and timestamps between the years 1 and 2028, in eight zones and both encodings, each beside its true number. Every date came back right, and every timestamp in seven zones.
In Manila the timestamps before 1900 were off by 8 s, and three by 232 s. Spark writes by tables that were computed ahead of time, and it seems that the time zone database has since corrected that city's local mean time. Only Spark's own tables would undo that.

A list of the zones that agree would hold for one JDK and one Spark alone. So old timestamps are now converted only in zones with a fixed offset, where no table matters, and are refused in all others.

Before version 3.2 Spark did not record its zone, and it reads such a file in the reader's. That is a guess, so a timestamp before 1900 in such a file is refused.

## Whose statistics count

I meant to distrust Arrow before 4.0, for its decimals. A search of other projects' trackers found wrong decimal bounds in ClickHouse, Polars and hyparquet too, and Arrow wrote wrong bounds or null counts for dictionary columns until version 12.
A list of faulty writers would always be behind, so there is a list of three reliable ones. For any other file, registering takes the statistics from the rows, which keeps its pruning, where dropping the bounds would not.

Queries hide such a file's columns from DuckDB's optimiser. I expected that to be slow. A full scan of 50M rows took 0.51 s either way, so what is lost is only the skipping of row groups.

## Columns that the table lacks

| Option | Flaw |
| --- | --- |
| Refuse the rewrite | Imported files keep the columns that Delta dropped, and a nested field cannot be added, so a `delete` could be refused for ever |
| Rewrite under a wider schema | A delete's condition and a merge's key would see other struct types than when they found their matches |
| Carry the extra values beside each row, in one hidden column | Chosen |

## Registering twice

After `optimize`, the registered files are still in the folder, and the documented `find | xargs` finds them again. Skipping them would be convenient, but the name may hold new rows by now, and vacuum would then delete those unseen. So they are refused.
A look-up by the command could lose a race with `optimize`, so the sequencer does it, in the removal records. An expired record stays until vacuum deletes its file, so there is no time at which the file exists and the record does not.

## Verify

The data check runs in the command, a thousand files at a time. It read 50,000 small files in 19 s. It is not the default: it reads the whole table, and tables that were made to try the log out, such as synthetic ones, have no data files, so
scripts that verify them would start to fail. Without `--data`, the report says that it covers the log alone.
