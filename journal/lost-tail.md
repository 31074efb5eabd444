# A lost end that somebody has seen

## The problem

A log that has lost its last slots looks like a shorter one. A coordinator that had seen them stopped the table at its next look, but the others heeded its notice only at a load,
a takeover or an audit. Meanwhile they served the shorter log and committed to it. `LostSlotsSimulationTest` had to excuse that.

## Options

| Option | Verdict |
| --- | --- |
| A second object beside every slot | Twice the PUTs, and a store that is set back loses both |
| Whoever finds a loss deletes the markers, and whoever finds no marker reads the notices | Taken. It costs a healthy table nothing, but helps only once the loss has been found |
| Ask the sequencer alone | It may be the one that died, while a follower has served the slots |
| Tell the others to look at the store now, and then read the notices | Needs no proof that they share a store. But it takes three round trips in turn, and fails where the witness has lost its store, which is a common cause of a takeover |
| Ask every coordinator what it has seen, from memory | Taken, wherever no sequencer with a marker vouches for the end |
| Stop the table on a client's position alone | A client that had used a copy of the store, or any holder of a read token, could stop it |

The roster is one for the whole store. One for each table would cost a write for each table that is opened, and vanish with a folder that is put back.
A coordinator that misses a roll call is left out until it answers in the background, so a frozen one costs each process one wait.

## What remains

A witness that is paused or cut off cannot be told from a dead one. Waiting for it would end the promise of failover in 3 s.

The first build hung: side-by-side requests waited for ever when there were none, as with a single coordinator.
