# After a set-back, a restore made vacuumed files live

Fixed. Breaks R5 and O6.

**Found by** the independent test of the operator's tools.

**How it showed.** A versioned bucket was set back to before a shortened retention, or to a point with an open merge after which the retention was lengthened. Versions whose files vacuum had deleted counted as retained. `restore` brought one back, and every query then failed on a missing file. The manual said that `verify` would report such versions.

**Cause.** A set-back takes vacuum's entries out of the log and leaves the files deleted. Nothing in the log tells such a version from a whole one.

**Fix.** In a versioned bucket a restore looks for each file of the table's own folder that it would add (`LostFiles`), and is refused if one is missing. The manual now says what `verify` covers, and has open merges abandoned after a set-back.

**What remains.** Such a version is [still planned](vacuumed-versions-are-planned-after-a-set-back.md).

**Tried and failed.** Refusing for every missing file stopped restores of tables whose entries name no files in their folder, which the script of operator/02 showed. So the guard now stands aside if the first live entry has no file either. It thus also does for a table that has lost that very file, and still refuses such a table if it has no live entry.

**Test.** `RestoreOfLostFilesTest`.

**Cost.** In a versioned bucket, one HEAD request for each file that a restore adds, side by side; not timed. Other stores are as before: their backups hold log and files of one moment.
