# A repeat was acknowledged before its milestone

Fixed. Found by a review of the design.

**Cause.** A slot is served before its milestone is stored. Three kinds of repeat are answered from a served state, without the sequencer's turn: a merge's commit, its opening, and a commit whose store refuses a takeover. Had the store then lost that slot, nothing would have shown it.

**Fix.** Each first lists the newest milestone, and stores one if that is too old. If it cannot, the answer is `outcome_unknown`.

**Rejected.** Serving a slot only after its milestone delays every read by a PUT. Always storing one would stop the repeats on a full store.

**Test.** `EarlyRepeatsTest` sends the repeat while the sequencer stands still before the milestone.

**Cost.** One listing for such a repeat at a follower.
