# Checking the product from outside

Throw-away Python scripts drove real processes over plain HTTP, with a model of their own and a client that never
retries. The action, pruning, merge, key, retention, spill and failover rules held. What failed was waiting and damage.
All figures are single runs on a busy machine, with `--memory 256MiB`.

## Stalled readers came in crowds

With 100 connections that asked for a large plan and never read it, a sound large plan waited 60 s. The lane is first
come, first served, so each stalled reader got a place in turn and kept it for the 2 s of grace.

A shorter grace would cut off sound clients during a garbage collection, and more places cost memory. Now the place of a
client that was cut off goes to the client's newest request, and every other place to its oldest. The same crowd
delays a plan of 500,000 files to 1.4 s. A sound request that arrived just before a crowd can now wait longer, and a
crowd that keeps arriving still delays everyone.

## A mild burst of commits got `busy`

| commits sent at once | refused before | refused after |
| --- | --- | --- |
| 64 of 300 KB | 45 | 0, all done in 1.4 s |
| 300 of 300 KB | 231 | 0, all done in 3.1 s |

Bodies of up to 512 KiB were received whole before they queued, so the burst filled the buffers although there was
little work. Parking a half-read body would keep its bytes from small commits. Now, once a quarter of the buffers is in
use, a body that announces more than 64 KiB queues unread with the large uploads. Long conditions can still be refused
this way.

## Damage deep in a checkpoint cost one reply

A table's first read checked 16 MiB of runs. Damage beyond that was met while a plan streamed, so the reply broke off
and only the next was whole. The Java client hides this, but `curl` does not. Resuming inside the coordinator would
need every plan to remember what it has sent, and was not built. The first read now checks up to 256 MiB for up to half
a second: with a cut part in a checkpoint of 140 MiB, the first plan was whole and took 0.6 s. Larger tables can still
lose one reply.

## Fuzzing envelopes

The checksum caught all plain damage. With the checksum made right again, three faults showed: a null body passed for
an absent object, short bitmaps and results escaped as `BufferUnderflowException`, and Jackson wrapped the refusal of a
newer run format, so that a sound root was taken for damage.

## Left as it is

Plans with statistics are slow on very wide tables: six at once, of 412 files with 1,500 string columns of 200 bytes,
took 124 s. The likely cause is that a chunk then holds two files and decodes every column's block again.
It was, and [is fixed](reading-plans.md#statistics).
