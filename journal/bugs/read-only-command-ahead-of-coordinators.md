# A command that may not delete saw a version before coordinators served it

Fixed. Breaks R2.

**Found by** the check of the pipeline, by reading.

**How it showed** In a forced race: a command with `--store` and no right to delete read a slot that had landed without its
sequencer's knowing. A later read at a coordinator gave the version before.

**Cause** Such a reader cannot delete the term's marker, so coordinators went on taking the sequencer's word.

**Fix** A sequencer gives no word while a slot has been in flight for a second, so that reads probe. The command at first waited 1.2 s after
its delete was denied. That [rested on clocks](read-rested-on-the-sequencers-clock.md), so it now serves only a slot that a milestone names.

**Test** `FeedRacesTest.aCommandThatMayNotWriteServesNoSlotThatSuchASequencerCouldTakeBack`.

**Cost** It gets `busy` if the sequencer died just after a write, until a coordinator has read the table.
