# Python's guard of mixed objects misjudged Arrow's scalars and keys of bytes

Fixed, and never released. Breaks P2.

**Found by** an independent model tester of [the fix](python-changed-mixed-objects.md) that caused it.

**How it showed.** A pandas column of `pa.scalar(True)` was refused as a mixture. In dicts with keys such as `b"day"`, a time after a date lost its time of day.

**Cause.** The guard knew neither form, and Arrow reads both.

**Fix.** Scalars pass, since Arrow tests their types itself. A member is also looked up by its name's bytes.

**Test.** `test_objects_are_judged_as_arrow_reads_them`.

**Cost.** None.
