# One commit under a fast clock spoiled reads by time

Fixed, except for a table that was created under the fast clock. Broke R1.

**Found by** an independent model tester (`verification/finds/core/07`).

**How it showed.** Version 2 was dated a day ahead, and so was every commit of that day. A plan as of any time in it gave version 1.

**Cause.** A commit is dated by the later of two clocks, which suits retention, and dates never fall. Reads by time used the same dates.

**Fix.** `Versions.at` goes on past the versions that the store got by the wanted time, and over two seconds before their own dates. Between two clocks that disagreed, the reader's decides.

**A coordinator that disagrees with the store** cannot tell which is right. It works out both answers to a read by time, and says `busy` if they differ, so the client asks another. It shows the log's dates.

**What is left.** A store's date is believed only if it is no earlier than the version before. A creation has none before it, so a table that was created under a fast clock keeps its dates, and is `not_found` before them.

| Considered, not built | Why not |
| --- | --- |
| Date a commit by the store, or by the earlier clock | Two clocks cannot tell a fast machine from a slow store, which would then spoil reads that are right today |
| Store a second date while clocks agree | Dates would fall after the wrong one, and reads by time search them in order |

**The history.** `HistoryDates` shows the store's date of a slot wherever `Versions.at` goes by it, also in Iceberg's list of snapshots. A sequencer leaves out steps of its clock, so one slot of each term tells whether the others need asking for.
That first broke Spark's streams, which kept a date from the history and compared it with the version's description after a restart. So descriptions and the feed kept the future dates at first. Now all three show the same `time`, and a corrected one comes with `loggedTime`, which streams keep.

Not tried: letting the other coordinators' clocks break a tie for one that disagrees with the store.

**Test.** `WrongClockTest.versionsAreFoundByTimeAfterOneCommitUnderAFastClock`, `theHistoryShowsNoFutureDateAfterOneCommitUnderAFastClock` and those between them,
and `ReadStreamTest.aStreamGoesOnFromAVersionThatTheHistoryDatesByTheStore`. `aTableThatWasCreatedUnderAFastClockShowsNoFutureDate` is an expected failure.

**Cost.** A read by time searches the log once more, and asks for one slot's date. A history asks for one date in each term, and for all in a term that began ahead. So does the feed. The first description in each term finds its version's slot and asks for that date. These are cached.
