# After a set-back, a restore made vacuumed files live

Fixed. Breaks R5 and O6.

**Found by** the independent test of the operator's tools.

**How it showed.** A versioned bucket was set back to before a shortened retention, or to a point with an open merge after which the retention was lengthened. Versions whose files vacuum had deleted counted as retained. `restore` brought one back, and every query then failed on a missing file. The manual said that `verify` would report such versions.

**Cause.** A set-back takes vacuum's entries out of the log and leaves the files deleted. Nothing in the log tells such a version from a whole one.

**Fix.** In a versioned bucket a restore looks for each file of the table's own folder that it would add (`LostFiles`), and is refused if one is missing. The manual now says what `verify` covers, and has open merges abandoned after a set-back.

**What remains.** Such a version is [still planned](vacuumed-versions-are-planned-after-a-set-back.md).

**Tried and failed.** Refusing for every missing file stopped restores of tables whose entries name no files in their folder, which the script of operator/02 showed. Standing aside if the first live entry had no file either let vacuumed files through, since after a set-back that one can be gone too, and it refused such a table once it was empty. An independent test showed both.

**Now** the guard stands aside if none of about 128 live entries, from all runs, has a file. For an empty table it does if the sequencer's term is still the one that replaced the version, since a set-back ends the term. An emptied table whose files lie elsewhere is [still refused after a takeover](emptied-table-of-files-elsewhere.md).

**The refusal named no file** if its first answer was lost, as that of the first write after a takeover is: the repeat got the lasting refusal, whose receipt keeps only the code. Such a repeat now looks for the cause again, and adds it while it holds.

**Test.** `RestoreOfLostFilesTest`.

**Cost.** In a versioned bucket, one HEAD request for each file that a restore adds, side by side; not timed. Other stores are as before: their backups hold log and files of one moment.
