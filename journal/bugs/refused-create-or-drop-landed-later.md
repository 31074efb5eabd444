# A create or drop that got `conflict` took effect through a late copy

Fixed. Not listed. Breaks the promise that no copy of a refused write takes effect.

**Found by** the independent test of the core.

**How it showed.** A keyed create got 409, the table was dropped, and a copy of the create got 201. A drop at version 0 got 409, and its copy
dropped the next table of that name.

**Cause.** Only commits and restores logged their refusals, and those receipts end with their table.

**Fix.** The sequencer logs the refusal before it answers, and the name keeps its last 256 beside the keys of its creates and drops, which they do
not displace. A copy that is known to be older than those, and would take effect, gets `outcome_unknown`.

**Test.** `RefusedNamesTest`.

**Cost.** A keyed create of a table that exists now takes a slot, and gets `busy` or `outcome_unknown` while the log cannot be written. A root grows by up to
about 20 KB. The format is unchanged: release 0.2 reads these entries and ignores them, so a refusal lasts only once no such coordinator is left.
