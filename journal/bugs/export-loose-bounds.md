# Spark answered MIN and MAX on an export from loose bounds

Fixed. Listed as formats/07. Breaks D8.

**Found by** the independent test of other formats.

**How it showed.** After an import with deletion vectors and an export, `min(id)` gave a deleted row's value.

**Cause.** Ledgerline's bounds only have to hold. Delta's are tight unless they say otherwise, and Spark does not look at
`tightBounds:false` if a table has no deletion vectors. It does need both bounds on every file.

**Fix.** The export compares each file's bounds with its footer, for the types whose `MIN` and `MAX` Spark answers from the
log. A file whose bounds are not confirmed gets no maximums.

**Test.** `MisleadingFilesTest.sparkDoesNotTakeLooseBoundsForValues`, the same `AfterItHasRemovedFiles`, and
`boundsThatAreValuesOfTheirFilesAreKept`.

**Cost.** Such files are pruned less, and Spark reads the files for `MIN` and `MAX`.

**Tried and failed.** Taking the maximums from one file in each part alone: Delta may remove that file. That stays, since
a bound of zero is exported with the sign that covers both zeros, and Spark would show `-0.0`.
