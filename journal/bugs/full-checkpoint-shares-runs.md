# On a busy table a full checkpoint shared runs with the one before

Fixed. Listed as reads/08. Breaks K1.

**Found by** the independent test of reads.

**How it showed.** With two writers at work, 15 of a full checkpoint's 18 runs were also in the root before it. No answer was wrong.

**Cause.** The rewritten runs entered the log one window at a time, and the checkpoints that fell due meanwhile named them. The runs that those stored were not rewritten at all.

**Fix.** The rewrites are held back. Two rounds run beside the regular checkpoints, and a third, which has only what they stored during the second, holds them up. All enter the log in one slot, with the full checkpoint's own fold. Checkpoints that fell due in the last round are written afterwards from the old runs.

**Test.** `FullCheckpointTest`. While the bug was open it compared runs in memory, and stepped in only once a window had been adopted, which no longer happens. It now compares the stored roots.

**Cost.** Regular checkpoints wait for the last round, and commits do if eight fall due in it. A full checkpoint that fails keeps none of its work, and one that takes over an hour can be overtaken by cleanup and answer `busy`.
