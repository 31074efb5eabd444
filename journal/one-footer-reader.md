# One reader of footers

The coordinator's parser streamed a footer in bounded memory. The row commands had a second, which knew the count of NaNs.
`verify` and Spark's writer used two of Parquet's own. Statistics were made from the second and from the fourth, with
different rules for infinities, NaN and the spelling of times.

`FooterParser` now serves them all. Parquet's own reader was no candidate: it keeps every row group, allocates what a damaged
footer asks for, and drops the count of NaNs. Callers differ only in their limits, and in the columns whose chunks they take.
`FooterStatistics` makes the statistics for `append`, `--register` and Spark.

- Spark's writer counts no NaNs, but makes one the maximum. Under the rule for other writers its floating columns would have
  lost every maximum, so it has a rule of its own. It now keeps the minimum beside a NaN, and leaves infinite bounds out.
- A leaf whose chunks do not add up to the file's rows gets no statistics.

Three uses of Parquet's own reader remain. Spark's `TimeCheck` reads pages with it, `UnknownColumns` needs Spark's own matching
of columns, and `AmendedCopy` writes a whole footer anew. The export's `FooterBounds` makes no statistics: it compares
committed ones with the shared parser's chunks.
