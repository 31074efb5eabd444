# Spark answered MIN and MAX on an export from loose bounds

Fixed for the export itself, and open after Delta has removed files from it. Listed as formats/07. Breaks D8.

**Found by** the independent test of other formats.

**How it showed.** After an import with deletion vectors and an export, `min(id)` gave a deleted row's value.

**Cause.** Ledgerline's bounds only have to hold. Delta's are tight unless they say otherwise.

**Fix.** Exported statistics say `tightBounds:false`. Spark does not look at that if a table has no deletion vectors,
but it needs bounds on every file, so one file in each part of the checkpoint gets no maximums.

**Test.** `MisleadingFilesTest.sparkDoesNotTakeLooseBoundsForValues`.

**Cost.** That file is pruned less, and Spark reads the files for `MIN` and `MAX`. If Delta takes over and removes that
file, Spark uses the remaining loose bounds again, in spite of their flag.

`sparkDoesNotTakeLooseBoundsForValuesAfterItHasRemovedFiles` shows that, and is expected to fail.
