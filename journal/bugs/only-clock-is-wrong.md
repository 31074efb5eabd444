# With one clock, a wrong one ends retention early

Open, and no fix is possible. Listed as known bug 3. Breaks K6.

**Found by** the author of the two clocks, by reading.

**How it showed.** In a test: a directory on the coordinator's own machine, whose clock is set ahead by more than the retention. Vacuum deletes the files of versions that were replaced a moment ago.

**Cause.** The coordinator's clock is then the store's too. A process that starts with the clock a month ahead sees exactly what it would see after a month's rest, when it must expire those versions.

**Tried and failed.** Counting only the time that processes have seen pass, by the monotonic clock, was considered. Nothing would then expire while coordinators are down, or for commands that open the store themselves, which breaks R5 in plain use.

**Test.** `StoreDatesTest.aWrongClockThatIsTheStoresTooEndsNothingEarly` is expected to fail.
