# What a read must see in the store

## The problem

With [slot names by term](writing-a-slot.md), a read's proof on S3 had become one GET of the marker. A restore by hand can undo slots and spare that, so reads went on getting undone
versions until the sequencer next looked. The manual had promised one wrong reply at most, and two tests had been loosened to match.

Reading the earlier code found two more holes. A follower checked the slot that it had before the sequencer's answer, and then served the later ones that came with it.
And a copy that brings a deposed sequencer's marker back let it serve old versions, on a directory too.

## Options

| option | verdict |
| --- | --- |
| One listing that shows the last slot, the marker and any later fence | One request, but it costs twelve GETs on Amazon and walks a folder on MinIO. Not built |
| Leave the look to the sequencer, before it answers | The look must still follow the read's arrival, so it saves no time, and a quick question becomes a slow one. Not built |
| **Marker, slot, next fence and next catalog record, for every read** | Chosen. It needs no timer. Each check is up to 100 GETs a second, so 16 busy coordinators come near S3's 5,500 for the log's prefix |
| Marker and slot for every read, the other two once a second | Built first for S3. But a marker that was copied back within that second gave stale reads. Ended by "Look for a later term and catalog record with every read" |

The look at the slot begins after the sequencer's answer, about a millisecond after the marker's.

## What it costs

`bench job --profile distant --files 1M --warm-up 20s --duration 30s`, without merges and large plans. Everything shared seven cores. Two runs each, alternately, in ms.

| | marker alone | with the slot |
| --- | --- | --- |
| one identifier, p50 | 30, 32 | 39, 39 |
| small plans, worst class, p99 | 61, 69 | 71, 74 |
| GETs a second, first run | 375 | 549 |

The two further checks for every read, by the same command, in three alternating runs on a busy machine:

| | once a second | for every read |
| --- | --- | --- |
| one identifier, p50 | 38, 39, 39 | 41, 43, 45 |
| small plans, worst class, p99 | 77, 85, 77 | 81, 90, 119 |
| whole GETs, first run | 11,980 | 21,197 |

## A write that overwrote another history

The same reading found a loss. If a whole bucket is set back past the start of a term, the next term gets that one's ordinal, and so its names. A sequencer that had slept through
this then put its next slot over a confirmed one, since that PUT has no condition. The fake store had hidden it by refusing such a write. A restore of the table's folder alone is safe: the milestone stops it.

| option | verdict |
| --- | --- |
| **The term's number in the names** | Complete, and [chosen in the end](writing-a-slot.md). A copy of another history then overwrites only the fence, so that must be checked too |
| A conditional PUT after a pause | Costs no time, but brings MinIO's [lock](bugs/half-sent-slot-locks-minio.md) back for quiet tables |
| Check the last slot first, unless the marker was seen within a second | Built first. A PUT that was already under way could still do the harm |
