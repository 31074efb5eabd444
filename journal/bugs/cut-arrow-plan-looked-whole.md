# Over HTTP/1.0, a cut Arrow plan could look whole

Fixed. Listed as J23.

**Found by** the author of [the first fix](cut-listing-deletes-committed-files.md), by reading.

**How it showed.** HTTP/1.0 ends a reply without a length by closing the connection, and Arrow's readers accept a stream that stops between two messages.

**Cause.** The coordinator only avoided ending its writes there. The socket or a proxy could still do so.

**Fix.** A long Arrow plan for such a client is written to the local disk, under a checksum, and sent with its length. Damage in the log is then also met before the first byte.

**Rejected.** Refusing HTTP/1.0 would stop clients behind nginx's default settings. Producing the plan twice gives other bytes, since its order is not fixed.

**Test.** `WholeListingsTest.withoutChunksAnArrowPlanHasItsLength`.

**Cost.** Only over HTTP/1.0: the first byte waits for the whole plan, which must fit under `--spill-cap`.
