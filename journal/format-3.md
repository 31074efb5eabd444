# Format 3

## The problem

Hundreds of fixes had left format 2 as it was, so that older releases could still read it. Meanings went into fields that were not
made for them. A refusal was a skipped epoch whose digest was an HTTP status, a skip was a commit whose digest was inverted, a tombstone was
a claim whose id began with `deadf11e`, and a refused create was a key whose table id began with "refused at". That had costs beyond
looks. A refusal had no room for its reason, so a client that lost the first reply never learned it. Restores worked their refusal out a second time to name a file.

Java's names were the stored names, so no record could be renamed, and an unknown field counted as damage. And nothing in a slot said which
history it continued, beyond the version before it.

## The running digest

| Option | For | Against |
| --- | --- | --- |
| A hash of each slot's bytes | shows any change | The sequencer would have to encode and hash a slot before drafting the next, where today the sending thread encodes it. A takeover's later fences do not know the slots before them |
| A hash of (digest, number, term) at every slot | needs no bytes | To judge a client's older position, a coordinator must keep a digest for each slot, or read a slot from the store |
| **The same hash, only where the term changes** | Says as much, since a term writes each number once. The state keeps the last 64 and so knows the digest at any recent slot | Does not cover content. The checksum does |

I did not build the first two. The third began as a saving and then removed both special cases. I had expected to exempt blind fences and void slots from the
check, as `versionBefore` must. But every slot knows the log up to its last confirmed slot, and the state can tell the digest there. So there is one rule for all slots.

**Across formats.** Old roots have no digest, and a replay may start from any of them. So old slots leave it at 0, and it begins at the first fence of
format 3. That link also hashes the version and its time, which is all that ties it to the history before.

**The stamp.** The checks beside reads and commits ask whether a stored slot is the one that a state was built on, and a slot can have 512 KiB. So the term and
the digest come first in a slot, and the state keeps those of its last slot, even a void one.

`DigestTest` splices two copies whose numbers, versions and times all agree. Nothing else in a slot tells them apart.

## Reading the old formats

| Option | Why, or why not |
| --- | --- |
| One set of records with aliases | Every later change to a record would have to keep the old meanings in mind. That is how the disguises arose |
| Rewriting old maps into new ones, below the records | No cycle, but the compiler would not notice when a record changes |
| Rewriting the log at the upgrade | Earlier versions need their slots, and a migration that writes much can die halfway |
| **Frozen records, and a translation above today's** | The compiler checks it, and nothing refers to it. It is found as a service, which keeps the packages in one order |

Three things do not translate cleanly.

- A stored run of keys does not say whether a digest is inverted, and cannot without the request. Such rows have the outcome `Unstated`, which
  is read the old way until they expire.
- A receipt from an old root says less than the same receipt replayed from its slot. One checkpoint path compared whole receipts of two states,
  and would have saved a key twice. It now compares key, version and time.
- An old refusal of a create also left a receipt, which later entries count. It becomes two entries, or those counts would not fit.

## A refusal's reason

| Option | Against |
| --- | --- |
| Work it out again, as restores did | The reason may have passed, which is why the refusal is kept at all |
| Keep the slot's number, and read the reason there | Keys may be kept for longer than slots |
| In the row's partition values | One dictionary for 65,536 rows, read whole for one repeat |
| **A stream in the run of keys** | Takes the last two of eight roles |

So the roles needed room at once. A code had the role in three bits below the column, and columns stop at 2^16. The role's higher bits go above the column.
No code changes, no run is rewritten, and a run's version stays 2.

## Features

A root lists its features first, and decoding an unknown one for readers fails there, before anything that the feature brought can look like damage. That
matters because damage makes a reader fall back to an older root and publish a repair. An unknown kind of entry asks for an upgrade too.
Skipping fields is safe only with features for writers, since a root is decoded and written again.

## Size

The sample table of `StoredTablesTest`, with the digests and the new fields:

| bytes | format 2 | format 3 |
| --- | --- | --- |
| the smallest slot | 133 | 77 |
| the median slot | 1,236 | 1,121 |
| the median root | 3,528 | 3,100 |

Most of a slot is its inline run. Numbers as tags would save one more byte a field, and make a raw object harder to read.
