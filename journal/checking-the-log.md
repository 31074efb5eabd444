# Is this still my log?

The checks have since [moved and shrunk](writing-a-slot.md), and a lost end is [asked about](lost-tail.md).

## The problem

Release 0.3 asked that in six ways: slot 0's term, the folder's inode, the date at which slot 0 arrived, the slot before, a listing of later slots and the marker. Each came from one bug,
and two rested on timers of a second. A directory was listed, up to 4,096 names, for every commit and every read. Running coordinators still served versions that a restore in place had undone.

## What replaced it

A log's prefix is now used once, and each slot has a stamp, so most of the question has gone. Three facts are left, each one small request: the term's marker exists, the last slot has
its stamp, and the catalog has no later record. [The protocols](../docs/protocols.md#checking-the-log) give the arguments. Origins are only read, for logs of format 2. Inodes, arrival dates, the guesses about
half-made copies, aimed deletes and four methods of `Store` are gone.

`StoreRequestsTest` counts in simulated time, on a quiet table. "Before" is the same test on the last commit with the old checks. Calls for inodes and dates, which the fake store does not see, are left out of it: five for a slot and three for a probe, in a directory.

| | Before: requests | of them listings | round trips | After: requests | listings | round trips |
| --- | --- | --- | --- | --- | --- | --- |
| Commit, S3 | 3 | 0 | 2 | 6 | 0 | 2 |
| Commit, S3, after a pause | 5 | 1 | 4 | 6 | 0 | 2 |
| Read, S3 | 1 | 0 | 1 | 3 | 0 | 1 |
| Commit, directory | 5 | 1 | | 7 | 0 | |
| Read at the sequencer, directory | 6 | 1 | | 4 | 0 | |
| Read at a follower, directory | 9, or 10 after a pause | 2 or 3 | | 4, and a question to the sequencer | 0 | |

So S3 has no more round trips but more requests, and a round is as slow as the slowest of three. A slot's checks are not yet shared or hedged.

The first build was much slower on the distant store. With 60M files, three runs each, small plans went from a p50 of 33 to 37 ms to 72 to 75, their p99 from 86 to 152, and commits from a p50 of about 250 to 283.
The counts above had hidden two causes. The catalog was asked for the size of an absent record, which on S3 is a HEAD and then a GET. And the three checks were repeated as one, and only when overdue. The record is now read, and
each check is shared and hedged by itself. A timing model of the wait alone gives a p50 and p99 of 26 and 53 ms for release 0.3, 65 and 151 for the first build, and 40 and 70 now. [The benchmark](cost-of-the-checks.md) shows the slowdown that remains.

One client's medians, in ms, with release 0.3 and this design alternating three times, at a load average of 113 on 32 cores. This too was the first build.

| | Commit before | after | Read before | after |
| --- | --- | --- | --- | --- |
| Directory | 7.1, 8.1, 7.8 | 5.8, 7.1, 6.1 | 3.8, 4.2, 4.4 | 2.6, 2.6, 2.6 |
| MinIO on loopback | 19.5, 19.6, 19.6 | 22.8, 20.4, 21.0 | 8.1, 7.6, 7.9 | 11.0, 10.3, 10.6 |

On loopback a request costs processor time, not distance, so MinIO got slower. A read would be one request again if whoever replaces an unsealed log deleted its markers, and the stamp were left to commits and the audit.

A takeover in a directory now creates one marker and deletes another. The audit costs the sequencer about eight requests every 2 s on a busy table, and a follower three.

## Why a commit is not one round trip

The plan was to run the checks beside the write. Take a PUT that is held up while its checks pass. A successor fences the slot and commits the same version, the table is dropped, and its folder is removed. The PUT
then lands and succeeds. The sequencer has had the same replies, in the same order, as in a run without faults, so it acknowledges a version that another commit has. The same happens if the store
loses the fence, or a damaged table is recovered without a seal. Release 0.3 prevented this, by a read after the write.

| Option | Why not |
| --- | --- |
| Believe a check for a second, and have successors wait that long | One round trip, but it rests on clocks, and a virtual machine's monotonic clock can stand still. Every failover would take that second longer |
| Keep slots outside the table's folder | Survives the removal, but not a lost fence |
| Overwrite a placeholder with `If-Match`, which fails once the folder is gone | A write ahead for every slot, and objects that change |

Since one round must follow the write, the check of the last slot's stamp went there too. Only the two checks that answer a copy by hand or an emptied catalog run beside it.

## A hole in a directory, without a listing

A follower that finds the next slot absent must tell the end from a hole of any width.

| Option | Why not |
| --- | --- |
| Try the next 8 or 32 names, and list once a second | Misses a wider hole for that second, which 0.3 did not |
| An object that the sequencer replaces every eight slots | Three more syncs in eight commits |
| Folders of 64 slots | Changes every slot's name |

So the follower asks the sequencer for its last slot, as on S3, and lists only if it has no answer in 50 ms or the marker is gone. That also brings the slots, which it need not sync.
At first a follower that had missed an answer asked again four times a second. Behind the outside check's proxy, on an overloaded machine, that run had 11,000 abandoned connections. It now waits 10 s.

## Stopping

A lost slot and an undone one look alike. Release 0.3 went on serving them from memory, or forgot the table and served the shorter log. Now the process stops the table, and leaves a notice so that a restart does
not forget. The price: a table whose last slot is lost is no longer read, and a restore in place under running coordinators ends in `recover`.

A first idea was to let a fence behind the hole be the notice. It would collide with slots that are put back, and says nothing once another history has passed that place.

Stopping for a hole in the middle would have been worse than 0.3, whose next checkpoint saved the commits behind it. So the audit writes a root first.

`LostSlotsSimulationTest` first demanded that no coordinator ever goes below a version that it has passed on to a client. That failed in 14 of 640 seeds: the end of the log was lost, the coordinator had only forwarded
the commit, and the sequencer had yet to look. Such a coordinator holds no evidence. A client that sends its position does, and the table stops once the sequencer has looked, which the test now demands.
That first excused every coordinator, also after a removed folder, and no longer asked at all whether an answer was as new as the others'. The test now asks that, and excuses only a coordinator that had not seen the version.

Seed 108 of `SimulationTest` removed a folder between a seal and its record, after the sealing process had died. Another drop then found a damaged log and published its own record, which is right, since nobody had heard
of the first. The oracle had counted the table as dropped from the seal on. It now counts it as lost, and demands what makes that safe: no drop is acknowledged, and no write told that the table is gone, before the record is durable.

## A sequencer that replaced itself

On MinIO a sequencer sometimes began a new term in its first seconds, with no fault. It does that when its marker is gone. One run of the outside check did not show it, so these causes were found by reading:

- A follower that had found an unconfirmed slot deleted the marker after 200 ms, or at once if the last version was two seconds old, even while the sequencer was answering. It now waits for one that answers.
- A follower's first question, between two cold processes, can take more than 600 ms, and one miss made it give up. It now asks twice.

## The details as built

These checks are for when an object is lost or changed, a dropped table's folder is removed, a damaged table is replaced without a seal, or a backup is put back by hand.

Each slot has a **stamp**: its term, and the running digest of the log before it. Beside a slot's write, the sequencer checks that the last confirmed slot has its stamp, that the one
before it and the catalog's record exist, and that no fence follows its own or has replaced it. In a directory it checks that stamp before the write too.
A store that is set back gives an undone term's ordinal out again, but not its random number, which is in its slots' names. Listings pass over its late slots, and cleanup deletes them.

1. **A lost fence or seal revives no term.** Its marker is gone too.
2. **A fence that has left out a confirmed slot is damage,** as when the rest of a copy arrives after it. Every replay looks for that.
3. **Nothing is answered from a table that has ended.** Whoever publishes the next record first condemns the log, and then deletes its markers. A takeover creates its marker
   and then looks whether the log is condemned. If so, its term also asks the catalog for every read and slot.
4. **A read is not older than its arrival.** It finds the marker afterwards, so the term was in force when it arrived.
5. **An absent slot is not simply taken for the end.** Either the sequencer names its last slot and its marker exists, or the reader lists the later slots and the
   newest root. If those show a hole, it loads the table from a root behind it, or answers `corrupt`.
6. **Two histories are never spliced.** A replay checks each slot's digest, a process that follows the log checks the stamp of the slot that it goes on from, and
   a root is loaded only if the log has its slot or a later one that fits.
7. **A process that misses a slot which it has seen stops the table.** Unless cleanup has passed that slot, it answers `corrupt`, and leaves a notice, `lost/<slot>`.
   It then deletes every marker. An end that no sequencer with a marker vouches for is believed only after a look for notices and a **roll call**:
   the coordinators under `_catalog/_coordinators/` get a second to name their last slots. A takeover does both after creating its marker.
   The table goes on when the slot is back, or when `recover` replaces it.
8. **A late delete reaches no other table.** No log's prefix and no table's location is used twice, and a delete names its object.

Nothing inside a folder shows that a copy of it lacks its last slots. So the catalog keeps a **milestone** for each log: a confirmed slot with its stamp.
The sequencer records one before its first commit, twice a second while the log moves, and when it resigns. Loading, takeovers and audits treat it like a notice.
A commit that the rest of a copy overwrites therefore stops the table, since its term has a milestone.

The **audit** does what needs a listing, every 2 s while the log moves, and otherwise every 10 s or less often. One that fell due while the table slept runs before the next request. The sequencer lists the slots since the newest root
and since its last audit, and what lies behind the end. If it finds a hole, it first writes a root, so that a recovery has the commits behind it.

Files with foreign names are passed over. So are the slots, roots and floors that a log of format 2 got late from an earlier log in its folder; such a slot counts as a fence.
