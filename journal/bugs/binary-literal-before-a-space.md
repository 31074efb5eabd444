# A binary literal was refused if a space followed it

Fixed. Breaks R6.

**Found by** running the manual's examples.

**How it showed.** `x = X'61' OR x = X'6162'` got `bad_request`, and so did a binary literal in `BETWEEN` or on the left of a comparison.

**Cause.** The SQL parser's token for such a literal takes in the spaces after it, and so did not match the expected form.

**Fix.** The digits are read from between the quotes, and trailing spaces are allowed.

**Test.** The binary rows of `PruningRulesTest`.

**Cost.** None.
