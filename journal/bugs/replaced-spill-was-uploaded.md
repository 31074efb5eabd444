# A commit was acknowledged with the bytes of an old local directory

Fixed. Shown by `verification/finds/core/42`. Breaks B3 and F10.

**Found by** an independent model tester.

**How it showed.** On S3, a coordinator was paused amid a large commit, and its local directory was replaced by an older copy. The commit got its version, and every plan `corrupt`. If the file was only deleted, the commit got `internal`.

**Cause.** The [check of an upload](damaged-spill-was-uploaded.md) read through an open handle, while the store opened the path anew. And every process numbered its spills from 1, so the path held an older run.

**Fix.** A spill's name includes a random id of its process, so no other process's file can take its place. The check reads by the path, compares the length too, and also follows a failed upload.

**Test.** `SpilledUploadTest.norIsOneWhoseFileIsRemovedOrReplacedUnderItsOpenHandle` and `noSpillHasThePathOfAnEarlierProcesses`.

The script needed equal names, so another independent model tester adapted it. It still shows the bug on 1e27e48e.
The history has only the adapted script, so a later checker could not compare the two. Its trigger is stronger than the fault, since old files also get the new names, and it fails on `corrupt` whatever the commit got.
It depends on when the pause falls: it showed the bug in two of three runs on 1e27e48e, and not in one run on 70efe6d1. So one pass proves little, and the tests above are the guard.

**Cost.** Two more opens of a local file for each upload.
