# The import believed delta-rs's null counts for lists and maps

Fixed. Listed as formats/01. Breaks D5, R3.

**Found by** the independent test of other formats.

**How it showed.** `value IS NULL` found no row in a table that also had a map, and `tags IS NOT NULL` lost a file of
empty lists.

**Cause.** delta-rs logs a Parquet leaf's count at the top level, under a name from the leaf's path. No null count was
vetted.

**Fix.** `DeltaNullCounts` leaves out the count of each array and map, and of each column that such a count could
overwrite. `import --mend-statistics` applies today's rules to files that were imported before.

**Test.** `ActionParserTest.nullCountsThatAListOrAMapMayHaveOverwrittenAreLeftOut`,
`LogReplayTest.mendingDropsTheDoubtfulStatisticsOfImportedFilesAlone`.

**Cost.** `IS NULL` prunes nothing on those columns. Versions from before a mending keep their statistics.
