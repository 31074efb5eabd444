# A coordinator that was cut off from its peers took the table back

Fixed. Part of J38. Breaks F1.

**Found by** the author, in the logs of the fault check.

**How it showed** One cut cost three takeovers, and waits of 3.1 to 3.8 s.

**Cause** A process that reaches nobody took the table once the log had stood still for 250 ms. It tried with every write, and so met the first full collection of a working sequencer.
In another run it took the table just after the cut had ended. By the code, that happens if a third coordinator answers before the sequencer does.

**Fix** For 3 s after it has missed all of several others, a process does not conclude that the sequencer is the one that is cut off. If that one has written during the silence, or the process heard neither it nor its predecessor, the log must stand still for 1.5 s.

**Test** In `FailoverTest`, `aMemberThatReachesNobodyTakesTheTableOnlyAfterMoreThanAShortPause` and `norDoesItWhenItsNetworkIsMendedAndAnotherMemberAnswersFirst`.

**Cost** If all others freeze while a process is cut off from them, its takeover can come about 2 s later. At first that [also held in other cases](last-coordinator-waited-too-long.md).
