# A parallel loop got fewer threads than there were cores

**Seen** as a test run that never ended. `TraceTest` has four indexes wait for each other on a pool of four, and hung in one of three runs on a loaded machine.
A dump showed three threads at the barrier and two idle ones.

**Cause.** `PooledCores.forEach` compared its count of helpers with the indexes not yet taken, and read that number again after adding each helper. A helper that began at once
was thus counted twice. Nothing in the product waits across indexes, so answers were right, but a short loop could run on as few as half of the cores.

**Fix.** The number is read once. `CoresTest.aLoopGetsEveryCoreHoweverSoonItsFirstHelpersBegin` fails without that. Every test now also has a time limit, after which all threads are printed.
