# A large merge in a bucket can be confirmed without a file that went after its result

Open for merges of over 10,000 files in a bucket, where fewer than 16 share a page of a listing. Fixed for all others.

**Found by** a model tester, against the first version of [the early look](../required-files.md#the-look).

**How it showed.** One of a merge's 5,000 files was deleted between its task's result and the commit, which got 200. Release 0.5.0 refused it.

**Cause.** The commit looked again for only 1,024 files.

**Fix.** It looks for all in a directory. In a bucket it looks for all that listings settle, and asks for 10,000 of the others.

**What is left.** Asking for each of 2M scattered files [takes half an hour](look-for-files-stalled-other-merges.md), in which a file that was found first can go as well. No path in Ledgerline deletes such a file: it takes a hand, or a user's worker.

**Test.** `RequiredFilesTest.aLargeMergeThatLacksOneFileIsRefused`. `evenOneOfThoseThatGoesAfterItsResultIsMissed` is expected to fail.
