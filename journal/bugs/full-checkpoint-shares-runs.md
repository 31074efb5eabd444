# On a busy table a full checkpoint shares runs with the one before

Open. Listed as reads/08. Breaks K1.

**Found by** the independent test of reads.

**How it showed.** With two writers at work, 15 of a full checkpoint's 18 runs were also in the root before it. No answer is wrong.

**Cause.** The rewritten runs enter the log one window at a time, and the checkpoints that fall due meanwhile name them. Checkpoints
from before the request share none of them.

**Test.** `FullCheckpointTest`, expected to fail.

**What is left.** No fix was tried. Adopting all windows in one slot would end the sharing, at the price of carrying over the
rows that die in all that time.
