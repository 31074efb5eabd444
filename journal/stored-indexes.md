# Building each index once

Every coordinator used to build every index on its own disk, at a column's first use. With an empty disk the longest small plan
took 42 to 54 s, and fifteen coordinators did the same work fifteen times.

| question | choice | rejected, on paper |
| --- | --- | --- |
| Which indexes exist? | A head has a fixed name and is created last. The sequencer lists each run once; the others remember an absence, and look again in the background, ever less often | A record in the log. Older versions and previewed runs would need the probe as well |
| Which columns? | The log holds the adopted ones, with a last use that is renewed hourly | Each coordinator's own view. Whoever writes a run must know what all the others use |
| A merge's 300 small runs | Runs under 16,384 rows are indexed on each local disk as they are handed in | Storing them: 2,400 PUTs for four columns, and as many GETs for each coordinator. This was not built or timed |
| Who mends damage? | Whoever meets it reads the whole index from the store, deletes it if that fails too, and tells the sequencer | Deleting at once. A bad local copy would cost everyone the index |
| Pieces that no head names | They stay until their run goes | Sweeping them sooner. A builder may be about to name them |
| Backups | Leave indexes out | Copying what can be derived |

## What they cost

`synth` of 2M files and 0.7M dead rows with 16 columns; then 20 s of `bench job` on a directory, with a merge of 1M files in 150 tasks.
One run each, on a busy machine, so only the sizes are exact. Every answer was right.

| indexed columns | store, MiB | `synth`, s | commits, p50 and p99 ms | merge, s | cores busy | peak RSS, MiB |
| --- | --- | --- | --- | --- | --- | --- |
| none at first, adopted during the run | 414 | 5.8 | 4.1, 25 | 3.5 | 1.6 | 792 |
| the four queried | 678 | 8.4 | 4.4, 36 | 4.1 | 1.4 | 758 |
| twelve | 735 | 13.1 | 4.1, 33 | 4.9 | 1.5 | 781 |
| twelve, in 256 MiB | | | 4.5, 43 | 15.8 | 1.2 | 219 |

The further eight add only 57 MiB, probably because their files overlap, so that only tails are indexed. Twelve narrow columns would cost far more.

## A launch on the distant store

3M files, an empty disk, one identifier. Three runs each; the first two rows alternately.

| | listening, s | first plan, s |
| --- | --- | --- |
| before | 2.5 to 2.6 | 5.2 to 5.5 |
| the store's check partly side by side, tables read meanwhile, the S3 client in the archive of classes (not timed apart) | 1.5 to 1.7 | 3.7 to 3.9 |
| stored indexes, on a busier machine | 1.7 to 1.8 | 3.5 to 3.8 |

A fourth run of the last row, the first after its build, listened after 11.7 s; that was not traced.
The aim of 3 s is missed. Loading a table is about thirteen requests in turn, and a read of one without a sequencer another six.
After 30 s of load on that table, one coordinator's small plans had a p99 of 65 ms.

A wrong guess: a trace showed manifests arriving one by one, so they were fetched beside the heads. An indexed plan reads none, and it was undone.
Cold pieces are read in blocks of 32 KiB instead of 256, which was reasoned from a plan's 56 reads and not timed.
