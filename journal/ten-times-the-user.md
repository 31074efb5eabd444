# 600M files, with tenures

**The question.** [The last run at this size](merges-on-the-members.md#on-50-machines) missed every target, and never recovered from the kill of its sequencer during the merges.
Since then came batches, a write window, tenures and folded results, all timed on one machine with three coordinators and at most 60M files.
There, each coordinator holds the whole table. With 600M files each holds a sixteenth, so nearly every plan and look-up needs other members.

1. Are small plans within 120 ms and commits within 250, at the p99, before and during three merges?
2. Are they again within 3 s of a kill of the sequencer and a power cut of a tenth of the workers?
3. If not, where does the time go?

One machine cannot answer: the table takes about 150 GB in the store and as much again on the disks, and sixteen coordinators need 64 cores.
