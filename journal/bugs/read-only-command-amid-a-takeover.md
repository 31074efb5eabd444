# A command that may not write gets `busy` amid an unfinished takeover

Open. No safe answer was found.

**Found by** the author, by reading.

**How it shows** A term has ended, no fence follows it, and its last slot has no milestone. A command with `--store` and no right to write then gets `busy`, until any process that may write reads the table.

**Cause** Two histories leave the same objects. In one, the slot landed before the term's end, and a read has served it. In the other it landed afterwards, and a paused successor is about to leave it out.

**Tried** Each answer is wrong in one of them. Serving the slot shows a version that then vanishes, as `ReadOnlyTakeoverTest.aCommandServesNoSlotThatTheFenceLeavesOut` forces. Serving the milestone's version goes behind the earlier read.
The store's dates have whole seconds, so they do not tell which came first. If no read served a slot before its milestone, the second answer would be right. But reads would then wait for a write, and fail on a full store.

**Test** `ReadOnlyTakeoverTest.itReadsATableWhoseTakeoverWasInterrupted`, an expected failure.
