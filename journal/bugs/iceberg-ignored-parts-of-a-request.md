# The Iceberg catalog acknowledged what it had ignored

Fixed. Listed as writers/04 and writers/11. Breaks E21 and E22.

**Found by** an independent model tester, and the further cases by reading.

**How it showed.** An append without an epoch was dropped beside a repeated epoch. A rollback to the writer's own snapshot succeeded and did nothing.
So did a rollback before an append in one transaction, and any requirement but the table's identity. The next epoch from a stale handle got a conflict.

**Cause.** `AppendRequest` looked for known faults, and passed over the rest.

**Fix.** It takes only new snapshots, each on top of the last, and moves of `main` to the one just added. `Requirements` checks or refuses each requirement
but the position of `main`. A transaction that mixes a repeated epoch with other appends conflicts; with a new epoch it lands. Only a stream without numbers is fenced by its mark.

**Test.** In `test_pyiceberg.py`: `test_an_epoch_skips_no_append_beside_its_own`, `test_a_rollback_to_the_writers_own_snapshot_is_refused`,
`test_each_part_of_a_request_is_honoured_or_refused` and `test_the_next_epoch_lands_from_a_table_that_was_loaded_before_the_last`.

**Cost.** None.
