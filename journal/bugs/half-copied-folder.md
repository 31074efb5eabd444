# A table's folder that is copied into a running store can be taken over half copied

Fixed. Broke B3 for the copy; the original was not touched.

**Found by** the independent tests, as a lead; the author then forced it.

**How it showed.** A coordinator found the folder while its log was being copied, and wrote a fence where the next slot belonged. The copy
was `corrupt` afterwards.

**Cause.** A log that has been copied in order, past its newest root, has the same objects as one that ended there. If it names no
sequencer, or the coordinator's own address, it is taken over at once.

**First fix.** A log that was written in place has no version older than its slot 0, so the date at which that slot reached the store (`ctime`, or
`LastModified`) shows a copy. A copy is served once its last slot is a second old. If it is seen to gain old versions, requests get `busy`
until it has gained none for 10 s. Until it has had a commit here, or has stood still for a day, only a request takes it over.

A copy in name order, as `rsync` and S3's sync tools make, brings `checkpoints/` before `log/`. After the first fix such a table passed for live,
because its last slot had no date: the independent test had 9 of 9 copies taken over half copied, and one lost a commit. No whole table lacks the
slot of a root that it keeps. So that counts as growth now, and a listing follows the log until it reaches the root. A copy that has stood still
before that slot for 10 s is read from its root, as a table that has lost the slot always was, and is never written to.

**Cost.** One more HEAD or `stat` to load a table, and two for a copy. A request within a second or two of a copy's end waits up to a second.
A table whose log is copied or touched, and lacks its last root's slot, gets `busy` for up to 10 s, and each of its probes has one more listing.
A restored table that nobody writes to has no sequencer for a day: it is not cleaned up or compacted, and on S3 its reads probe the log.

**What that left.** A copy that has stalled for over a second when it is first seen, or for 10 s later on, is served as far as it goes, and a
write or an open merge's worker takes it over. Its objects and their dates are those of a restored table, so any wait that
spared it would delay every restore as long. Nor is a second pass of a copy recognised, if it brings versions made after the first.

**Fix.** Since format 3 a folder is served only once [the catalog](../catalog.md) names it, which `recover` does after it has checked the copy.

That left a copy into the folder that the catalog already names. [Milestones](../milestones.md) refuse it until it is whole.

**Test.** `UnfinishedCopyTest`, and `MigrationTest.aFolderThatIsCopiedInAfterTheMigrationIsNeitherServedNorBuiltOver`.
