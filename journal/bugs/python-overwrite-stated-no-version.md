# Python's overwrite removed later appends, even on a serializable table

Fixed.

**Found by** a model reviewer.

**How it showed.** A program scanned a table, another appended, and the first overwrote the table with what it had read. The append was gone.

**Cause.** `overwrite` took no version, so it replaced the newest.

**Fix.** It takes `read_version`. The merge is then opened at that version as serializable, and a conflict does not start it again. A serializable table demands a version or `"none"`, as in Spark. On other tables an overwrite without one still replaces the newest version, since nothing tells an export from new rows.

**Test.** `test_an_overwrite_from_a_read_takes_no_later_row`, with and without a worker.

**Cost.** Programs that overwrite a serializable table must add the argument.
