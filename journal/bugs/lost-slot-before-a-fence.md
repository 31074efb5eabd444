# A lost slot before a fence is not put back from its copy

Open. The table answers `corrupt`, and gives no wrong answer. No earlier release could repair a lost slot at all.

**Found by** [the checks of 0.5.0](../checks-of-0.5.0.md), which killed all coordinators and deleted the slot of each table's newest copy. Busy tables got theirs back. Six quiet ones stopped.

**To see it,** make three commits, kill the sequencer, and let another take the table over. Then kill all, delete the slot of the third commit, and start them with empty directories.
Every request gets `corrupt` and that slot's name, on a directory and on MinIO. The slot's copy is still in the catalog, and is the newest there.

**Cause** A fence has no copy, so a quiet table's last copy can lie before any number of fences. `SlotRepair` is asked only about a slot at or behind the end of the log.
Here the replay meets a hole first: `SlotListing.requireNoHole` sees the fence, and `Log.require` throws.

**Remedy** Copy the first object with `-copy-t` in its name, in `_catalog/NAME/0-reached-INCARNATION/`, to the name that the error gives within the log's folder. The table then goes on, without a restart.

| Option | |
| --- | --- |
| Have `Log.require` ask `SlotRepair` | The likely fix. But callers of `requireNoHole` take a slot that turns up for one that was written after their read began, and this one was confirmed long before. Each must read on, which the model and the simulation should show first |
| Give fences copies | The lost slot would then be an earlier one, whose copy may be pruned. That makes the manual true, and repairs nothing |

**Test** `SlotCopiesTest.soIsOneThatOnlyAFenceFollows` is expected to fail.
