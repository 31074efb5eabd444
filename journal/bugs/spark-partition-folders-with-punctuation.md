# Spark's partition folders kept spaces and other punctuation

Fixed. The connector's half of formats/13. Breaks D7.

**Found by** the independent test of the formats.

**How it showed.** After an export, delta-rs doubled the rows of files whose paths have punctuation.

**Cause.** The connector escaped folders by Spark's rules, which leave spaces, and not as `append` does.

**Fix.** Both use `PartitionPaths`.

**Test.** `ExactValuesTest.partitionFoldersHaveNoPunctuationThatAnotherEngineWouldSpellOtherwise`.

**Cost.** None. Existing files keep their names.
