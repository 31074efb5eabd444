# One run under a slow clock let vacuum take a retained version

Fixed. Broke K6, R5 and K7.

**Found by** an independent model tester of the [fix for a single clock](only-clock-is-wrong.md) (`verification/finds/core/14`).

**How it showed.** On a directory with a retention of 30 s, a coordinator started 40 s slow and removed a file. It was restarted with the right time.
Seven seconds after the commit, the version before it had expired, and vacuum deleted the file.

**Cause.** The slow clock's dates fell inside a stretch that the right clock had measured, or went on with afterwards. That stretch vouched for their age.

**Fix.** A process deletes every other clock's stretch that ends after its own time, and no longer only those that begin after it. And it goes on with a stretch
only if no other clock's has ended since.
A process dates no commit until its stretch is stored, unless the newest is of its own clock, or there is none that could vouch for anything.

**Test.** `OnlyClockTest.aRunWithAClockThatIsBehindEndsNothingEarly` and `aSlowClockDatesNoCommitUntilTheStoreHasItsRecord`.

**Cost.** After such a run, periods that were under way may begin again. A process's first commit lists one more folder.
