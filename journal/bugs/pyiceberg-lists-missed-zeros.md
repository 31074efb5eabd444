# PyIceberg's lists missed zeros

Fixed. [Delta's readers](delta-readers-own-filters.md) have a like fault. Breaks E11.

**Found by** the model test. The author found the second way while fixing it.

**How it showed.** `kg IN (0.0, 7.5)` missed the rows with -0.0. It missed those with 0.0 too, if their row group held no other number. `NOT IN` erred likewise.

**Cause.** Arrow's lists compare bits. Writers give a least zero as -0.0, and Arrow takes that bound for the row group's only value.

**Fix.** A file that may hold a zero comes with an [empty vector](pyiceberg-misses-hidden-nans.md), so no row group is skipped. No task changes how rows are compared,
so the coordinator reads the column, and refuses a file that has the other zero. It says to test `kg = 0` apart from the list, which finds both.

**Test.** `test_a_list_finds_its_zero` and `test_a_list_is_refused_a_file_with_the_other_zero` in `test_pyiceberg.py`. They replace a test that expected both zeros from the list.

**Cost.** The first such plan reads that column of the files whose bounds include zero. Pages that the coordinator cannot decode are refused.
