# How a slot should be written

Chosen: slot names that belong to a term. The other ways were only reckoned, with the times of [the bug](bugs/half-sent-slot-locks-minio.md).

## The problem

MinIO locks a name before it reads the body of a conditional PUT, and holds the lock for 30 s if the sender stops. A successor must fill that very name. So a slot
over 12 KiB, which is two ordinary commits, goes as a multipart upload: three requests in turn, 22 ms where a PUT took 7. A smaller one can still be cut between two packets.

Every slot is also followed by one round of checks, and [that round cannot move beside the write](checking-the-log.md#why-a-commit-is-not-one-round-trip). So the floor is two round trips.

## The four ways

| | Round trips, with the check | A cut amid a slot | Safety rests on | Price |
| --- | --- | --- | --- | --- |
| Before | 2, or 4 above 12 KiB | stops the table for 30 s, if the slot is small | create-if-absent | |
| Slots cut at one write's size, more in flight | 2, or 3 for a commit that is larger itself and goes into an object of its own | the same, on more slots | create-if-absent | 500 commits a second of 6 KB are 250 slots a second, each with its checks. At 20 ms a round trip, ten are in flight on average, so the format's eight must grow, and every takeover fences as many |
| Uploads opened ahead | 3: the part, the completion, the check | harmless, if the completion fits one packet | create-if-absent | No change of format, but every slot pays for a part, MinIO spent 16 ms of processor time on one where it had spent 7, and each takeover strands open uploads |
| A body under a unique name, and a tiny conditional slot | 3 | harmless, likewise | create-if-absent | Two objects to write, read and clean up. Sending both at once would make it 2, but a slot could then land without its body, which a successor can neither wait for nor fence |
| Names that belong to a term | 2, at any size | harmless: a slot needs no condition, and nobody else writes its name | the marker, and create-if-absent for one tiny record a term | A feature of the format, and a new takeover |

## The choice

With names by term, a successor deletes the marker, lists the old term's slots, and creates one record that says where that term ended and which comes next. Slots behind that
end mean nothing. A slot that was acknowledged had landed before its sequencer last found the marker, so the listing has it.

That argument needs a read of the marker after each write, which would once have been this way's price. It is now paid anyway. What is left is the only way that stays at the floor for every size,
and it also removes the eight blind fences, void slots and the limit on slots in flight.

## What MinIO does

Half of a PUT was sent to one node (the release of 20 January 2025), with bodies of 300 bytes, 20 KB and 2 MB.

| Beside it, on an absent name | GET | PUT | listing |
| --- | --- | --- | --- |
| with `If-None-Match` | no answer in 2 s | no answer in 2 s | 2 to 3 ms |
| without a condition | 2 to 3 ms | 4 to 13 ms | 2 ms |

Its `putObject` takes the lock before the body only if there is a condition. The term's record became its first slot, the fence: a small body in one write.
That this is one packet was not shown, and with a session token it is not. A cut there, during a takeover, still costs 30 s. Roots and results keep their multipart uploads.

## What it cost

- A marker now decides commits, so deleting one ends its term. A reader that cannot reach the sequencer used to do that after 200 ms. It now accepts a milestone, and waits a second.
- A successor that dies between the marker and its fence leaves the last slots in doubt. Whoever meets them writes a vacant term after a second. A coordinator that cannot write answers `busy` then.
- Void slots are still read in formats 1 and 2. One slot of format 3 under their next name ends such a log.
- A read's proof became the marker alone, which a restore by hand can spare. That weakened a promise, and was [taken back](proving-a-read.md).

## Why not one PUT's time

[The argument](checking-the-log.md#why-a-commit-is-not-one-round-trip) against a check beside the write got stronger: a PUT without a condition cannot fail, so only a later read tells anything.
The checks for damage did move beside it.

Two more ways were considered, and not built. A part of an upload that was opened ahead fails once a successor has aborted that upload, so its success would be the proof. But nobody can read a part, and
between listing the parts and aborting, the successor could lose a confirmed one. And a listing that shows both the slot and the marker is not promised to have seen them in that order.

## Reaching the median

`bench job --files 1M --warm-up 20s --duration 30s`, without merges and large plans, with three coordinators and the load on seven shared cores of a busy machine. One run each, not alternated. Times in ms.

| | commits p50 | p99 | small plans, worst p99 | PUTs for 1,512 commits |
| --- | --- | --- | --- | --- |
| distant, before ([60M files](cost-of-the-checks.md)) | 260 | 510 | 86 to 204 | |
| distant, names by term | 107 | 173 | 69 | 1,889 |
| …small slots sent twice at once, with a budget that never refilled, on an overloaded machine | 118 | 296 | 5,284 | 1,808 |
| …with that mended | 88 | 153 | 71 | 3,135 |
| narrow | 31 | 49 | 35 | 1,671 |
| directory | 7.5 | 25 | 35 | |

The first guess was that the four checks beside the write explained 107 against the 75 of a PUT and a GET. A model of the waits gave them 3 ms, and spacing slots closer nothing.
The rest is the order: a commit waits for the slowest of the slots in flight. It gave 101 as built, 92 with a hedge after 30 ms, and 80 to 85 with two copies at once.
Those cost two thirds more PUTs, so they are sent only where times vary widely, and at most 60 times a second.

A second model found 7 ms more in two places: the marker's read waited for its turn among the reads' own, and the slowest of the four checks often outlasted the write. That read now begins at once, and the checks are hedged.
In the setting above, one run each gave a p50 of 91 ms before and 85 after, and a mean write of 86 and 79.
One pair of runs of the whole job on 30M files did not confirm the gain: a p50 of 95 ms before and 94 after, the latter on a machine that was short of processors.

## What the simulation found

All came from one new fact: two objects can have one slot's number.

- A probe read on from an end that the next fence then left out, and took that for a loss.
- A deposed sequencer that had read the fence named that slot as its last. A follower took the old term's slot of that number.

A trace also showed a load reading every fence in turn, to find its milestone before the root had told the terms. Notices are now heeded after the load.

## Failover

With the successor cut off from a third coordinator at its fence, that one waited 2.9 to 3.5 s, against 2.5 in release 0.3. A trace showed three questions of 250 ms in turn to the same silent
process, and 100 to 300 ms between a fence and its term's start. Amid a failover a question is no longer repeated, and the log is not read again after the fence.

## A set-back gave a term's names out again

If a whole bucket is set back by hand, the next term gets the ordinal of one that was undone. While names held only the ordinal, a late PUT of the undone term replaced a confirmed slot of the new one.
Release 0.3 prevented that by its condition, which cannot return, since MinIO would again block the successor's read for 30 s. A look at the log before a write after a quiet second
cost a round trip, and missed a PUT that was under way. So the term's random id went into the names, and that look was removed.

| Place of the id | |
| --- | --- |
| Before the range of 4,096 slots | Cleanup would list a whole term to find what lies behind it |
| Behind the slot's number | A file's name would no longer be its number |
| Behind the range, chosen | Cleanup lists up to 4,096 names more |

Passing over other ids is right only while a process has the right id, and two histories no longer collide where a stamp would show it. `RestoreByHandTest` has each case.

- A copy overwrites a live term's fence and spares its slots. The sequencer reads its fence beside each write: one more GET, and on S3 no more round trips. That was not timed.
- A process knows the undone fence and then reads the new one. It answers `corrupt`.
- A root of the undone term lands late. A process reads a term's fence once before it believes an end that no sequencer vouches for.

The first term's names have no id, since a create draws a new folder. A recovery can go on in the same one, so its first term is vacant.
