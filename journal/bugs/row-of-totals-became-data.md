# A row of totals was appended as data

Fixed, but for the case of `WholeFileTest.aLoneSumUnderAnUnknownLabelIsNoData`, which is expected to fail. Breaks W21.

**Found by** the author, with files saved as spreadsheets save them.

**How it showed.** `Total,3.75` under the last row became a row, so every sum doubled.

**Cause.** If the label stands in a column of text, the row fits the table.

**Fix.** A row is refused if its only words are a label such as "Total" or "Summe", and one of its numbers is the sum of that column, from the top or from the last such row. `--total-rows` decides. `query` quotes such labels, so its CSV still loads back whole.

**Second reading.** An independent model reviewer agrees that no reader can tell the two files apart, but finds that the argument does not hold. The same is true under a known label, where both are refused. For `query`, a running sum of each column is only a cost.

**Second fix.** A last row with any label, or none, counts as a total if each of its numbers is the sum of its column, and two of them have three or more terms (`ColumnSums`). `query` keeps the same sums, and quotes the first value of such a row.

**Third fix.** One sum is enough if it has three or more terms and five significant digits. Zeros at its end do not count, since chance explains `300.00` as well as `3`.
And only needless quotes mark a row as data: `"All depots, March"` needs its own, so `query` quotes the row's first bare value. If every value of such a row needs quotes, its CSV needs `--total-rows keep`.

**Test.** `WholeFileTest.aRowOfTotalsIsSkippedOrKeptOnlyOnRequest` and `aRowThatIsOnlyNamedTotalIsData`, `aSumUnderAnUnknownLabelIsNoData` and `sumsThatChanceExplainsAreData`; `CsvRoundTripTest.soDoOtherTypes`.

**Cost.** A file with such a label is read once more. Every number in CSV is added up, when it is read and when `query` prints it. A last row of data that is such a sum by chance needs `--total-rows keep`, and `skip` drops it.

**Not chosen.** The label alone would refuse a company named Total, and the sum alone the third row of 1, 2, 3.

**Why the rest is open.** Under an unknown label, a row with only one short sum stays data, as do subtotals, and a row that also has an average or other words. Chance explains those too often: the last of 1, 1, 1, 3 would be refused, or skipped.
