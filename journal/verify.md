# Verifying without writing

## The problem

`verify` replays the log by paths alone, and compares the result with what the checkpoints give. Such a replay passes
over the log's own folds and compactions, so its tail grows with every commit. It shared its code with repair, which
bounds the tail by folding it into new runs in the store. So a command that is meant to look wrote objects that nothing
named, and needed a writable store for it. Tests had missed this, because the first fold comes only after 16 MiB of tail.

## Options

| option | writes | bounded by |
| --- | --- | --- |
| folds in the store, as before | every file added in the retention period, once for each tier | nothing |
| folds in a spill | the same, on the local disk | `--spill-cap`, so a long log would be refused, after pushing the indexes out |
| legs | nothing | 4 MiB of tail or 128 stored runs |

The spill was the plan, and was not built: it only moves the writes. A **leg** ends before a fold would be needed. Its
end is compared with the state that a read of that version gets, and since the two are equal, the next leg may start
from the read's state, which is compact. By induction the last comparison says what the one long replay said. Each
comparison reads only the runs in which the two states differ.

## Measured

A table of 20,000 commits, each of ten adds with ten columns of statistics and up to three removes; 140,264 live files.
`ledgerline verify TABLE --store STORE --memory 256MiB` on eight cores, twice each:

| | time | written to the store | peak resident |
| --- | --- | --- | --- |
| folds in the store (bda473d) | 13.3 s, 12.9 s | 36 objects, 23 MiB | 193 MiB |
| legs | 5.4 s, 5.3 s | nothing | 191 and 193 MiB |

Legs were expected to cost more, since they also read each compaction's inputs and outputs. They came out faster,
probably because every commit's paths are looked up in every run of the tail, and the tail is a quarter as long.

## What it changed

Legs read older checkpoints, which the one long replay never opened. A lost run that only those name would have been
reported as a problem, although reads find a way around it. So a leg that meets one is done again without that run, as
a read would be. That way around is a repair's replay, and can still fold into the store if it is very long.
