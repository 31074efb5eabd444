# An append through Iceberg committed text that is not UTF-8

Partly fixed. Breaks E23.

**Found by** an independent model tester (`verification/finds/clients/28`).

**How it showed.** After PyIceberg appended text that was cut inside a character, `query`, `delete` and `optimize` failed.

**Cause.** The coordinator read only the footer.

**Fix.** `StoredText` reads the dictionaries and other pages of text, at any depth, and the append is refused with the file's and the column's name.

**Still open.** Text goes unread after 256 MiB or 4,096 chunks of one append, since a bulk load would outlast its writer's patience. So do pages in Brotli, and pages beyond the memory budget: refusing those would stop sound appends.

**Test.** `AppendedTextTest` in `test_pyiceberg.py`. Its case with Brotli is expected to fail.

**Cost.** One more request to the store for each column of text in each row group, and one for each 256 KiB.
