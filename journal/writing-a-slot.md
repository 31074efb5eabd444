# How a slot should be written

Chosen: slot names that belong to a term. Not built, and nothing here was measured anew. The times are those of [the bug](bugs/half-sent-slot-locks-minio.md).

## The problem

MinIO locks a name before it reads the body of a conditional PUT, and holds the lock for 30 s if the sender stops. A successor must fill that very name. So a slot
over 12 KiB, which is two ordinary commits, goes as a multipart upload: three requests in turn, 22 ms where a PUT took 7. A smaller one can still be cut between two packets.

Every slot is also followed by one round of checks, and [that round cannot move beside the write](checking-the-log.md#why-a-commit-is-not-one-round-trip). So the floor is two round trips.

## The four ways

| | Round trips, with the check | A cut amid a slot | Safety rests on | Price |
| --- | --- | --- | --- | --- |
| Today | 2, or 4 above 12 KiB | stops the table for 30 s, if the slot is small | create-if-absent | |
| Slots cut at one write's size, more in flight | 2, or 3 for a commit that is larger itself and goes into an object of its own | the same, on more slots | create-if-absent | 500 commits a second of 6 KB are 250 slots a second, each with its checks. At 20 ms a round trip, ten are in flight on average, so the format's eight must grow, and every takeover fences as many |
| Uploads opened ahead | 3: the part, the completion, the check | harmless, if the completion fits one packet | create-if-absent | No change of format, but every slot pays for a part, MinIO spent 16 ms of processor time on one where it had spent 7, and each takeover strands open uploads |
| A body under a unique name, and a tiny conditional slot | 3 | harmless, likewise | create-if-absent | Two objects to write, read and clean up. Sending both at once would make it 2, but a slot could then land without its body, which a successor can neither wait for nor fence |
| Names that belong to a term | 2, at any size | harmless: a slot needs no condition, and nobody else writes its name | the marker, and create-if-absent for one tiny record a term | A feature of the format, and a new takeover |

## The choice

With names by term, a successor deletes the marker, lists the old term's slots, and creates one record that says where that term ended and which comes next. Slots behind that
end mean nothing. A slot that was acknowledged had landed before its sequencer last found the marker, so the listing has it.

That argument needs a read of the marker after each write, which would once have been this way's price. It is now paid anyway. What is left is the only way that stays at the floor for every size,
and it also removes the eight blind fences, void slots and the limit on slots in flight.

Before it is built:

- A sequencer that finds its marker gone can only wait for the next term's record, or write one itself. Today it can usually tell at once.
- A reader that serves a slot which the sequencer has not confirmed must be sure that the next record includes it. Deleting the marker no longer ensures that, so it must end the term or not serve the slot.
- It must be shown that MinIO lets a listing and a GET pass a half-sent PUT without a condition, and that the term's record leaves in one packet.

Uploads that are opened ahead need no change of format, and save one of four round trips, so they are the fallback.

Seals do not depend on the choice. A seal is the last entry of a term that nobody follows, under either kind of name.
