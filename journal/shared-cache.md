# One cache on all the coordinators' disks

## The problem

Every coordinator fetched and held the whole table: 150 bytes a stored row, or 122 GB at 600M files with their dead rows, for disks of 20 GiB.

The simplest remedy is to let each cache what it can and read the rest from the store, so that was measured first. One coordinator on four cores, the distant store, 20M files with five columns,
whose local files are 4.1 GB, and `--spill-cap 1GiB`. 25 small plans and 50 commits a second, 30 s after 30, one run each, every answer right.

| keys | small plans, worst class: p50, p99 | commits: p50, p99, maximum | older versions, slowest | read from the store |
| --- | --- | --- | --- | --- |
| skewed | 98, 433 ms | 158, 398, 7,516 ms | 462 ms | 56 MB/s |
| uniform | 130, 426 ms | 185, 522, 11,280 ms | 539 ms | 63 MB/s |
| targets | 80 for the p99 | 200 for the p99 | 250 | |

Skew hardly helps the tail. A plan reads a leaf or two of every run, and one cold key waits for the slowest of dozens of GETs, twice.

## The design

| question | chosen | not chosen |
| --- | --- | --- |
| What is placed | Whole objects: a part's paths (3 MB), a piece of an index (16 MB) or of keys. They were the files of the local disk already | Blocks, which spread more evenly but need a map of extents that changes with the members. Whole runs, of which a large table has 30 |
| What is moved | The exact ranges, in one request to each member | Blocks: paths lie between statistics, which nobody keeps. The plan itself, whose every step would need a remote form |
| What stays everywhere | Heads, bitmaps, small runs, and an outline of each object: a part's filters, a piece's branches. So a plan and a commit each need one round | Nothing, at two rounds for a plan and three for a commit |
| How many copies | The first always; a second and a third as far as there is room. They are evicted in reverse order | Always two: then a table of four times the cap needs ten members, and three coordinators that have room would ask each other for a third of every plan. All that fits: then disks would not shrink |
| What is hot | Borrowed ranges stay in a log on the disk. An object that is borrowed from 128 times in 30 s is copied, if there is room | A file of ranges for each object, as scattered statistics had: 18,000 more files. They now use the log too |
| A reader's miss at the owner | The reader asks the next owner, then the store | The owner fetches, and holds a thread for a stranger's wait. That is done only for small new objects, which all want at once |
| A failed checksum | The object comes from the store from then on, and the lenders drop their copies | Asking another member, whose copy may have come from the first |

A member finds the others in the list that roll calls already used, and greets each four times a second. An entry that is rewritten as a heartbeat would need a clock, and objects are never overwritten.

## A wrong guess about slow fills

A lone coordinator with room for everything had fetched only 2.6 GB after a minute. Small requests in turn were the first suspect. The cause was the pacing: it halves the background's rate when nine log calls
take twice the usual time, and "usual" followed the luckiest groups down. With the distant store's spread, 2.5% of ordinary groups raised the alarm in a simulation, which is one in two seconds under the job. Following the median of 144 calls makes that 0.2%.

## The question for a cluster

A store of 600M files with dead rows and indexes takes 150 GB, and one copy of the cache 122 more, so one machine cannot hold it. On one machine a peer also answers from memory in a fraction of a millisecond,
and sixteen coordinators have no cores of their own.

**At 600M files, with real disks and a real network, does a plan's one round to fifteen members stay within its wait for the proof, also during three merges?** If not, plans must move to the owners instead.
And do disk, reads from the store and plans a second scale from 4 to 16 members?
