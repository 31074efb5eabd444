# One late slot let vacuum take a retained version

Fixed. Broke R5 and K7.

**Found by** an independent model tester.

**How it showed.** With a retention of 20 s, version 2's slot landed 15 s after version 3's. Version 1 was the newest until then, and expired 7 s later.

**Cause.** A version was dated by its own slot's arrival, but a slot counts only once all before it have landed.

**Fix.** `StoreDates` takes the latest arrival among a slot and those that it names as unconfirmed. These dates never fall along the log, which the search for the
oldest retained version assumes. Reads, cleanup, vacuum and the expiry of keys all use them.

**Test.** `StoreDatesTest.aCommitBehindALateSlotEndsNothingEarly`.

**Cost.** Dating a slot takes up to 16 requests in place of one, and only for a version that its own date calls expired.
