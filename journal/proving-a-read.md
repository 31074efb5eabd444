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
| Marker, slot, next fence and next catalog record, for every read | Needs no timer. But each check is up to 100 GETs a second, so 16 coordinators would pass S3's 5,500 for a prefix. Chosen for directories |
| **Marker and slot for every read, the other two once a second** | Chosen for S3. A marker then misleads only if its term ends, unknown to its sequencer, and is copied back within that second. Release 0.3 looked for neither |

The look at the slot begins after the sequencer's answer, about a millisecond after the marker's.

## What it costs

`bench job --profile distant --files 1M --warm-up 20s --duration 30s`, without merges and large plans. Everything shared seven cores. Two runs each, alternately, in ms.

| | marker alone | with the slot |
| --- | --- | --- |
| one identifier, p50 | 30, 32 | 39, 39 |
| small plans, worst class, p99 | 61, 69 | 71, 74 |
| GETs a second, first run | 375 | 549 |

## A write that overwrote another history

The same reading found a loss. If a whole bucket is set back past the start of a term, the next term gets that one's ordinal, and so its names. A sequencer that had slept through
this then put its next slot over a confirmed one, since that PUT has no condition. The fake store had hidden it by refusing such a write. A restore of the table's folder alone is safe: the milestone stops it.

| option | verdict |
| --- | --- |
| The term's number in the names | Complete. But a copy of another history would then overwrite only the fence, so every read would have to check that too |
| A conditional PUT after a pause | Costs no time, but brings MinIO's [lock](bugs/half-sent-slot-locks-minio.md) back for quiet tables |
| **Check the last slot first, unless the marker was seen within a second** | Chosen. The first commit after a second without reads or writes takes one more GET. A PUT that is already under way can still do the harm, and the manual says so |
