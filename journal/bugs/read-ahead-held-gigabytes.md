# `to_batches()` held gigabytes of repeated text

Fixed.

**Found by** a model tester (`python/11`).

**How it showed.** Beside a slow consumer, a table with five distinct texts of 2 KB was held half in memory: 1,847 MiB.

**Cause.** Batches were counted by their encoded size, which a dictionary made a hundred times smaller, and the guess was never corrected.

**Fix.** `ReadAhead` counts a finished batch by its real size, scales the guesses and the batches by the growth seen lately, and lets two batches for each thread be unfinished. If the growth jumps in the middle of a scan, those batches are still too large once.

**Test.** `test_repeated_text_is_read_ahead_by_its_real_size`.

**Cost.** The first batches of a scan are smaller.
