# A source that threw a checked exception had a part committed

Fixed. Listed as clients/01. Breaks J3 and B6.

**Found by** the independent test of the clients.

**How it showed.** A Scala source threw `EOFException`. The call returned success, with some or none of the files.

**Cause.** Only unchecked exceptions closed the connection. For others the library ended the body properly, and the
client took the exception for a broken upload and believed the reply.

**Fix.** The stream that a body is written to knows whether the connection broke. Any other failure of any kind closes
the connection and reaches the caller. After a broken upload only a refusal is believed. A task's result goes the same
way.

**Test.** `DoubtTest.aSourceThatThrowsACheckedExceptionCommitsNothing`.

**Cost.** None.
