# Slow is not dead

## The problem

A sequencer whose oldest slot had been in flight for a second called itself stuck. Followers then abandoned their calls, and took the table if its log stood still for 250 ms.
The successor met the same load or the same store, cold. Single runs of 3f34d537 had eight terms in 72 s under merges with no fault, 417 needless terms among 539 tables on a saturated MinIO, and one under SlowDown.
No takeover's reason was logged. What a process knew of a peer lay in three objects, and what it knew of a sequencer in five classes.

## The rule

| A ping shows | The sequencer says so when | It is given up |
| --- | --- | --- |
| nothing | | as before |
| `STORELESS` | a log has waited 1 s, in which the store answered no read outside the tables, took no small write, and sent no SlowDown | once the follower's own write and read take a third of the time that it has waited |
| `STUCK` | a log has waited 1 s with no small write and no SlowDown, or else 5 s | the same, if the follower has met no SlowDown for 1 s |

A reply that the store failed a request counts as `STUCK`. Calls go on waiting until the verdict, or until their term has ended. Nothing changed on the wire, so 0.4.0 can be a peer, and judges by its own rule.
A peer's pause of under a second now earns patience for all peers, since whoever inherits its load will pause as it did.

| Option | Verdict |
| --- | --- |
| A longer fixed limit | No. A cut-off sequencer must be replaced in 3 s, of which a distant takeover needs 0.75 |
| Only the follower's write as evidence | Not enough: beside a sequencer that is short of processor time, it is always quick. So the sequencer tries a write too |
| "Quick" as a fixed 333 ms | No. On a store that stays slower, a cut-off sequencer would never be replaced |
| Patience that doubles with each term of the last minute | Built (`ff61f650`), and taken out. After three takeovers, a sequencer whose writes alone hung was replaced after 9.0 and 16.8 s, against 2.3 and 1.9. It only ever delayed a follower that had already shown a quick write |
| A probe for each table | No. With 500 tables it would add 1,000 requests to a store that is already slow. One for the process makes at most about eight a second |
| Timing alone under SlowDown | No. Where seven requests in ten are refused, some round is soon quick by luck. A SlowDown is an answer, so it is noted as a fact |

The others were decided by reasoning. The chosen rule has a price. A slot that alone hangs, while the store takes other writes, holds its table for 5 s and more, where it was 1 s.

## The shape

| Part | Job |
| --- | --- |
| `FailureDetector` | one record for each peer: its silence, its pings, and its `Health` |
| `SequencerState` | one state machine for each table, with its transitions in its comment |
| `Failover` | takes all of a table's events, and acts through `Challenge`, `Heirs` and `LoneTakeover` |
| `StoreContact`, `StoreProbe` | what a process says of itself, and the timed write |

The code did not get shorter. `LoneTakeover` keeps every rule of the class before it, since each has a fault test behind it.

Two mistakes on the way. Letting a write's ping clear a mute sequencer made a member whose network was just mended depose a working one, which `FailoverTest` caught.
And since the machine keeps only the newest term, calls to a storeless sequencer whose term had ended would have waited for good. That was found by reading.

## After an outage

When a store came back from a hang that all had met, a follower's next write was quick while the sequencer still worked its backlog off. About 18 of a hundred tables changed hands for that reason.
Now the follower's time is that of its own last outage, for 2 s after that has ended.
The first form compared the outage with the round that ended it. But that round is often one that hung itself, so the outage went unnoticed. The second form has not been run on a real store.

## A kill raced with its heir

In one run a kill cost a follower's commits 3.4 s, though the heir led after 0.9. Thread dumps of a second run showed why. A call that is cut by the kill ends with a closed connection, and only a refused one counted, and none that refused a ping.
So the follower did not miss the sequencer yet, went on to a `LoneTakeover`, and raced with the heir for the fence. A connection that is refused, closed or reset now counts at once, until the next reply.
The same dumps had 14 threads of the heir building the decoder for its first forwarded commit. A follower now decodes its own first one. Neither change was timed alone.

## Where a freeze's time goes

One run of the main job on quiet cores, at 60M files and before tenures, with the sequencer frozen:

| Until it was missed | The takeover | Slowest plan | Slowest commit | Waits as usual after |
| --- | --- | --- | --- | --- |
| 0.4 s | 0.55 s | 1.2 s | 1.6 s | 2 s |

So the aim of no plan over a second was missed. In another run, during the merge, it was missed only after 0.85 s, and a plan took 1.36 s. No collection there took over 90 ms, so what had earned that patience is not known.
The load generator stalled in both runs, just before the fault.

Two runs without a merge had 2M files, 25 commits and 20 plans a second, and two cores for each coordinator. The host took part of those, and more in the first run. The slowest plan and commit around each fault, in seconds:

| Fault | Before tenures and the changes above | With them |
| --- | --- | --- |
| Frozen | 1.9; 2.4 | 1.5; 1.9 |
| Cut off | 1.9; 1.9 | 1.0; 1.4 |
| Killed | 1.8; 3.7 | 0.5; 0.9 |

Each fault cost one term, and every answer was right. In the second run, requests due 2 s after a fault waited as before it, except after the freeze, where commits took up to 0.8 s a second later.

## How it meets [tenures](tenures.md)

It agrees that the verdict is about a process. `SILENT` and `STORELESS` name no table, and one probe serves all of a storeless peer's tables, so either could write a tenure's end record. `STUCK` is the case that revokes one term.
It differs in two ways, which tenures must mend:

- The detector goes by address, because a fence names nothing else. A restarted process is told apart when it disowns a term.
- A table's machine still has timers: the length of a reported trouble, the 3 s after a loss, and those of `LoneTakeover`. The last judge by whether one log stands still, and a tenure needs that of all its logs.

## What was checked

`SlowSequencerTest` runs on a manual clock. With the follower's verdict and the sequencer's excuse taken out, the cases that should fail did.
The simulation's peers end their calls by the same verdict.
One fault check (MinIO, partitions, seed 91002, 150 s) ran on a host that took a quarter of the processor time, and was stopped before its end. It had waits of 27 s with no fault, so it says nothing about the 3 s.
