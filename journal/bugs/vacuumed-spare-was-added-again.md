# An imported file could be added after vacuum had deleted its last link

Fixed.

**Found by** an independent model tester (`verification/finds/operator/47`).

**How it showed.** The commit was confirmed, and every query failed on the missing file.

**Cause.** A deleted spare left no tombstone, and commits never looked for imported files.

**Fix.** It leaves one. The add of such a path then needs a spare, or a file where a plan would send its readers.

**Test.** `LogReplayTest.vacuumListsALinkThatIsAllThatIsLeftOfItsFile`.

**Cost.** In a bucket without versions, the path is refused for up to an hour, like any vacuumed one.
