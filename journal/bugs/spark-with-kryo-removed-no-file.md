# With Kryo, no Spark statement could remove a file

Fixed. Breaks E2.

**Found by** an independent model tester.

**How it showed.** Updates, deletes, merges and overwrites failed to serialize a task (`verification/finds/clients/01`).

**Cause.** A job's inputs went through the session's serializer, and Kryo takes no records.

**Fix.** They go as bytes, in Java's serialization.

**Test.** `KryoTest`.

**Cost.** None.
