# Threads that shared an Iceberg catalog were refused for a lost cookie

Fixed before any release.

**Found by** an independent model tester, in the refusal of [scans without a cookie](iceberg-handle-outlives-a-drop.md).

**How it showed.** Six Java threads loaded and planned one table beside a writer, with no proxy. 3 of 17,112 plans were refused.

**Cause.** A load's reply expired the last version's cookie and set the next. Clients apply those one by one, so a plan in between had neither.

**Fix.** The last version's cookie stays until the following load. The higher one counts, as before.

**Test.** `test_a_scan_has_a_cookie_while_another_thread_is_taking_in_a_loads_reply` in `test_pyiceberg.py`.

**Cost.** A second cookie for each table.
