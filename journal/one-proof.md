# One proof, shared by all who wait

## The problem

Nearly the same questions were listed four times: for reads and for writes, each side by side and in turn. Reads and writes shared only two of them.
Two layers hedged: the shared checks sent a read again after a third of its usual time, and the scheduler below sent each of those again if it was late. Each GET also took two threads.
The main job made 1,230 reads a second, about 17 for a plan, and more with each coordinator.

## The design

`TermProof` has the eight questions, and says which of them a read and a write ask. `SharedRead` runs one question for all who wait.

- Whom a read serves is fixed before it begins: all who have asked, in the same term, about that slot or an earlier one. So no request rests on a read that began before it.
- A read that fails says nothing more. A reader then probes, and a writer asks the same questions for itself, about its own slot.
- The next read is the hedge, so the scheduler adds none, and makes the call on the read's own thread. It supplies the store's latencies, and one budget for the process, which only answers refill.
- A read is repeated after half the median time only on a busy table, on a store whose times vary, with connections to spare. Otherwise it must be late.
- A read's five checks now begin after the sequencer's word. The one for the slot always did, so the slowest ends hardly later.

The S3 client's attempts stay where they are. They follow a failure or a timeout, and never overlap.

A wait can hold reads of any owner and subject. So the two questions on whether a term has ended can later be asked once for all of a coordinator's tables, by changing only who owns their `SharedRead`.
