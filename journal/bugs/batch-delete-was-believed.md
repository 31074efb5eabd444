# The answer to a batch of deletes was not read key by key

Fixed. Listed as leads-store/05, and as leads 6, 7 and 11 of the design review. Breaks K7 and K10.

**Found by** the design review, and shown by the independent test of its leads.

**How it showed.** After an empty 200, vacuum reported five files as deleted and forgot them. By reading: one failed key had all 1,000 sent again and claimed for good, and any 404 to a HEAD passed for an absent object.

**Cause.** Only the first error of the answer was looked at. The answer to a HEAD has no body that would tell who gave it.

**Fix.** `BatchDelete` wants an outcome for every key, or tries again. It sends only the failed keys again, treats `SlowDown` as throttling, and leaves nothing in doubt when every attempt was answered. A HEAD that finds nothing is confirmed by a GET.

**Test.** `S3FaultTest`: `anAnswerToADeleteThatLeavesKeysOutIsNotBelieved`, `onlyTheKeysThatFailedAreSentAgainAndNoneIsLeftInDoubt` and `aStray404ToAHeadIsNoAbsentObject`. Amazon's throttling itself was not tried.

**Cost.** Asking for the size of an absent object takes two requests.
