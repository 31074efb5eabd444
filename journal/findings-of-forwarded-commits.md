# What a commit's receiver tells the sequencer

## The problem

The coordinator that receives a commit looks its paths up, and sends its findings along ([a busy sequencer](busy-sequencer.md)). They must say which runs were asked.
Release 0.4.0 named them by a digest, which the sequencer looked up in its common cache. Counters in a backlog of three coordinators showed two ways to miss:
the digest had been evicted, for up to 99% of the commits, or the sequencer had never noted that state, for up to 84%. So findings were lost exactly when they were needed, and no metric said so.

## Naming the runs

| Option | Size, for 1,700 runs | Verdict |
| --- | --- | --- |
| A list of ids, decoded for each commit | 44 KB sent, and about 120 KB held by each waiting commit | The first design. After three merges the sequencer did little but collect garbage |
| A digest, with 256 kept outside the cache | 64 bytes | A deep backlog still outruns it, and a successor knows none |
| The slot, and for each run the slot at which it arrived | 16 bytes | After a rebuild around damage, two processes hold other runs at one slot. A wrong match is a wrong answer, so it would need the digest too, and old states to check it against |
| Eight bytes of each id, under a secret salt | 14 KB | Right only by odds, for a saving that no profile showed |
| **Whole ids, as one string of bytes** | 41 KB sent; 6 KB for the usual 250 runs | Chosen |

Whole ids need no argument beyond "runs never change", and no state at the sequencer. What sank the first design was decoding and holding them for each commit.
The receiver now encodes them once for each slot, and the sequencer interns the bytes weakly, so the commits that name the same runs share one set. A miss there costs a decoding, and never the findings.

Between releases, each side skips the other's name. The rows that come with it are still true, and the sequencer asks all runs again.

`FindingsReplayTest` holds commits up across folds, compactions, takeovers, fences that leave slots out, repairs and rebuilds, and compares them with a model and a replay by paths.
All ten of its cases fail if a fifth of the unasked runs are taken for asked.

## What they cover

In 0.4.0 only the sequencer searched the removal records, vacuum's claims and the receipts. The removal records alone took 0.5 ms of its processor for each commit, and 6 to 8 ms on a successor.
The receiver now searches all three, in the runs that it has fetched, and every member fetches them. So an heir has been doing a sequencer's searches all along.

- Only the adds are searched for among the records, so those runs have a set of their own.
- Findings about receipts say "none of these keys is in these runs", and spell the keys out. A sequencer that derives another key searches for it itself. A hit is never passed on: repeats are rare, and the sequencer reads their receipts.
- One batch of all keys in all runs of receipts was the first try. It doubles the probes, and each false hit of a filter is a request to the store, so lasting keys have a batch of their own.
- Damaged records can last, so they cost only their own part of the findings.

The sequencer still asks the unfolded commits, which are in memory and change with every slot. It also looks for the files of paths that vacuum has deleted or forgotten.

The price: a waiting commit is charged half its message's size, although the sets are shared. With thousands of runs, fewer commits wait without a thread.

## What it gave

Neither step has been timed yet. `EarlyLookupTest` counts reads instead: with its cache emptied, the sequencer reads none of the runs that the receiver has asked, and an heir takes over and commits without fetching a run.
