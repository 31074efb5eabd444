# The recovery simulation's floor lay at its mean

Fixed. A fault of the test.

**How it showed.** `RecoverySimulationTest` needed more than 48 recoveries in 24 seeds. Around [the look for a commit's files](../required-files.md), successive builds had 55, 48, 49, 45 and 53.

**Cause.** Any new request redraws every later fault. Four blocks of 24 seeds had 55, 54, 39 and 44 recoveries before that change, and 53, 51, 40 and 48 after it: a mean of 48 both times, and a deviation of 6.
So no coverage was lost, and any change had an even chance to fail. Of the 48, 24 come after the faults. A fifth of the failed commands were recoveries before any backup had finished.

**Fix.** The seeds stay, and so does the floor of 24 recoveries under faults. A second round follows the unchanged first, and begins with a backup at hand. The seeds then had 60.

**Cost.** The test takes twice as long.
