# A coordinator never became ready

Fixed.

**Found by** `ReadinessTest`, which timed out now and then.

**How it showed.** A new coordinator was still not ready after a minute.

**Cause.** Its warm-up found no warm member, and ended. One became warm before the next tick, which then waited for that warm-up for good.

**Fix.** The tick goes by whether the warm-up has ended.

**Test.** `LateWarmPeerTest` forces that order.

**Cost.** None.
