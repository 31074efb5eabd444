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

## On one machine

The table of the first section, uniform keys, the main job's rates without its merge and its plans of a day. Seven coordinators with `--spill-cap 1GiB` shared ten cores. One run of 40 s after 70:
the p99 was 73 ms for small plans, 143 ms for commits and 170 ms for older versions, and all 11,289 answers were right. An earlier run, with six coordinators, the merge, and a far busier machine, had a p99 of 5.7 s,
most of it waiting for the proof while MinIO was starved.

## On 50 machines

Sixteen coordinators, each pinned to four of six cores, with its own relay to eleven single-node MinIOs. Two workers and twenty load generators. The machines are virtual, joined by tunnels with a round trip of 2 ms or more,
and differ in speed by up to a factor of two. Through the relay a calm GET took 31 ms and a PUT 64. Each run was made once. It took 167 core-hours.

Easier than production: five columns, no large plans at 600M, 24 GiB of page cache beside each disk, 3,000 writers on four machines, and no parity in the store.
One machine could not index 600M files in time, because its blocks and spills evicted each other, so the indexes were built on 27.

| 60M files, from empty disks; means in MiB | 4 members | 8 | 16 |
| --- | --- | --- | --- |
| share | 2,900 | 1,580 | 860 |
| read from the store | 2,960 | 1,530 | 790 |

Eight with a cap of 3,000 MB, a quarter of the local files, filled in 32 to 39 s. In the main job with uniform keys and without plans of a day, the p99 was 169 ms for plans and 231 for commits, and the merge took 17.6 s.
Its commit waited 5.6 s for members, 1,024 paths at a time. A round now takes up to 16,384; that was not timed alone.

Sixteen answered 7,370 small plans a second, which were not checked. They queued 87 ms for the lane's 39 places, which are held during the proof. The run with four failed to start, so the ratio is not known.

**600M files and 210M dead rows**: all sixteen had their shares, of 8.1 to 9.3 GiB, 152 s after starting empty. One that restarted empty was ready after 90 s, and took 30 MiB of ranges from the store.
Then came 500 commits and 200 small plans a second. Waits are p50 and p99 in ms, of the worst class.

| run | when | small plans | commits |
| --- | --- | --- | --- |
| first: all 141,107 answers right | calm | 60, 232 | 128, 305 |
| | three merges; the sequencer and a tenth of the workers killed during their tasks | 94, 1,722 | 2,063, 22,921 |
| second: all 120,016 right | calm | 60, 209 | 129, 263 |
| | three merges | 92, 710 | 406, 6,550 |
| | the sequencer killed during their commits | 101, 1,239 | 5,403, 12,583 |

**Every target for a p99 of small plans or commits was missed.** The merges took 129 to 154 s, and sequencers peaked at 995 MiB. A run before these was lost to a mistake in starting its shards.

- **The answer to the question is: at the median, but not in the tail.** The slowest calm plans waited 27 to 49 ms for members, about as long as for the proof, the processor or their own sending. So moving plans would not meet the target either.
- **The local disk's lock is held while files are deleted.** In thread dumps of the first run, 44 requests queued behind one `unlink` to append what they had borrowed. The log now takes its room a file at a time.
  Three merges' results also reached the limit of 26,000 files, which was raised by half.
- **Pings queued on the new sequencer's lock**, and the table changed hands four times in 17 s. Without that lock, the second run had one takeover, and a pause of 1.35 s for 2.47. Its kill came at another moment.
- **What breaks first is the sequencer.** It uses 2.3 of its four cores when calm, and plans and commits all three merges itself: 6M look-ups, whose pages it borrows in turn. A successor begins them again.
  Having the coordinator that receives a result look its paths up, as it does for a small commit, is untried.
- The log's fan-out is no limit: the sequencer sent 30 MB a second, and followers 11 to 21.
