# Delta Kernel moved days of 1582, and pruned a file for -0.0

Fixed. Breaks D8.

**Found by** an independent tester, as a lead. The minimum of 1582 was found by reading Kernel's parsers.

**How it showed.** Kernel read an exported partition of 1582-10-10 as 10-20. For `x = -0.0`, or for that day, it left out the files whose minimum the value was.

**Cause.** Kernel parses a log's dates, and its partition times without a zone, with `java.sql`, whose calendar lacks 5 to 14 October 1582. It reads a bound as a decimal, so -0.0 becomes 0.0, which it then puts above -0.0.

**Fix.** A minimum of zero is spelled `-1e-400`, which every reader rounds to -0.0. A minimum on one of those days is left out.
No text gives Kernel such a partition value, so its year gets a plus, as ISO 8601 allows. Kernel fails on that, the other readers take it, and the export says so.

**Test.** `KernelExportTest`.

**Cost.** Kernel cannot read an export with such a partition. A file with such a minimum has no minimums in the log.
