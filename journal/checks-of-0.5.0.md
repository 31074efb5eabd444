# How far 0.5.0 has been checked

Model-written, by a tester that wrote none of the release's code. It recorded what clients sent and got while nodes failed, and held the record against each promise.
It did so once during the last fixes, and again after them.

No run showed a lost commit or a wrong answer, and two [smaller bugs](#what-was-found) are open. **Two runs on MinIO missed the 3 s,** with up to 4.79 s when all coordinators were killed and wiped.
The checks also [passed over a loss](#what-was-found) that the simulation found. The release's code is `aa79dd10`, which differs from `9dcd9b0e` by that fix alone.

## The promises, and how each was checked

**The storm** is the load and judge that found bugs in 0.4.0, extended for this release. It is a set of Python scripts outside this repository. It puts a proxy before the store and before each coordinator, and overlaps its faults.
**The check** is [the project's own](../verification/check/README.md). Only that judged waits.

| Promise | How |
| --- | --- |
| An acknowledged commit is durable, whole and there once. Versions have no gaps | Both: each version of the feed against what its writer sent, also after all coordinators were killed and wiped |
| One racer for a version wins. A refused write never lands. A repeat gets the first answer | Both: races, hedged copies, and copies that come up to 30 s late |
| A read at N is the replay of 1 to N, and a plan has exactly its files | Both: plans, splits, summaries and feeds against a model |
| No read goes back, with either [proof](../docs/witnesses.md) | Both: every reply against all that ended before it began. Reads keep coming to paused and cut-off coordinators |
| A request reaches one table. Creates, drops and renames have one order | Both. The storm searches for that order |
| Merges, conflicts, restores, epochs, tags, retention and vacuum | Both: the rules of [the promises](../docs/promises.md), on tables whose versions expire during the run |
| A half-written or damaged checkpoint is never used | Both kill coordinators while they write checkpoints, by chance. The check damages local directories. No run damaged a stored checkpoint |
| A lost record of a tenure, last slot or copy is survived | The storm deletes the newest record in one of a tenure's two series, and a last slot or its copy while all coordinators are down |
| Memory and disk stay within their limits | Both: `VmHWM`, and the size of the local directory |
| Served again within 3 s | The check |
| [Erasure](../docs/erasure.md) leaves no copy, changes no other row, and may be killed | The storm: appends, deletes by vectors and packing beside `erase`, of which some are killed. After exit status 0, every object, Parquet file and local file is searched for the value, and a restore must be refused. The same search beforehand does find it in all three |
| A [team's token](../docs/teams.md) reaches and lists only its names | The storm: its table is renamed within the namespace, out of it and back, under the team's requests for its own names and others |
| [Manifests](../docs/manifests.md) list their version's files. A load is fresh or within its lag, and never goes back | The storm: loads at all coordinators, with their Avro files against the feed |
| A [recovered](../docs/backup.md) table is a backed-up version, and the old one never returns | Both, with killed commands. Only the check compares data files |
| A rolling upgrade from 0.4.0 keeps all of this | The storm: faults in every mixture, one coordinator going back once, `upgrade` refused beside 0.4.0, and then done amid a fault. The check: the same order without faults |

## Do the faults still hit?

The proxies counted the requests that a fault struck, of all that were sent. The second pass is the runs at `9dcd9b0e`. The storm as it was **never struck the write of a tenure's record**, and its faults "amid a takeover" waited for a marker that format 5 does not write.
So it got, bit by bit, 24 faults that aim at one kind of object or call: slots without their copies, copies without their slots, looks whose replies come late, one rival's record or fence, echoes of all these, witnesses' answers, releases, feeds, loans and listings. Most come with a kill, a pause or a cut.

| Struck, of those sent | As it was, one run | First pass | Second pass |
| --- | --- | --- | --- |
| Writes of a tenure's records | 0 of 90 | 91 of 1,094 | 77 of 1,090 |
| Looks at them | 218 of 20,471 | 895 of 71,109 | 1,341 of 81,858 |
| Writes of fences | 30 of 190 | 103 of 1,256 | 926 of 2,334 |
| Writes of slots | 485 of 4,095 | 387 of 8,550 | 915 of 14,897 |
| Writes of copies | 759 of 4,133 | 359 of 5,663 | 1,118 of 9,406 |
| Questions to witnesses | none sent | 53 of 14,544 | 110 of 21,104 |

On a directory no proxy stands before the store, so only kills, pauses, cuts between coordinators and deleted objects strike there.

**Forged records.** One event of a true record was changed at a time, in 31 ways over six records. Each way was caught in every record that it fitted.

**Planted bugs,** in a copy of the build:

| Left out | Result |
| --- | --- |
| The look at the tenure | Caught: eight replies named versions that the feed did not confirm, and the table stopped with `corrupt` |
| The release of the witnesses | **Not caught** in 13 faults. With three coordinators the successor is itself a witness, and declines anyway; this is inferred |
| A witness's own look, so that it always vouches | Caught: 37 stale reads, under a fault that silences the sequencer's store just as a rival ends its term. The true build had none under the same faults |

## Runs of the storm

Three coordinators with 256 MiB each, unless stated. The machine's 32 cores had a load of 60 to 220 from other work, so these runs have few requests for their length. Faults include deleted objects.

| Commit | Seed | Store | Proof | Load | Requests | Faults | Verdict |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `96b5e671` | 501 | MinIO | store | the storm as it was | 7,513 | 23 | held |
| | 502 | MinIO | witnesses | erasure, team, manifests, rows | 9,240 | 10 | held, but no erasure finished in 100 s |
| | 503 | directory | store | erasure, team, manifests | 5,570 | 34 | held |
| | 504 | MinIO | witnesses | commits, merges, alterations | 8,025 | 51 | held |
| | 505 | MinIO | mixed | upgrade | 18,979 | 35 | held |
| | 506 | MinIO | witnesses | erasure, team, manifests | 3,225 | 23 | held |
| | 507 | MinIO | mixed | 100 tables, 512 MiB | 2,026 | 60 | **Failed.** Six tables answered `corrupt` for a [deleted slot](bugs/lost-slot-before-a-fence.md), so their commits could not be read back |
| | 508 | directory | store | upgrade, 60 tables, backups | 58,115 | 12 | held. The proxy fell behind and dropped 27,191 connections, so tables changed hands 5,481 times. It was made cheaper |
| `ec61fd65` | 509 | directory | store | upgrade, 60 tables, backups | 25,183 | 37 | held |
| | 510 | MinIO | mixed | expiry, column changes | 9,298 | 50 | held |
| `9dcd9b0e` | 601 | MinIO | store | commits, merges, vacuum | 11,851 | 44 | held |
| | 602 | MinIO | witnesses | names, expiry | 12,805 | 68 | held |
| | 603 | MinIO | mixed | upgrade, names, backups | 20,106 | 38 | held |
| | 604 | MinIO | mixed | 100 tables, 512 MiB | 5,288 | 97 | held |
| | 606 | MinIO | witnesses | erasure, team, manifests, rows | 2,876 | 30 | held |
| | 607 | directory | store | names, expiry, erasure, team, manifests | 21,670 | 75 | held |
| | 608 | directory | store | upgrade, 60 tables, backups, rows | 14,912 | 14 | **None.** It was stopped to free the cores. The judge faults 1,460 replies, exactly those whose versions had not yet been read back |
| | 608 | directory | store | the same, to its end | 29,898 | 33 | held |
| `aa79dd10` | 701 | MinIO | mixed | upgrade, names | 17,450 | 29 | held |
| | 609 | MinIO | witnesses | the fault that caught the planted witness | 9,534 | 9 | held |

## Runs of the check

All with the code of `aa79dd10`, one at a time and in this order, with its limits unchanged. They had 16 cores to themselves, which were idle for 16 to 18% of the time in the runs on MinIO. The other 16 were busy.

| Store and options | Seed | Requests | Faults | Peak MiB | Longest wait | Verdict |
| --- | --- | --- | --- | --- | --- | --- |
| MinIO, `--upgrade-from` 0.4.0, 120 s | default | 54,800 | 3 | 241 | 0.88 s | all 29 that apply kept |
| MinIO, `--partitions`, 170 s | 91002 | 54,249 | 27 | 242 | 3.27 s | **2 of 4,640 waits passed 3 s.** The other 33 promises kept |
| MinIO, `--partitions`, 170 s | 70107 | 52,643 | 27 | 243 | 2.72 s | all 34 kept |
| MinIO, `--partitions`, 170 s | 91077 | 56,029 | 27 | 244 | 2.64 s | all 34 kept |
| the same with `--witnesses 3` | 91002 | 56,354 | 27 | 242 | 4.79 s | **3 of 4,308 waits passed 3 s.** The other 33 promises kept |
| directory, `--partitions`, 120 s | 91002 | 46,916 | 24 | 241 | 2.02 s | all 34 kept |

All five long waits on MinIO were commits that began within half a second of the moment when all three coordinators were killed and wiped. That is [a known bug](bugs/failover-on-busy-coordinators.md), and so the three runs in a row did not all pass.

## What was found

- [A late write outlives an erasure](bugs/late-write-outlives-an-erasure.md). Open. A script that aimed at it showed it, and no storm did.
- [A lost slot before a fence is not put back](bugs/lost-slot-before-a-fence.md). Open. Later storms delete only slots that no fence follows.
- **Missed:** [an older term hid a later one's end](bugs/older-term-hid-a-later-ones-end.md), which could lose a commit in a store of format 4. Two whole upgrades at `9dcd9b0e` held with that bug in them. So a storm that holds says little about races so narrow.

## What was not checked

- Amazon's S3, a versioned bucket, a network file system, TLS, and more than one machine. So neither limit of witnesses was tried.
- Wrong clocks, a full store, power cuts, and anything that takes an hour or a day, such as the expiry of manifests.
- Tables of much over 100,000 files, and more than about a hundred tables. Damaged roots and indexes in the store.
- More than three coordinators. So no member was ever found slow and avoided, and no successor was a stranger to the witnesses.
- An erasure beside backups, tags, imports, Spark or Iceberg's writers, and `backup --drop-earlier`. Few erasures finished, since commands were slow under that load. The search cannot see a value inside a compressed block of the log.
- Manifests with delete files or bounds, and any real engine that reads them. Comments, and teams through an engine.
- Erasure, teams and manifests during an upgrade.
