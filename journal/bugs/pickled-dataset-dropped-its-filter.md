# A dataset lost its filter when it was pickled or copied

Fixed.

**Found by** a model tester (`python/03`).

**How it showed.** `to_dataset().filter(…)` had 25 rows, and all 100 after `pickle` or `copy`. A filter that named a column by its place tested another once columns were chosen.

**Cause.** Only the scan was pickled. Columns were read in the order of the query.

**Fix.** The filter is an argument of the dataset, and is pickled with it. Filters see the columns in the scan's order.

**Test.** `test_a_filtered_dataset_keeps_its_filter_and_arrows_rules_wherever_it_goes` and `test_a_filter_by_position_means_the_scans_column`.

**Cost.** None.
