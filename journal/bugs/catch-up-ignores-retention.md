# A catch-up ignored a changed retention

Fixed. Listed as leads-rows/11. Breaks D4.

**Found by** the follow-up of leads.

**How it showed.** The table kept one day after Delta's table had been set to thirty.

**Cause.** A catch-up changed only the columns.

**Fix.** It sets the retention too.

**Test.** `LogReplayTest.catchingUpFollowsTheRetention`.

**Cost.** None.
