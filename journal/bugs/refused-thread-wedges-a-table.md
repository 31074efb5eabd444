# A thread that could not be started stopped a table

Fixed. Listed as lead 3 of the design review. Breaks B14.

**Found by** the design review, by reading.

**How it showed** It was not seen in a run. At a container's limit on threads, writes would have got `busy` until a restart, and
connections and reads of the marker would have leaked.

**Cause** Callers took a turn or a connection, and then started the thread that was to give it back.

**Fix** All such threads come from `SharedThreads`. If the system refuses one, the caller runs the job itself, a mere helper is
done without, and the log says so.

**Test** `SharedThreadsTest.aJobForWhichTheSystemRefusesAThreadIsStillDoneAndNoPlaceIsLost`. No process was run under a real
limit, and Jetty's own pools are left to Jetty.

**Cost** None while there are threads.
