# Two readers believed the lengths in a page's header

Fixed.

**Found by** the author, by reading.

**How it showed.** A damaged length in a header's statistics had `import` or `verify --data` allocate up to 100 MB.

**Cause.** They used Parquet's own reader of headers.

**Fix.** They use the bounded one of `Pages`.

**Test.** `ColumnPagesTest`, and `PagesTest` for that reader.

**Cost.** None.
