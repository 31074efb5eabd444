# The last coordinator waited too long for two frozen ones

Fixed. Never released. Breaks F1.

**Found by** a tester of the fix for [needless takeovers](cut-off-coordinator-took-the-table-back.md).

**How it showed** One of three coordinators was cut off for 2.5 s, and served again afterwards. When the other two then froze, its commit took 3.4 and 3.5 s, where it had taken 1.3 and 1.4 s before that fix.
Once in 22 tries, a commit also took 3.9 s when a sequencer froze and then its heir. That run was not traced; the longest of 22 before that fix was 3.3 s.

**Cause** A process that reaches nobody waits for a longer quiet if the sequencer may be serving others, and a try that fails costs 2 s. It remembered for the whole term that the sequencer had once written in silence.
It also gave that time to every new sequencer, even to the heir of one that it had lost itself.

**Fix** Any answer from the sequencer ends the memory of its silence. A term that directly follows one which the process has heard gets no extra time. A deposed sequencer still gives it to its successor.

**Test** In `FailoverTest`, `aCutThatHasEndedDoesNotDelayALaterTakeover` and `theLastMemberDoesNotWaitLongerForAnHeirThatFreezesBeforeItsFirstAnswer`, with `butASequencerThatWasCutOffDoesNotTakeTheTableBackThatSoon` as the control.

**Cost** If the table changes hands while a third coordinator is cut off, that one may take it during the new term's first pause.
