# A copy that lacks its last slots

## The problem

The [catalog](catalog.md) keeps a folder from being served until a record names it. But someone who puts a table's own folder back by hand copies into a place that is named already.
While only the last slots were missing, a fresh coordinator served the shorter log and committed to it, and the rest of the copy overwrote that commit. An outside script showed it in six cases of six:
version 7 of 10 was served, and in a directory the new commit then vanished without a word. Release 0.3 guessed from dates. It refused a copy that was growing, and failed like this on one that had stalled.

## Options

A log without its last slots has the same objects as one that ended there. So the evidence must lie outside the folder.

| Option | Outcome |
| --- | --- |
| Wait until the log stands still | The old guess. A stalled copy defeats it, and every restart after a crash pays |
| **Record each slot outside the folder, after it is confirmed** | Chosen, at one more round trip for a commit |
| Record it beside the write | The record can land without the slot, so it must hold the slot's bytes. Rejected at first for its PUTs, but those are no more than a milestone's. New stores [now do this](slot-copies.md) |
| Record a confirmed slot now and then | Built first. Nothing on a commit's path, but [the last half second had no cover](bugs/lost-last-commit-went-unnoticed.md) |

A milestone is written at a takeover and before each reply. Earlier ones are deleted twice a second. Its name says all, so a half-copied one counts too. Its folder sorts before the name's records, so a copy of a whole store in the order of names brings it first.

A record without a milestone is served. Demanding one would stop a table for the loss of an object that holds no data, and a bucket that is set back has none.

At first the log had to hold the milestone's very slot. So the loss of that one slot stopped a table even behind a checkpoint, where other slots may be damaged. A later state with the same running digest now counts too.

## What it costs, and what is left

An older copy that is put back in place is no longer served, even with every coordinator stopped: it cannot be told from an unfinished one. `recover` adopts it, above the milestone's version.

If a live store's catalog is copied before its log, a copy that stalls among
the slots behind that milestone is a crashed table byte for byte. It is served. If the rest then overwrites a commit, the new term's milestone no longer fits, and the table stops.
