# A marker that came back gave two commits one version

Fixed. Broke B3, B5 and F2.

**Found by** an independent model tester, with a proxy that delivers an answered request again.

**How it showed.** A late slot caused a takeover, which deleted the old term's marker. The marker's PUT landed a second time. The old sequencer found it and
acknowledged a slot that the fence left out. Two commits were version 3, and both coordinators then answered `corrupt`.

**Cause.** An object's absence stood for a fact. The marker was sent only once, but no sender can know how often a request is delivered.

**Fix.** Whoever ends a term first stores `ended/<term>`, which nothing deletes. Every check of a marker also looks for that, side by side. No fence is written
without it, even if the marker is absent. The create that refused to be repeated is gone.

| Option | Why not |
| --- | --- |
| Look for the next fence after each write | The copy can land before the fence |
| Overwrite the marker | No other object ever changes, file servers may serve old contents, and the listing of live markers would grow with every term |

**Other objects that come back, or go again.**

| Object | Outcome |
| --- | --- |
| A slot, root or run that cleanup took | It lies below the floor, which every reader checks |
| A floor or milestone | Only the newest counts, and only older ones are deleted |
| A notice of loss, a writer's note, a mark of use | Each only asks for a check against the log |
| A witness of vacuum | It is newer than the claim, so a set-back that undoes the claim removes it |
| A mended claim, an index's head, ballast, a member's entry | They are put back when they are missed |
| A data file | [Lost](delete-that-landed-twice.md) |

**Test.** `DoubledRequestsTest`. In the simulation, `SecondCopies` lands writes and deletes of every kind again, just when that changes something.
Its model of the log now takes the end record, and no longer the marker's absence, for a term's end. Two tests that paused a takeover at the marker's delete
now pause it at the end record, and the counts in `StoreRequestsTest` rose.

**Cost.** One more GET beside each check of a marker, which reads and commits share. A takeover takes one more round trip, and leaves 19 bytes for good.
