# Parsing and sorting uploaded actions

A merge without store access uploads 2M adds and 2M removes as 300 bodies at once, while small commits go on. Each body
is 18 MB of text and about 11 MB as columns, and the commits' share of a 1 GiB process is about 60 MB. So the question
is who gets memory, and what the others do meanwhile.

Figures come from a throwaway loop over `ChangeBuilder`, with no HTTP: 300 bodies of 6,667 adds (40 columns, 2,569 bytes
a line) and 6,667 removes, fed in 1 MiB pieces by eight threads, into a directory store; 690 MiB of heap; four pinned
cores of an AMD EPYC whose 32 cores had a load of 40 to 65. That load makes wall times noisy, so compare CPU time.

## Who gets memory

| design | CPU | wall |
| --- | --- | --- |
| admit while a third of the share stays free, grow only if two thirds do; copy rows one value at a time (242e554) | 40.0 s, 39.0 s | 11.8 s, 12.4 s |
| **admit while two thirds stay free, grow to twice the size if one third does; copy in bulk** (08d409e) | 30.6 s, 30.4 s | 9.7 s, 10.8 s |

The runs alternated. The first design had its thresholds the wrong way round. It let in as many uploads as fitted, so
none could grow, and they spilled: in a profile, spilling took 15% of the samples, merging 11% and copying 9%. Afterwards
spilling no longer showed among the costly methods, and copying took 4%. With four cores, a fifth upload in memory adds no speed.

Growth is a privilege only until the first spill. Without that rule two uploads of millions of actions would hold the
memory for minutes, and every other large upload would time out behind them.

Options that were not built:

- **Grow each reservation as needed.** Three hundred sorts each hold a little and wait for more, and none finishes.
  Hence one all-or-nothing working set, asked for while next to nothing is held, and a reserve for the run writers.
- **Spool the body to disk, and parse when there is room.** It frees slow clients from holding memory, but text is about
  ten times the size of a run, so the spill cap would sort a tenth as many actions.
- **Sort row-wise records.** Cheaper to merge, but a second stored format with its own checksums and tests.

## Where the time goes

| step | cost |
| --- | --- |
| parse one add, `stats` as an object | 8.2 µs, 1.3 KB allocated |
| the same, `stats` as a string | 10.8 µs, 2.2 KB |
| an add and a remove, parsed, sorted and written | 15 µs |
| a commit of 10 adds and 10 removes, to an inline `Change` | 158 µs, 205 KB |
| print a file without statistics | 11.3M a second |
| print a file with them | 0.16M a second |

Parsing is over half of the whole, and its profile is flat. The largest item, a fifth of all samples, is Jackson matching
120 field names a line, even though the parser tells it which name to expect. A scanner written for this one shape would
be faster, but it would be a second JSON parser to keep right. Jackson stayed, so an uploaded merge of this size costs
30 core-seconds before HTTP and the commit, and cannot meet 10 s on four cores. Workers that hand in runs avoid the cost.

## Values that a type cannot hold

- A `float` bound is stored as the float that its text names. Reading `0.1` as a double would put the maximum below the
  row that it came from.
- Cutting a long string maximum to 256 bytes needs no increment of its last character, since a maximum of 32 characters
  or more already covers what starts with it. An export must undo that rule, because Delta's readers do not have it.
- `1e999999999` is a valid JSON number, and rescaling it would build a billion digits. The exponent is clamped first.
- A partition column missing from `partitionValues` is refused. Taking it for null would hide the file from every query
  on that column. Delta's readers do take it for null, so the import fills it in.

## The details as built

Lines are parsed straight into columns, on several cores for a large upload, below plans and small commits in priority.
The result is one run of adds and one of removes. A run of up to 256 KiB travels inside the log.

A small commit reserves only the memory that it uses. A large one waits, for up to a minute, for a quarter of the
commits' share of the budget, and then gets `busy`. While it waits it holds none of that share. What outgrows its memory is sorted and spilled under `--local-dir` in
the run format, and merged at the end. A path that is named twice in different spills is refused by name, without a line.
