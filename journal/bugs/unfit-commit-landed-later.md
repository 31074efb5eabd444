# A commit landed after its `bad_request` or `not_found`

Fixed, but for a long body that is refused before its end.

**How it showed.** A keyed commit with a `schemaVersion` that did not exist yet got 404. After another commit, the same key and body got version 2. Its writer may have deleted the files by then.

**Cause.** Those refusals were not kept, so that a writer could mend its request and keep the key.

**Fix.** They are kept under a hash of the key, the body and the options. An exact copy is refused again, and a mended request is not. Refusals that a commit's preparation finds, such as of its `readVersion`, now go through the log too.

**Rejected.** The receipt of a conflict covers all bodies with as many actions, and would refuse the mended one. Reading a long body to its end, to get its checksum, would delay the refusal of its first line by minutes.

**Test.** `UnfitCommitsTest`.

**Cost.** Such a refusal takes a slot, and a keyed commit looks for one more key.
