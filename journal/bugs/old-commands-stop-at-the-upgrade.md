# The upgrade steps did not say that an earlier release's `backup` stops working

Fixed before any release. Shown by `verification/finds/operator/41`.

**Found by** an independent model tester.

**How it showed.** The changelog let every command but `import` be upgraded some time after the coordinators. But once a table had format 4, the `backup`, `recover` and `export` of 70efe6d1 failed with "Upgrade Ledgerline". A scheduled backup would have stopped.

**Cause.** Those commands read the store themselves, and a release refuses a later format. The refusal is right, and the stated order was wrong.

**Fix.** The upgrade steps name each command that must be upgraded before its next use. No code changed.

**Test.** The script alone, which is no part of `.ci/run`. It runs the three old commands, and fails if one stops that the changelog does not name.

**Cost.** None.
