# A lost slot before a fence was not put back from its copy

Fixed, as is a damaged slot anywhere among the last. The table answered `corrupt`, and gave no wrong answer.

**Found by** [the checks of 0.5.0](../checks-of-0.5.0.md), which killed all coordinators and deleted the slot of each table's newest copy. Busy tables got theirs back. Six quiet ones stopped. A model reviewer read that damage was not mended either.

**Cause** A fence has no copy, so a quiet table's last copy can lie before any number of fences. `SlotRepair` was asked only about an absent slot at or behind the end of the log, and here the replay met a hole first.

| Option | |
| --- | --- |
| Have `Log.require` ask `SlotRepair` | Its callers take a slot that turns up for one that was written after their read began, and would end the log before it |
| **Mend the slot that a reading's error names, and begin the reading again** | Chosen. It covers damage too, and the history's reads |
| Give fences copies | The lost slot would then be an earlier one, whose copy may be pruned |

A bucket overwrites the damaged object. A directory deletes just that inode first, so two repairs cannot undo each other.

A model tester then found that `verify` named such damage and left it, until the next commit had the copy pruned. It now mends the last slots first.

**Test** `SlotCopiesTest.soIsOneThatOnlyAFenceFollows` and the four after it, and `ChangedStoreSimulationTest`. The fault check again takes the last slot whatever follows it, and now damages every third.

**Cost** One listing when a reading fails on a slot.

**The fix slowed reads on a slow store at first.** The look for copies beyond the end of the log asked twice for each slot, and `SlowLogTest`'s p99 rose from 3.2 to 4.4 s, as followers put back slots that were only on their way. That look asks once again, since the reading that follows finds any damage.
