# With witnesses, a read can be stale if all their clocks stand still

Open. Only with `--proof witnesses`, which is off by default. Breaks R2.

**Found by** the author of [witnesses](../witnesses.md), by argument. `witnesses.pml` shows it.

**How it shows** The machines of all witnesses are paused, as by a hypervisor. A process that reaches none of them waits a second, takes the table over and commits. For up to 0.75 s after they wake, they vouch for the old sequencer.

**Why no fix keeps the gain** A successor that reaches no witness can tell them only through the store, and a read that asks the store is the default. A successor that waited for a witness would leave the table without writes for as long as all three are down.

**Test** `WitnessesTest.thatHoldsThoughTheClocksOfAllWitnessesStoodStill` is expected to fail.
