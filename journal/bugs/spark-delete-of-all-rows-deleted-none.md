# A Spark DELETE whose condition always holds deleted nothing

Fixed. Listed as clients/12. Breaks E2.

**Found by** the independent test of the clients and connectors.

**How it showed.** `DELETE … WHERE status <> 'a' OR status <> 'b'` succeeded and left all rows.

**Cause.** Spark saw that no row would stay, and planned no scan. The connector took that to mean that no row matched.

**Fix.** A `DELETE` without a scan removes all files of its version.

**Test.** `ExactValuesTest.aDeleteWhoseConditionIsTheSameForAllRowsTakesAllOrNone`, also for conditions that never hold.

**Cost.** None.
