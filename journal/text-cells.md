# What a cell of a text file means

## The problem

Each value passed a strict conversion, yet values still changed on their way in, because the conversion took its bearings from the rest of the file.

| input | was stored as | because |
| --- | --- | --- |
| `1;12,5;53.551` | 53551 | one decimal comma switched the whole file to the other convention |
| `01067` after a batch with `80331` | 1067 | only the choice of a new table's types knew about codes |
| JSON `3.125` with `--decimal-comma` | 3125 | JSON's numbers and CSV's fields reached the converter as the same Java type |
| `1.23457E+11` in a `long` | 123457000000 | it is a whole number, though not the one that the spreadsheet once held |
| a header without rows | text columns | `string` was the answer when there was no evidence |
| `{"id":2,"kg":7}` in a merge | null in every column that another line named | the columns were a property of the file |

Our earlier test of 128 ways to save a file missed all of them. It changed one file at a time, and these need two batches, or two conventions in one file.

## The rule

The cell's text, its column's type and the options give the value. The rest of the file can get a cell refused, and can do nothing else. The hard case is `1.250`:

| option | result |
| --- | --- |
| Always 1.25 | The least code. A German export with `1.250` and `12,5`, which was read correctly, would be silently wrong |
| Always refused without an option | Refuses every comma-separated file with three decimals, and so most files of coordinates or weights |
| Refused in every file with semicolons, as is `1,250` | Needs no look at other cells. Refuses a file whose `12.5` leaves no real doubt, and misses tab-separated German files |
| A lone mark is always the decimal one, and the cell is refused unless the file bears that out | Chosen |

The price is that a small batch can be refused where a larger one passed. `--decimal-point` was added so that either convention can be named once and for all.
The look at the whole file remains, for files that are not comma-separated. We expected the code to shrink. It did not: the refusals cost more lines than the old guess did.

The first version let a decimal comma in any column vouch for `1,250`. Saving a German sample with thousands commas in another column then gave 1.25 pieces. Now a comma vouches only for its own column.
A point still vouches for the whole file, since it only confirms what a comma-separated file would have given.

## Codes and exponents

What a new table keeps as text, a column of numbers now refuses. Zero-padded numbers do exist, and a column's type cannot be changed, so `--zero-padded` reads them.

An exponent is refused in an exact column if it stands for digits that are not written. `1.2345678E7` passes, and `1E+11` does not, since a spreadsheet writes that for 100000000123 as well.
R writes 100000 as `1e+05`, so one digit with a small `e` passes. JSON numbers are exempt, because Java writes ten million as `1.0E7` and no spreadsheet is involved.

## Columns without values

Leaving such a column out would refuse the next file for an unknown column. A type that is settled by the first value would need a change of schema that the log and every engine lack.
So the table is not created, and the refusal spells out the `--type` options. All text files of the command count as evidence.

## Fields that a merge's row leaves out

One merge for each set of fields would not be one commit. A list of names in each row would cost a search for each field, so each staged row has a mask with one character for each column and struct field.
Structs are patched field by field. Arrays and maps are replaced whole: in a map, null is a value, so a patch would have no way to remove a key.

## Rows: which lines are data

Three rounds of fixes had each added a guess: whether `,,` came from a spreadsheet or from `query`, whether a quoted header stood above "bare numbers", whether a line inside quotes looked like a Java stack frame.
Each had a counterexample that lost or joined rows, and two refused clean files. They needed a second parser beside the first, since Jackson does not say which cells were quoted.

A spreadsheet's padding and a program's row of nulls are the same bytes, `,,`:

| option | result |
| --- | --- |
| Skip and count, as before | Loses the null rows of pandas, DuckDB and Spark |
| Always a row of nulls, as RFC 4180 has it | The least code: `query` would need no marks. Every Excel file with padding silently gains rows, where the manual had promised to skip them |
| Skip if the file has CRLF or a byte order mark | One more guess. Python's `csv` writes CRLF too |
| Refuse, and name `--empty-rows` | Chosen. It costs users of spreadsheets one option, and is never wrong |

A repeated header follows the same rule: it is skipped if a column could not hold it or a byte order mark precedes it, and is otherwise refused. `query`'s output must load with no option, so its marks stay, but only quotes decide now, never values.
No mark inside a row can replace the header's: two text columns have four spellings of emptiness, and need all four. With one column, the marked header is also that of a writer that quotes everything, so the file is read ahead until the first needless quote.
Blank lines at the end of any other file of one column are no rows. That drops, and counts, a last null from DuckDB or pyarrow; refusing them would refuse most lists that are typed by hand.

Between tabs, a letter with indented lines and two stray quotes around rows whose other cells are all empty are the same bytes. Reading them by RFC 4180 was tried first, and silently joined rows that 307fced9 had refused.
So a file is refused, naming `--quotes none` and `--quotes doubled`, if a quoted cell's lines are all whole rows too and nothing else shows that its writer quotes. No cell's words count, so a stack trace in a file of two columns may need the option.
A cell that holds a whole row's separators inside its lines is always refused.

`CsvReader` replaced both parsers. Jackson's escape character also acts outside quotes and turns `\n` into a line break, while Spark writes `C:\new` bare. A test that prints random texts under random names and loads them back passed 1,500 results.

The new reader costs no time. On a loaded machine with four cores allowed, old and new alternately, 3M rows of CSV (248 MB) took 6.9 to 13.4 s before and 6.6 to 7.2 s after; 1M rows of JSON Lines 3.9 to 4.5 and 3.8 to 4.7 s;
10M rows of Parquet 3.1 to 3.6 and 2.9 to 3.5 s. JSON takes about a tenth more processor time, since it is now decoded before it is parsed, as CSV is.

Compression goes by the name's ending, since the first bytes of zlib are also the text `x^`. LZ4 was tried and left out: Commons Compress read a file whose second frame was cut short without an error.

## What remains

A new table cannot know that `80331` is a postcode, or that `46357` is a spreadsheet's date. Amounts such as `$9.50` and `12 kg` are refused, since they would sort as text, but only for a few units:
a rule for any word after a number would refuse house numbers such as `12 A`. All of the others are stored unchanged, and the command prints the types.

## The details as built

`--date-format` takes `epoch-seconds`, `epoch-millis`, `epoch-micros`, `epoch-nanos`, or a pattern of Java's `DateTimeFormatter` such as `dd/MM/yyyy`, which takes the place of `1.12.2026`.
In a pattern, `yy` reads 2000 to 2039, and `yy{1950}` 1950 to 2049. `z` and `VV` refuse a name with several meanings (`BST`, `CST`, `IST`, `PST`) and a time that the clocks skip or repeat.

Other rows can get a number refused, but never change its value. JSON's own numbers ignore the options.

| text | in a column of numbers |
| --- | --- |
| `12,5`, `1.234,5` | has a decimal comma. Comma-separated files and JSON need `--decimal-comma` |
| `1.250` | is 1.25, but refused if the file has decimal commas, or semicolons and no clear point such as `12.5` |
| `1,250` | is 1.25 if its column has a clear comma such as `12,5` and the file no clear point; otherwise refused |
| `1.000`, `1,000`, `+4712345678` | is refused for whole numbers |
| `01067` | is refused. `--zero-padded` reads it, and the plus above |
| `1.23457E+11`, `12E3` | is refused except in `float` and `double`, since a spreadsheet may have dropped digits. `1e5` is read |
| `9007199254740993` | is refused in a `double`, which would change it |

`--decimal-point` or `--decimal-comma` ends all doubt about marks. Unattended jobs on files with semicolons should pass one.

## What needs an option

| In the file | Needs |
| --- | --- |
| A title that could be a row, or a new table's only column | `--title-rows N` |
| A row with a label such as `Total`, no other words, and a sum of the rows above | `--total-rows skip` or `keep`. `skip` refuses a longer label, such as `Dim Sum`, if only some of its numbers are sums and no later total leaves it out |
| A last row, with any label or none, whose numbers are all sums of the rows above, if two are of three or more terms, or one that has five significant digits | `--total-rows skip` or `keep` |
| A row without any value, such as `,,`, or a blank line in a file of one column | `--empty-rows skip` for a spreadsheet's padding, `keep` for rows of nulls |
| A repeat of the header that could be data | `--repeated-headers skip` or `keep` |
| `\"` inside quotes, as Spark writes | `--quotes backslash` |
| Quotation marks that are only text | `--quotes none` |
| `12,5` in JSON or between commas; a doubtful `1.250` or `1,250` | `--decimal-comma` or `--decimal-point`. Unattended jobs on files with semicolons should always pass one |
| `01067` or `+47` as a number | `--zero-padded` |
| Another form of date | `--date-format`, with a Java pattern such as `dd/MM/yyyy`, or `epoch-millis` and the like. `yy` reads 2000 to next year and refuses later ones, and `yy{1950}` 1950 to 2049 |

`1.23457E+11` is refused except in `float` and `double`, since a spreadsheet may have dropped digits. So are a whole number that a `double` would change, a zone's name with several meanings, such as `CST`,
and a local time that the clocks skip or repeat.

| The folder's column | Differs among the files | Is the same for all |
| --- | --- | --- |
| is in the table | Taken | Taken. `merge` takes a key, and refuses any other column |
| is not in the table | Refused | Left out, with a warning |
| is for a new table | Taken, as `long`, `date` or `boolean` if that spells every value alike, or else as `string` | Refused, unless `--partition-by` or `--type` names it |

`--register` can take only partition columns from folders, and refuses the table's others. `query` reads folders as DuckDB does, where all files have the same ones.
