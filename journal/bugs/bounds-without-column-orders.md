# Footer bounds were believed without column orders

Fixed. Listed as known bug 9.

**Found by** the author, by reading.

**How it showed.** It never did: only three writers' footers are believed, and all order their bounds by type.

**Cause.** Parquet leaves bounds undefined in a file without `column_orders`, and that field was not looked at.

**Fix.** Such a file's statistics are taken from its rows. False statistics in a commit still hide a file, since a
commit opens none; `verify --data` finds them.

**Test.** `FooterOrdersTest`.

**Cost.** Registering such a file reads it.
