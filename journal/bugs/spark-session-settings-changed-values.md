# Spark's session settings changed the values that it read and rewrote

Fixed. Listed as clients/09. Breaks E1, E2.

**Found by** the independent test of the clients and connectors. The other settings by the author, by reading.

**How it showed.** With `datetimeRebaseModeInRead=LEGACY`, 0001-01-01 was read as 0001-01-03, and an `UPDATE` of another row
stored that. `caseSensitive` reached the search for columns in files, and `timeParserPolicy` the text of partition values.

**Cause.** The Parquet reader and the casts of partition values ran under the session's settings, of which two were pinned.

**Fix.** They run under `FixedSettings`, which takes from the session only a short list that affects speed.

**Test.** `ExactValuesTest.noSettingChangesAValueThatIsReadOrRewritten`.

**Cost.** A file in the legacy calendar that does not say so can no longer be read as such by a setting.
