# On a slow store with many busy tables, plans wait 20 s

Open. Nothing is lost or wrong.

**Found by** the independent test of the fixes to memory and connections.

**How it showed.** A proxy delayed every call by 50 to 500 ms, and 40 tables had two writers and a reader each. In five
runs of five the slowest plan took 19 to 21 s, and one to three got `busy`. Commit `c040b50f` refused none in three runs
and answered nearly twice as many, although one of its plans took 19 s too. 0.2.0 was not run.

**Cause.** Not established. The refusal is that of a probe of the log. It may wait for connections behind the log's
writes, or `Head.catchUp` may keep starting again while its own sequencer moves the state.

**Fix.** None yet.

**Test.** None. It has been shown only on real processes.

**Cost.** None.
