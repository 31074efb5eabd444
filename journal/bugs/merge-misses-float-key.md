# A merge missed a large float key

Fixed. Listed as rows/05. Breaks W11.

**Found by** the independent test of the row commands.

**How it showed.** Merging the `float` key 123456792 inserted a second row.

**Cause.** The scan condition spelled the key `123456790.0`, whose padding zero counts as a digit, so the file was pruned.

**Fix.** Float keys are spelled as doubles, whose digits are all right.

**Test.** `ExactRewritesTest.aMergeFindsAFloatKeyOfAnySize`.

**Cost.** Longer conditions for float keys.
