# Iceberg read old snapshots by later names

Fixed. Listed as writers/07. Breaks E9 and E10.

**Found by** an independent model tester, and one who followed other projects' reports.

**How it showed.** After two names were swapped, a stream's snapshot of over 1,000 versions ago gave each column under the other's name.
PyIceberg's `scan(snapshot_id=…)` filtered by the other column in any snapshot before the swap.

**Cause.** A snapshot beyond the known history got the oldest known schema. PyIceberg binds a filter to the loaded schema, and ignores a plan's residual.

**Fix.** Such a snapshot states no schema. `EarlierColumns` compares the schema that the client was shown with the version's own, and for PyIceberg the field ids
behind the filter's names. If they differ it refuses the plan, and names `table@version`, which is right.

**Test.** In `test_pyiceberg.py`: `test_a_streams_snapshot_far_back_is_read_with_its_own_columns_or_refused`, and
`test_a_filter_on_a_name_that_meant_another_column_in_the_snapshot_is_refused`. That replaces a test which expected today's meaning.

**Cost.** None.
