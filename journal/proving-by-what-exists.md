# Proving by what exists

## The problem

Three losses had one root: a process believed what it had once seen of the store. It remembered [a tenure's records](bugs/emptied-store-hid-a-takeover.md), [that no rival had a fence](bugs/late-fence-replaced-a-lost-one.md), or [that the log was there](bugs/doubled-slot-hides-a-removed-folder.md).
Ten mechanisms already detect a changed store, so the aim was to add none, and to make the existing questions sound.

## Tenures

| Option | Verdict |
| --- | --- |
| **A look reads the last known record too, and compares it** | Chosen. Mere presence is not enough: after a set-back a rival's record takes that number |
| **Whoever ends a term goes by a listing, and fills its gaps** | Chosen. Memory only tells what a loss is. Threads that wait together share the listing |
| A first record for each tenure, so that an emptied store shows | Not built. It was the plan, but a set-back keeps that record. `setback.pml` needs each step with it just as without it. It would have cost two PUTs for each process and command, two GETs in every look, and a format that 0.5.0 cannot write |
| The owner puts a lost record back every two seconds, as before | Deleted. It left those two seconds open, and did nothing for a successor's memory. A lost record now ends the tenure, which costs one failover |
| Reading the remembered record before writing the next | A write in flight across the set-back still leaves a gap, at which the owner looks for ever |

The model found one step that reasoning had missed. A look can straddle the set-back, and find a late write as its next record. So a look that finds one reads the last again.

## Fences

The rule has two sides, like a pair of flags. Whoever answers by a fence first stores something that states it, and then reads the fence again. Whoever creates a fence lists those statements afterwards, before any answer.
A term's first copy was such a statement already. The check after the fence is the audit that the sequencer would have made a few seconds later.

`fences.pml` showed that a deposed sequencer needs both sides too. It could acknowledge a slot by a fence that was then lost, or by one that had taken a lost one's place. It now lists the catalog, stores a milestone and reads the fence again.

| For a removed log | Verdict |
| --- | --- |
| Look for the last term's fence, or slot 0, before the fence | One HEAD. But any fixed object can land twice, and an heir that is paused after the look writes its fence into an empty folder |
| **List what a new process would replay, after the fence** | Chosen |

## What it costs

Simulated, with one round trip for each request (`TakeoverCostTest`):

| | 0.5.0 | Now |
| --- | --- | --- |
| One takeover: requests; round trips until reads, and until writes | 9; 3, 4 | 13; 5, 5 |
| Eight at once: round trips until reads, and until writes | 3, 4 | 7, 7 |
| A look at a tenure without records: GETs | 2 | 2 |
| …with records, side by side | 2 | 4 |

All tables share a look. A tenure has records once one of its terms was revoked, or with witnesses.

## Checks

`setback.pml` and `fences.pml` catch each of eleven removed steps. The three scripts of the testers and their controls pass on real processes.
So did a storm of 100 s on MinIO with lost records, in which starts of four coordinators alternated between 0.5.0 and this build: 320 writes, 313 reads, 29 terms.

## What is left

- A store that is set back in the moments between a takeover's records and its fence has lost both records, and the deposed sequencer can confirm a slot that the fence leaves out. So can a record's write that is in flight across the set-back, lands in both series during a takeover, and is found by a listing.
  Only the last such slot escapes, since a later one states it. That is the one reply which [the limits](../docs/promises.md) allow to be wrong.
- A slot that was served but never acknowledged may rest on one fence.
