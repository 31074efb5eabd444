# `bench job` could die while it pinned itself

Fixed. Listed without a script. Breaks O4.

**Found by** a run of the benchmark.

**How it showed** `bench job --files 60M` ended before its load, with a failure of `taskset`.

**Cause** `taskset -a` stops at a thread that has ended since it listed them.

**Fix** It is run again, up to twenty times.

**Test** `CpuSetTest`, with a command that fails in its place. The race itself was not reproduced.

**Cost** None.
