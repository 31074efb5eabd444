# A passing fault that S3 reports inside a 200 ended an import

Fixed.

**Found by** a model tester, from Amazon's manual.

**How it showed.** A relay answered one copy with 200 and `InternalError`. The import ended with `bad_request`, and said to check the endpoint. The same reply to a batch delete ended `vacuum` with `forbidden`, and an empty 200 counted as a copy.

**Cause.** A failure was judged by its status.

**Fix.** `LateErrors` gives every error inside a 200 the status that its code stands for, before anything judges it. So a failed condition or a denial there keeps its meaning too. A copy needs its result.

**Test.** `ServerWaysTest`.
