# One commit under a fast clock spoiled reads by time

Fixed for every coordinator whose clock agrees with the store's. Broke R1.

**Found by** an independent model tester (`verification/finds/core/07`).

**How it showed.** Version 2 was dated a day ahead, and so was every commit of that day. A plan as of any time in it gave version 1.

**Cause.** A commit is dated by the later of two clocks, which suits retention, and dates never fall. Reads by time used the same dates.

**Fix.** `Versions.at` goes on past the versions that the store got by the wanted time, and over two seconds before their own dates. Between two clocks that disagreed, the reader's decides.

**What is left.** History shows the wrong dates. A coordinator that disagrees with the store cannot tell which is right, and goes by those dates. So does a read from before the date of a table's creation.

| Considered, not built | Why not |
| --- | --- |
| Show the store's dates in the history | A request for each slot, also at each Iceberg load. A copy of the store would change them |
| Date a commit by the store, or by the earlier clock | Two clocks cannot tell a fast machine from a slow store, which would then spoil reads that are right today |
| Store a second date while clocks agree | Dates would fall after the wrong one, and reads by time search them in order |

**Second reading.** An independent model reviewer finds that the argument holds for a lone coordinator that disagrees with the store, on the premise that there is no third clock. It does not hold for the history: the requests are only a cost, and a copy's later dates can be ignored.
Left to try: show a slot's cached date from the store wherever `Versions.at` goes by it, and let the other coordinators' clocks break a tie.

**Test.** `WrongClockTest.versionsAreFoundByTimeAfterOneCommitUnderAFastClock`.
`WrongClockTest.theHistoryShowsNoFutureDateAfterOneCommitUnderAFastClock`, an expected failure, shows the future dates.

**Cost.** A read by time searches the log once more, and asks for one slot's date.
