# Half an emoji in a merge's author stopped all writes to its table

Fixed. Listed as log/05. Breaks B14.

**Found by** the independent test of the log.

**How it showed** The merge's commit got `outcome_unknown`, and every later write `internal`, until a restart.

**Cause** A slot was first encoded as it was sent. A failure to encode counted as a write in doubt, and was repeated before every
later draft.

**Fix** `author`, `operation`, `app` and keys with an unpaired surrogate are refused as they arrive. Behind that, the draft
encodes and decodes each entry before it takes it, so whatever could not be read back is refused alone, as `bad_request`. An error
that quotes such text reaches another coordinator with `?` in its place.

**Test** `ReadBackTest.halfACharacterIsRefusedAtOnce`, `anEntryThatCannotBeEncodedIsRefusedAndTheTableGoesOn` and
`anEntryThatCannotBeDecodedIsRefused`.

**Cost** See [the slot that was too large](slot-too-large-to-read.md). A merge that is already open with such text cannot commit,
and must be abandoned.
