# What the budget did not count

The budget counted buffers, and the cache counted what grows with the number of files. Nothing counted what grows with
the number of tables, merges, columns or waiters. Six loads within the documented limits showed it. All runs below are
real processes on a shared machine at a load average of 30 to 70, once each, so the counts mean more than the times.
"Live" is the most that a full collection left, in a heap of 117 MiB (91 on S3).

| load, at 256 MiB unless stated | at f3ecdf3 | now |
| --- | --- | --- |
| 50 merges with 49,000 values each, 8 readers of their list, 1 GiB | died | all answered; peak RSS 831 MiB. At 256 MiB, live 48 |
| a table that f3ecdf3 left with 50 such merges | died at the start, live 113 | opens, lists and commits them; live 40 |
| 8 readers of a commit of 60 files with 500 columns of 200-byte bounds | live 97, though it survived this run | live 26 on S3. With 2,000 columns, 24 |
| 980 empty tables of 500 columns | 998 full collections, then died | all served; live 37. With 8,000 narrow tables, 34 |
| 30 writers of one file with 2,000 columns | 27 got `busy`, the slowest after 60 s | all committed within 2.6 s |
| 1,500 waiters that disconnect | every feed `busy` for 55 s | answered after 0.1 s |
| 800 waiters woken by one commit | 216 got `busy` | none |

## Where long-lived state is charged

| option | verdict |
| --- | --- |
| Reserve it from the budget | Its shares are sized so that a sort or a compaction can always finish. State that stays for hours would break that |
| Give it a new fixed part of the heap | At 256 MiB the cache has 30 MiB and the main job needs about 26. Every coordinator would pay for a load that few have |
| Borrow it from the cache | Chosen. It costs nothing until it is used, and the sum of all accounts stays the same |

A loan is never refused, so each borrower has a bound of its own. The options in this entry were argued, not built, except where a number is given.

## Tables

A column took about 170 bytes, half of it an empty map of metadata. Sharing that map halves a schema, but 2,000 columns
with long names, or ten times the tables, would fill the heap all the same. So tables have to leave memory.

Keeping each table's objects and dropping only its state would have saved a takeover on the next write. But much code
assumes that a table's known state never goes back to nothing, and the empty objects still grow with the number of tables.
So closing forgets the whole table, as a restart does, which is a case that the protocol already handles. A table that a
request still holds is handed out again through a weak reference, so that one process never has two sequencers for it.
The price is a fence in the log each time that a sequencer opens a table again, and fences are never deleted. That is why
closed tables get a turn for their cleanup only once a minute.

Listing the tables and watching them for waiters used to open each one, which would now close the busy ones. Both keep a
summary of 256 bytes instead, and ask only whether the log has gone past it.

Two coordinators took 2,500 keyed commits on 120 tables of 2,000 columns, of which each could hold about 45. Every
table's versions had no gap and no repeat, and every read held the commit before it.

## Merges and conditions

The conditions were never in the table's state. The sequencer kept one parsed, about 4 MB, in each merge's conflict check,
and built all checks again as soon as it took over. That is why a restart did not help. Checks now stay only within a
sixth of the cache, and the others are built when their merges commit. Parsing again whenever a check needs its condition
was rejected: it takes about 0.3 s, and would happen in the sequencer's turn.

A condition asks once, before it is parsed, for an estimate made from its commas and words. Asking after parsing would be
exact, but up to nine threads would each hold several megabytes while they waited. At 256 MiB the longest conditions therefore run one at a time.

## Sorts

A sort took a working set, met a line of 850 KB, and waited for more while it held the first. Two of them waited for each
other. Reserving for the longest possible line at the start would have let in one commit at a time. Letting only the oldest
sort wait would have refused the others. Now a round gets all that it can need before it starts. If that is not free, the
sort spills, gives everything back and waits. Only its unfinished line stays, as a loan.

## Waiters

Jetty does not read a connection while its request is open, so it never sees the client go. Asking to be told when the
socket is readable needs cancelling before the reply, and that races with Jetty's own next read. A read that does not block,
a few times a second, is simpler. A client that has gone then counts as stalled, for which there were rules already.

## What the variations found

Each of these came from changing one size in the loads above, after those had passed.

| variation | found | now |
| --- | --- | --- |
| 300 files of 2,000 columns in one commit | live 90. Each file became a spilled run, and the merge held a footer of 96 KB for each | room for more rows, and footers count; live 57, and 12 s instead of 22 to 38 |
| 30 partition values of 1,000 bytes | died: chunks were sized for 400 bytes a file. Mended, it died again in the Arrow encoder, which remembered 256 tuples of any size | live 62 |
| adding columns with 1.8 MB of metadata each | died after about 15 | a schema is limited to what one request could create |
| 30 commits at once to 30 tables with 2 MB schemas | died: closing frees nothing while a request holds the table | requests that read a table in are bounded; live 58 |
| 40 workers that lease a merge with 2 MB of work | live 100: each had its own copy | one shared load, and long replies take turns; live 52 |

## Wrong turns

- Long JSON bodies were made to wait in their sockets, as uploads do, and 16 plans of 830 KB at once were then all answered.
  That was taken back: stalled ones would hold the uploads' places, and a test promises `busy` for such a flood.
- A full lobby asked every waiter about its client for each newcomer. With 8,000 waiters `/health` took 3.5 s. Looking into
  the sockets less often left 2.7 s, so the search itself is now spaced out.

## Still uncounted, from reading the code

- A run that is being written holds bounds for each part and column. For hundreds of text columns and tens of millions of
  files in one run, that would outgrow a small heap. No such table was built.
- A waiter takes about 7 KB, and is bounded by number and not by bytes.
- Slots that are read ahead during a replay. Twelve tables with 99 commits of 200 KB each, restarted together, left 41 MiB live on S3.

## Readers of the log

A review found three allowances that took nothing from the cache: replays, slots read ahead, and large slots. Together they
could add 39% to the counted heap, where only 25% of the heap is uncounted. No overflow was seen. All three now borrow from the cache.

A reader of an uncached slot reserves half of its allowance until it knows the size. Lending that much would evict a
twelfth of the counted heap for a slot of 2 KB, so only the slot's real size is borrowed. A third reader finds no such half,
and used to send a HEAD before its GET. It now asks for the first 128 KiB, which brings a small slot whole: one request in place of two.
