# Following the manual as an operator

| Tried | Result |
| --- | --- |
| A clone from a `file://` URL, into a folder with a space, then `demo` | 97 s with the build; all 4,581 answers right |
| `mvn install -DskipTests` into an empty repository | **Failed** at `iceberg-test`, which has no jar. Fixed. An outside project then ran against the client, `rows` and core, and resolved `s3` and the Spark bundle |
| The units: `systemd-analyze verify`, and each `ExecStart` from the archive as `nobody`, with no home and only the unit's variables | Worked; a worker waits for a coordinator that starts later. A store that cannot be written ends a coordinator with status 5, and systemd's default of five starts in 10 s could then leave it down for good. The limit is now off. Nothing ran under systemd itself |
| The Tab key in Bash and Zsh | Bash offered no file names for `append`, `commit` or a store, since the generated script turns that off. Neither shell completed `--format ar`, since the choices were in capitals |
| `promtool test rules` | **`LedgerlineCheckpointsBehind` could not fire**: it waited for a lag of 20 intervals, and commits stop at 8. Checking the syntax had not shown that. Each of the 11 alerts now has a case |
| A rolling upgrade of three coordinators from bda473d under four writers, with an old worker and old and new clients | 3,464 commits, each once; the slowest took 0.48 s. The old release opened the store again afterwards. The manual did not say to unpack into a new folder |
| Backups under the same writers: a copy while every process was frozen, in place of a snapshot, and the log copied with coordinators stopped | Both restored exactly the commits up to their version, with every data file, and took new ones |
| Three plain copies while coordinators ran, which the manual rules out | One lacked a slot. `verify` said so |

Restoring an S3 bucket to a point in time was not tried.

## The manual of 0.5.0

| Tried | Result |
| --- | --- |
| The README's first table and the tutorial, word for word, from a fresh clone and from the archive | All 17 commands printed what the pages show. Neither page had said that the archive's command lies in `bin` |
| The archive's links | **85 led nowhere**, nearly all into the journal. The archive now holds the pages that the manual links to, and `ArchiveIT` checks that |
| [Moving](../docs/moving.md) a table of delta-rs in, in two imports, and out again after an append | delta-rs appended to the export and read all rows |
| The examples of the Python page | Ran as written |

The engines' examples, the imports of Iceberg tables and folders, and S3 were not tried again.
