# A landed commit was reported as unwritten if its repeat was cut off

Fixed. Not listed before. Breaks C4 and O1.

**Found by** the independent test of the fixes to the client.

**How it showed.** The first copy landed and its reply was lost. The repeat's body was cut, the coordinator answered
`bad_request`, and the command ended with 2.

**Cause.** The client took any `bad_request` for the last word, although a coordinator can give one before it has looked
for the key.

**Fix.** After a lost reply, `bad_request`, `too_large` and `corrupt` leave the outcome unknown, and the error names the
key.

**Test.** `RetryTest.aRefusalThatMayComeBeforeTheKeyLeavesALostReplysOutcomeUnknown`.

**Cost.** A bad commit whose first reply is lost or slow must be repeated with its key to be told that it is bad.
