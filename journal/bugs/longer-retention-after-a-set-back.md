# After a set-back, a longer retention revived versions that were gone

Fixed. Breaks R5 and O6.

**Found by** two independent tests of the fixes.

**How it showed.** A versioned bucket was set back, and the retention was then lengthened. An expired version was served again although vacuum had deleted its file, and `restore` made that file live. Slots that cleanup had deleted counted as damage, and cleanup stopped for the whole new retention.

**Cause.** A set-back takes away the entries of vacuum and cleanup, but does not undo their deletes. Only their age then kept those versions out, and it was measured by the new retention.

**Fix.** An `alter` that lengthens the retention logs the oldest version that is still retained, as vacuum does (`Expiry`). `LogStart` takes everything before that as expired. Nothing is logged if the log is damaged or lacks retained versions, so that such a table can still be altered and its loss is still reported.

**Test.** `LongerRetentionTest`.

**Cost.** One search of the log for such an `alter`. It used to bring back expired versions that cleanup had not reached yet, which the manual never promised, and no longer does. No format change.
