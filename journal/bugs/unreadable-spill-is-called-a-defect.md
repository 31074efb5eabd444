# An unreadable spill is called a defect

Open.

**Found by** an independent model tester (`verification/finds/core/62`).

**How it showed.** On S3, a local disk error at the upload of a spill gave `internal` in place of `busy`. No loss was seen.

**Cause.** The SDK's signer wraps the error in a plain exception, which `Attempts` passes on.

**Left to try.** Answer `busy` for a failure whose cause is the local disk.

**Test.** Only that script, which CI does not run.
