# A CSV row that resembled the header was dropped

Fixed. Never released. Breaks W1 and W2.

**Found by** the independent test of the fixes to the row commands.

**How it showed.** Under the header `en,de`, the row `EN,DE` was left out, with exit 0.

**Cause.** The fix for [byte order marks](byte-order-mark-becomes-data.md) took a row for a repeated header if it was equal but for letter case, spaces and underscores.

**Fix.** Such a row is skipped only if it starts with a mark, or has a cell that its column cannot hold. Otherwise the file is refused.

**Test.** `WholeFileTest.aRowThatMayBeMisplacedIsRefused`.

**Cost.** Joined files of only text need `--repeated-headers skip`.
