# `newest_by` ordered a category by its letters

Fixed.

**Found by** a model tester (`python/08`).

**How it showed.** Of the stages `ordered < shipped < delivered`, the merge kept `shipped`. Polars' `Enum` was refused.

**Cause.** The staged Parquet file kept only the labels.

**Fix.** An ordered category's codes are staged beside it, and the merge goes by those, whether or not the table has the column. Other dictionaries are decoded. In a condition, a category is text, as the manual says. The command refuses to go by such a column of a Parquet file.

**Test.** `test_an_ordered_category_is_newest_by_its_own_order`.

**Cost.** None.
