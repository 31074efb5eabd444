# An imported partition in the repeated hour was an hour early

Fixed. Listed as field/07 and J20. Breaks W7.

**Found by** an independent model tester, from other projects' reports.

**How it showed.** Spark in Oslo wrote the partition for 01:30 UTC on 25 October 2026, and the import made it 00:30.

**Cause.** The log has only the local time, and the import took its first occurrence.

**Fix.** A local time is accepted only if it is exactly one instant in the zone. One that the zone skips shows that the zone is wrong.

**Test.** `LogReplayTest.aPartitionTimeThatIsNotOneInstantInItsZoneIsRefused`.

**Cost.** Such a partition must be rewritten in Delta first, unless one offset fits all values.
