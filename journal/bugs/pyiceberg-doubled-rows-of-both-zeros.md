# PyIceberg appended the rows of both zeros twice

Fixed. Breaks E21.

**Found by** an independent model tester (`verification/finds/clients/43`).

**How it showed.** An append with 0.0 and -0.0 in a partition column committed each of those rows twice.

**Cause.** PyIceberg finds its partitions by Arrow's grouping, which tells the zeros apart, and their rows by `=`, which does not.

**Fix.** `ZeroPartitions` refuses its append if two of the files' partitions differ only in the sign of a zero, and says how to make the zeros alike.
A NaN gets a partition without rows in the same way, but PyIceberg fails on that itself.

**Not chosen.** Leaving one partition out would lose rows once PyIceberg is mended.

**Test.** `test_an_append_is_refused_if_its_partitions_differ_only_in_the_sign_of_a_zero` in `test_pyiceberg.py`.

**Cost.** None for other appends.
