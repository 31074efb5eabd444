# Witnesses

## The problem

On the distant store a small plan computes for 2 ms and waits 32 for its proof. No protocol has all three of: reads without the store, a lone process that commits, and clocks that may all stop.
Pause every coordinator with its clocks, let a command commit, and wake them. They have seen just what they would have seen without it. So this is a [switch](../docs/witnesses.md), and off by default.

## The design, and where it left the plan

| Question | Chosen | Instead of |
| --- | --- | --- |
| Who must vouch? | All of three, so that any one can release a successor | A majority: a lone survivor is stuck or waits. The sequencer's lease alone: one paused machine is enough for a stale read |
| Do commits rest on them? | No. A commit keeps its look, of about 22 ms | The plan's 63 ms. That needs a conditional PUT of each copy and a "stopper" under its name, and still loses a commit if all clocks stop and the store loses the copy |
| When is a witness released? | After the record, by having it discard its looks. That is always safe, so nothing need be remembered | A promise before the record, which a witness must keep for each term, and which the record must be checked against |
| Who asks them? | The sequencer, whose proof followers ask for anyway | Each follower, which saves a hop, but must then know the witnesses |
| When do they look? | While they are asked | Four times a second for ever, for each table's check too |
| How long does a stranger wait? | 1 s for looks that last 0.75 | 1.5 s, during which the table takes no commit |

**A command that is far from the store lost a busy table again.** The sequencer learns of the record at once, needs no wait, and wrote the next fence after the usual second. It now leaves a tenure with witnesses two.
The plan had the sequencer resign, so that the command could stop waiting. That is another write and a poll, for a rare case.

**A term that ends itself leaves no record,** so no witness knows. From the moment that it sends a resignation, a seal or an heir's fence, its reads ask the store.

**The referee was too strict.** It took every stored slot as served once any record ended its term. With witnesses nobody serves it until one is released, which only the next fence shows.

## Numbers

`DistantLoad`, in simulated time, where peers answer at once and plans cost nothing. Times are p50/p99 in ms.

| Proof | GETs a second | Reads | Commits |
| --- | --- | --- | --- |
| Store | 594 | 32/55 | 84/140 |
| Witnesses | 429 | 0/0 | 86/137 |

With real processes: `bench job --profile distant --files 300K --columns 12 --warm-up 25s --duration 22s --merges 0`, on three coordinators of two cores, in this order. Every answer was right.
Other work loaded the machine, most in the second and third run, and the compilers were still busy. So the target of 5 and 30 ms is not shown: in the first run a plan spent 3 to 5 ms computing and 4 on its proof.

| Proof | Small plans: p50 by class; worst p99 | Commits | Reads of the store a second |
| --- | --- | --- | --- |
| Witnesses | 7 to 9; 50 | 107/183 | 366 |
| Store | 47 to 49; 211 | 117/237 | 488 |
| Witnesses | 11 to 14; 133 | 119/455 | 377 |
| Store | 41 to 43; 71 | 105/158 | 492 |

## Checks

`witnesses.pml` finds no stale read while one witness's clock runs, nor with no clock if the successor reaches a witness. It shows the first limit, and catches each of ten removed steps.
The simulation's seeds from 126 on give four coordinators in five the switch. Its clocks never stop, so `WitnessesTest` shows both limits.
