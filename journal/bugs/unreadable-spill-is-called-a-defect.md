# An unreadable spill was called a defect

Fixed.

**Found by** an independent model tester (`verification/finds/core/62`).

**How it showed.** On S3, a local disk error at the upload of a spill gave `internal` in place of `busy`. No loss was seen.

**Cause.** The SDK's signer wraps the error in a plain exception, which `Attempts` passed on.

**Fix.** Any failure with an `IOException` among its causes is repeated, and then gives `busy`.

**Test.** `S3FaultTest.aLocalDiskThatFailsWhileAFileIsSignedIsNoDefect`.
