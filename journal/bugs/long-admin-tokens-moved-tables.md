# Long admin tokens made every passed-on commit a takeover

Fixed.

**Found by** the independent test of the operator's tools.

**How it showed.** With four admin tokens of 2,100 characters, each commit took 0.3 s.

**Cause.** A coordinator [shows its first four admin tokens](token-rotation-refused-writes.md) in one header. The listener takes 32 KiB of headers, but
the client for peers refused to send more than 8 KiB. The sequencer passed for unreachable, and the caller took the table over.

**Fix.** That client has the listener's limit. A token file with an admin token of over 7,000 characters, of which four would not fit, is refused with the line's number.

**Test.** `SecurityTest.theLongestAdminTokensStillLetACommitBePassedOn`.

**Cost.** Such a token has to be replaced before the upgrade.
