# Spark failed after `ADD JAR`

Fixed. Breaks E1, E2 and E5. No rows were written.

**Found by** the author. Three failures were known from a test session that only lacked the extension. A PySpark session with a real `ADD JAR` showed two more.

**How it showed.** A correlated aggregate in a `DELETE`, schema evolution from a frame of the target, and `listTables` failed. In local mode, so did every `INSERT`, with
"Cannot cast Handle to Handle", and then every scan, with a `ClassNotFoundException`. Release 307fced9 fails at that `INSERT` too.

**Cause.** Spark builds a session's analyzer and parser once, from the extensions that it had at its start. It reads a task's result with another class loader than
the catalog's. Local tasks share the driver's Hadoop settings, whose class loader is older than the jar.

**Fix.** The catalog adds the rules to a session that lacks them. Task results hold only Spark's classes and arrays. The Hadoop settings get the connector's class loader.

**Test.** `LateJarTest`. A real `ADD JAR` was tried by hand, in local mode and with an executor process, since the tests have the connector on their class path.

**Cost.** In such a session the connector writes two private fields of Spark's.
