# A tenure's records are kept twice

## The problem

Format 4 ends a term with two objects, and a [tenure](tenures.md) did so with one. If the store lost that record before the next fence landed, [a commit could be confirmed and left out](bugs/lost-record-hid-a-takeover.md).
The same loss could make a read stale: a probe ends the term and serves a slot in flight, and the sequencer's word is then older.

## The options

| Option | Verdict |
| --- | --- |
| **Two series that know nothing of each other** | Chosen. Each is the structure that was already checked. They are written side by side, so a takeover has one more PUT and no more round trips |
| A copy of each record | Rivals for one number would leave a record and a copy that differ, unless they are written in turn |
| One object that is overwritten, from "open" to "shut" | One GET, and its absence proves nothing. But a store that loses the overwrite shows "open" again, which format 4 survived |
| A marker for each tenure, as in format 4 | Each revocation needs a new marker, which a slow rival can create after its delete |
| One LIST in the place of two GETs | It costs as much as twelve |
| The successor looks for its record after the fence | That only detects the loss |

So with objects that are only created, two GETs after a write are the floor. The mirror takes the place of the look for the next fence, which runs beside the write again.

## What reads ask

`DistantLoad` in simulated time, with three coordinators and one seed, so the commits' p99 is noise. Times are p50/p99 in ms. Spacings are those of [one proof](one-proof.md): a read's, after a write, and beside one.
About 95 of its GETs a second are the fake store's, which reads back the loser of two equal PUTs.

| A read asks for | Spacings | GETs a second | Reads | Commits |
| --- | --- | --- | --- | --- |
| Both series and the fence | 0.2, 0.4; 0.2, 0.5; 1.25, 1.25 | 669 | 33/52 | 82/151 |
| | 0.15, 0.55; 0.3, 0.6; 2, 1.5 | 585 | 33/55, and 34/58 with eight | 85/153 |
| One series and the fence | as in the first row | 632 | 32/53 | 84/140 |
| | 0.2, 0.45; 0.2, 0.5; 2, 1.5 | 587 | 32/54 | 85/151 |
| Both series alone | as in the first row | 620 | 31/52 | 83/147 |
| **Both, and the fence unless slots are in flight** | 0.2, 0.45; 0.2, 0.55; 1.5, 1.5 | **587** | **32/52** | **84/140** |

- With one series, a probe that ends a term must wait for the next fence before it serves. A follower that alone could not hear the sequencer then replaced it, which `FailoverTest` forbids. Waiting 1.2 s instead would rest on a clock.
- Without the fence, a quiet sequencer would miss a takeover whose two records a copy by hand has undone. And a term that resigns or hands over leaves no record.
- While ordinary slots are in flight, the term has done neither, and the checks beside those slots look for the fence. So a busy table's read keeps four questions, and a quiet one's has five.

The code of the design with one series was not kept.

## Checks

`tenures.pml` has both series and loses any one record. It fails if the mirror is not written, not read after a write, or not read for a read. It takes the two series in either order, not interleaved.
