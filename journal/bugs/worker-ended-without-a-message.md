# A worker ended without a message

Fixed, if a signal was the cause. Listed as J32.

**Found by** the fault check, twice.

**How it showed** A worker was gone after a pause, and its log said nothing.

**Cause** Probably SIGHUP: the system sends it to a group with a stopped process when the group's shell ends, and in one case the shell had ended about then. Coordinators logged a stop by a signal, and workers did not.

**Fix** A worker logs that it stops. It still ends on SIGHUP, like any program in the foreground, unless it runs under `nohup`.

**Test** `WorkerSignalTest`.

**Cost** None.
