# A late delete could take a backup's mended run

Fixed. Broke the promise that deletes may land late or twice.

**Found by** a developer, by reading.

**How it showed.** It was not seen to happen.

**Cause.** A damaged run was deleted, and stored again under its name.

**Fix.** Replacements have names of their own, and nothing is deleted.

**Test.** `LastingBackupsTest.damagedRunsAreReplacedWithoutADeleteThatCouldLandLate`.

**Cost.** One more listing.
