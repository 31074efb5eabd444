# Following a slow log

## The problem

In [run A at 600M files](ten-times-the-user.md#run-a-a-slow-log-feeds-itself) the log's writes took 2 to 4 s, and fifteen followers kept its server slow for minutes. Reading the code showed four loops.

1. **Once a slot had been in flight for a second, the sequencer gave no word and no slots.** That rule protects [readers who cannot end a term](bugs/read-only-command-ahead-of-coordinators.md). Every follower then probed: about nine listings, a roll call and a GET of each slot.
2. **A follower ended the term of a sequencer that was alive.** It took one late answer, or a sequencer with no place left for a proof, and a log that stood still for a second. The sequencer then began the next term itself, so it seemed to have ended its own.
   Two tests show both ways. That run A took one of them is inferred.
3. **The sequencer kept 4 MiB of slots**, about a second of that log. A follower that was further behind probed, and a slow probe left it that far behind again.
4. **After 150 ms each follower made the five checks of a read itself**, up to ten of each at once. After 2 s it dropped them and probed.

## The design

| Change | Where |
| --- | --- |
| The word has two numbers: the last confirmed slot, and the last **overdue** one, which has been in flight for a second. A read must hold the second. The confirmed slots come with it as always | `LogEnd` |
| A read that lacks an overdue slot waits for the sequencer, for 8 s at most, if the store's reads are slow, the last probe was, or an overdue slot was lately confirmed. Otherwise it probes at once, so one write that hangs holds no read up | `ProbeBackoff` |
| A follower up to 256 slots behind gets them from the sequencer's disk, 4 MiB at a time, and keeps each part | `Feed` |
| A probe asks a sequencer that answers, and lists nothing meanwhile. It ends a term only after a last question has gone unanswered | `HighWatermark` |
| While three of the last five checks took 200 ms, and for 4 s more, a read's checks go one round at a time and are awaited for up to 8 s | `SlowReads`, `SharedRead` |
| A sequencer whose state a probe has moved catches up from its cache, not by another probe | `Head.takeIn` |

What proves a slot is unchanged: a follower takes in only confirmed slots, and a read that waits is served once the overdue slot is one of them. In format 4 the answers are as before, since a follower may be of 0.4.0. So the first and third changes need a switched store.

**The price.** While writes take over a second, a read waits for those that are overdue. With few coordinators and a store that is quick to read, a probe would be sooner. That case was not timed.

| Not built | Why |
| --- | --- |
| The sequencer probes for all, and hands out unconfirmed slots | The only way for no read to wait. But followers would have to be told which slots exist only as copies, and its own probes empty its pipeline |
| A longer limit than a second | It only moves the cliff, and commands that cannot write would wait as long |
| Followers wait longer for the sequencer's proof | Each holds one of about ten places there |
| Slots from other followers | They have none that the sequencer lacks, unless it is silent, and then a takeover reads the store anyway |

## In simulated time

`SlowLogTest`: sixteen coordinators, 40 commits and 120 reads a second. The store has four cores, and is slow for 20 s. A write takes three times a read's work, and a listing ten times. Each row is one deterministic run. Requests are the followers'; calm, they make 66 listings and 729 reads.

| A read; a write; a read's work, ms | Code | Listings | Reads | Requests refused | Reads, p50; p99 | Commits, p99 |
| --- | --- | --- | --- | --- | --- | --- |
| 300; 2,000; 8 | before | 428 | 3,491 | 1,879 | 10,000; 13,128 | 10,000 |
| | first form | 299 | 4,580 | 10 | 2,194; 10,439 | 5,921 |
| | "slow" holds for 4 s, and reads wait up to 8 | 195 | 5,141 | 1 | 1,989; 3,207 | 5,118 |
| | **and after a confirmed overdue slot** | 197 | 5,109 | 1 | 1,987; 3,245 | 4,910 |
| 25; 2,000; 2 | before | 2,161 | 10,053 | 50 | 2,392; 6,038 | 10,000 |
| | first form | 945 | 14,094 | 0 | 1,481; 7,594 | 9,009 |
| | "slow" holds for 4 s, and reads wait up to 8 | 1,217 | 13,397 | 7 | 2,031; 8,071 | 9,956 |
| | **and after a confirmed overdue slot** | 396 | 4,452 | 0 | 1,259; 2,810 | 3,824 |
| 2,500; 2,500; 4 | before | 208 | 1,738 | 2,143 | 10,000; 12,150 | 10,000 |
| | "slow" holds for 4 s, and reads wait up to 8 | 373 | 2,472 | 463 | 6,333; 18,042 | 10,000 |
| | **and after a confirmed overdue slot** | 409 | 2,443 | 607 | 6,288; 18,092 | 10,000 |

Listings of `log/` fell from 129 to 11 in the first case, and from 663 to 100 in the second. The parts of the first form were not measured singly.

- **The first form flapped.** A spared store was soon quick, and all waiting reads then probed at once.
- **Judging by reads alone was a wrong guess.** Where only writes are slow, probes are quick enough to go on, and they put late slots back, which adds writes.
- Reads rose in the first case because the store now gets to them: they are the checks of requests that used to be refused.

## On processes

`bench job --profile distant` with six coordinators, 20 commits and 30 plans a second. MinIO was stopped and continued in turn for 22 of the 35 s. The machine had four to five times as many runnable threads as cores, and each row is **one run**, so they show little.

| Stopped; running, ms | Code | Listings | Of `log/`, a second | Commits, p99 in s | Refusals of commits | Change of term |
| --- | --- | --- | --- | --- | --- | --- |
| 300; 120 | before | 230 | 1.1 | 0.9 | 0 | none |
| | after | 245 | 1.2 | 0.8 | 0 | none |
| 800; 200 | before | 1,351 | 15.8 | 26.0 | 108 | the sequencer followed itself, as in run A |
| | after | 866 | 9.5 | 13.6 | 6 | a takeover: "it does not answer" |
| 550; 50 | before | 867 | 7.3 | 29.8 | 703 | a takeover |
| | after | 663 | 4.1 | 35.9 | 1,454 | a takeover: "it does not answer" |

Every answer was right. In the last pair the store took 12 s for a request, which is an outage, and the new code did worse for commits. Neither that nor the takeovers were traced.

## What is left

- A store whose every request takes over 2 s still has requests refused: the first checks are given up before any has shown it to be slow. `SlowLogTest` expects that case to fail.
- The first second or two of slow writes still bring a probe from each follower, and each of those may put a late slot back.
- On a slow store each follower keeps five checks in flight. That is bounded, but grows with their number.
