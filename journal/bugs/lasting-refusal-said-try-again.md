# A lasting refusal by the store said to try again

Fixed.

**How it showed.** `append` with keys that may only read exited with 5 and advised a look at the store's free space, so a scheduler repeated it for ever. A bucket whose policy demands `x-amz-server-side-encryption` could not be used at all.

**Cause.** `StoreException` had one code and one remedy, and no setting sent that header.

**Fix.** `Refusals` names the remedy for wrong, expired or absent credentials, missing rights, a KMS key, a wrong bucket or region, and a request that the server does not take. A directory's denials and read-only mounts count too.
A command or a starting coordinator then exits with 7 or 2. `Encryption` is an interceptor of the one SDK client, so no kind of write can miss it.

**Why the exception stays `busy`.** Giving it the code `forbidden` was the first idea. But a coordinator's clients would then be told that their own token is at fault, and would not try another coordinator, whose role may be in order.
The scheduler and the ballast also tell a failure of the store by that code. So only the process's own exit goes by `localCodeOf`; a client of a refused coordinator gets `busy`, or `outcome_unknown`.

**Traps.** Some servers say 403 for a used-up quota, which vacuum can cure, so that stays a full store. The SDK counts `SignatureDoesNotMatch` as a skewed clock, so a wrong secret is repeated before it is explained.

**Test.** `RefusalsTest`, `RefusedStoreTest`, and `EnvironmentTest.eachRequestThatBeginsAnObjectAsksForEncryptionAndNoOtherDoes`. None has met Amazon itself. Keys that the customer sends with each request (SSE-C) are not supported.
