# Polars read deleted rows from an export

Fixed. Listed as writers/01. Breaks D8.

**Found by** an independent model tester.

**How it showed.** With a vector on a file in `city=New%20York`, Polars returned the deleted row.

**Cause.** Polars joins vectors to files by text, with URIs on one side and literal paths on the other.

**Fix.** Unless the URI of a file with a vector is its path, the log uses column mapping, which Polars refuses. That holds even for a release that gets past [the bar on all vectors](export-vectors-in-delta-rs.md).
Leaving the character unescaped was tried for all of ASCII's punctuation: it does not help with a space or a colon, and where it helps the result is mostly no URI.

**Test.** `ChangedTablesExportTest.polarsIsKeptFromAVectorWhosePathHasAnEscape`.

**Cost.** Polars cannot read such an export until those files are rewritten.
