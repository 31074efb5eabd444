# A chunked body that was cut after a chunk was committed as far as it came

Fixed. Not listed before. Breaks B6, C1 and M1.

**Found by** the independent test of the core, which cut requests off at random bytes.

**How it showed.** A connection that ended between the CR and the LF after a chunk made a version of the lines so far.
The whole repeat was then refused, skipped for its epoch, or dropped as a task's second result.

**Cause.** At that one position Jetty 12.1 reports a clean end of the body.

**Fix.** An end counts only if the parser has met the end that the framing announces. Every route reads its body through
this check.

**Test.** `BadRequestsTest.aChunkedBodyThatIsCutOffAtAnyByteBeforeItsLastChunkIsNotCommitted`.

**Cost.** None.
