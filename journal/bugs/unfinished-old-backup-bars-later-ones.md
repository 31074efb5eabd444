# An unfinished first backup of 0.5.0 can bar all later ones

Open.

**Found by** a model tester of [the check for other programs' files](drop-earlier-took-strangers-files.md).

**How it shows.** A first backup by 0.5.0 failed before it saved an index, and the first file that it had copied was then vacuumed. The next backup is refused, since `data/0` "holds files that belong to no backup". Nothing is lost.

**Cause.** Such a folder is known by its first file's original alone.

**Next.** Take the backup's own runs, which are written before any copy, as the proof.

**Test.** None yet.
