# A commit landed after its repeat had got `conflict`

Fixed. Listed as log/12. Breaks C4.

**Found by** the independent test of the log.

**How it showed.** A first copy waited at a paused coordinator. Its repeat conflicted, a restore ended the conflict, and
the first copy then landed.

**Cause.** A refusal left nothing in the log.

**Fix.** A keyed commit or restore that the table's state refuses is logged, under a hash of its key, its conditions and its
numbers of adds and removes. Every copy gets the same refusal, and a request with other conditions may still use the key. The entry is the one for
skipped epochs, so the format is unchanged.

**Test.** `OneOutcomeTest`, the four tests of refusals.

**Cost.** A conflict now takes a place in a slot, and each keyed commit looks for two keys. A program that sends a
refused request again unchanged needs a new key.

**Tried and failed.** Logging the refusal under the key itself would have broken writers that keep one key for a batch
while they try the next version. The first form hashed the digest, and the independent test of the fixes got a refused commit to land
by adding a column that its statistics named.

The simulation and the outside check judged each conflict by the table at that moment. They now judge a repeated one at
the version that it names, which must lie after the first copy was sent, and they fail if a refused write ever lands.
