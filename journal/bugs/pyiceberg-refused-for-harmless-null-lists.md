# PyIceberg was refused for null lists that it would not have changed

Fixed before any release.

**Found by** an independent model tester, in the refusal of [null lists](pyiceberg-null-lists.md).

**How it showed.** A scan of `order.n` was refused for a null in `order.boxes`. So was one of an `array<array<struct>>`, which PyIceberg reads rightly.

**Cause.** The check went by whole columns, and by lists at any depth. PyIceberg rebuilds nothing inside a list or map whose members are not structs.

**Fix.** A column is checked only if the selection reaches a list that PyIceberg rebuilds.

**Test.** `test_lists_that_are_not_selected_or_not_rebuilt_stop_no_read` in `test_pyiceberg.py`.

**Cost.** A scan of one such list is still refused for a null in another of the same column. So is `scan().count()`, whose request selects every column.
