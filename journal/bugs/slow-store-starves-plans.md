# On a slow store with many busy tables, plans waited 20 s

Fixed. Nothing was lost or wrong.

**Found by** the independent test of the fixes to memory and connections.

**How it showed.** A proxy delayed every call by 50 to 500 ms, and 40 tables had two writers and a reader each. In five
runs of five the slowest plan took 19 to 21 s, and one to three got `busy`: "catching up with the log for 10 s".

**Cause.** A foreground call could begin only while under five eighths of the connections were taken, by any class, and the log's calls
went first. The writes and marker reads of 40 tables kept more than that taken for as long as the load lasted. A plan whose read of the
marker took 2 s fell back on a probe, which is foreground work. A thread dump showed 86 calls in flight, and about 20 probes waiting for a connection.

**Fix.** The foreground goes first while it holds under a quarter of the connections, except for tables whose logs are silent. In one run of the
same load no plan was refused, the slowest took 2.9 s, and 1,191 were answered where 672 had been.

Reading showed a second way to the same refusal. A probe whose state had moved meanwhile read the log again, and aimed at the new end each time. It now
stops once the state has reached the end that it found first.

**Test.** `IoSchedulingTest.theLogsOfManyBusyTablesOnASlowStoreDoNotStarveTheForeground` and
`CatchUpTest.aProbeThatOthersKeepOvertakingEndsWithTheSlotsThatItFoundFirst`.

**Cost.** When the logs could use every connection, they get three quarters. In that run the slowest commit took 3.1 s, against 2.3 s. Upkeep still
waits for as long as three eighths are taken.
