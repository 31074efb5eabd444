# Four designs that were built, and set aside

Each was first merged without its changes. All four have since been mended or rebuilt, and are in.
All were timed, if at all, on an overloaded machine, and none has been through a whole `SimulationTest`. That was the wrong guess of this step:
six changes to the commit path were built side by side on 32 cores, and their tests left no quiet core to time any of them.

| Design | Commits | What is known | Why it is not in | What it needs |
| --- | --- | --- | --- | --- |
| One proof, hedged in one place; the sequencer proves its followers' reads | `41648b42`, `ccd292ad` | In simulated time, GETs a second fall from 1,187 to 550 with eight coordinators. One real run of each: 820 to 414 | A read's p50 and p99 rise from 35 and 63 ms to 41 and 66, and that p99 is the headline | Tune the first hedge (try 0.4 of the usual time), and time it on quiet cores. It conflicts with slot copies in `StoreRequestsTest`. It has since been [merged](one-proof.md) |
| A merge's results wait for the store in a lane of their own; kept copies grow | `90dde39d` | From the burst of results to the acknowledgement: 5.6, 5.4 and 4.6 s against 5.7 and 5.2 | No gain beyond the noise, and the commit took 1.3 to 1.7 s against 1.0 and 1.2 | A run with `--burst` in which the store has spare cores. It has since been [merged](a-merges-waits.md#each-piece-of-work-once) |

The [failure detector](failure-detector.md) (`684c01bf` to `ff61f650`) was set aside too, since its growing patience broke the 3 s. It is in now, without that.
Admission at the draft's pace (`ad1b1a12` to `1cb5ddad`) was slower, and has been [built in another way](the-serial-step-comes-first.md).
