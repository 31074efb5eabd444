# Starting with every disk empty

The targets are a first plan 3 s after launch, and the usual waits after 30 s. The runs are `bench job --profile distant --files 60M --columns 12 --warm-up 0s --merges 0` on 20 cores of a quiet machine,
whose other twelve ran another benchmark. Every answer was right.

## The fill

Each of three coordinators needs about 4.5 GB before no plan reads the store. At 85 MB a second for each connection, the floor is set by MinIO and the cores, and is under 10 s.

| Cause | Change |
| --- | --- |
| Paths were fetched one run at a time, and each round ended with its slowest object | Four runs at once, in rounds of up to 96 |
| A request of 1 MiB mostly waits for its first byte | Up to 4 MiB, but at most a hundredth of a second's budget, which keeps them short on a narrow store |
| The budget of bytes grew by a quarter a second from 64 MiB | It grows four times as fast, unless the log has been slow in the last 4 s |
| Each GET cost twice what it must | [Direct calls](direct-calls.md) |

| Small plans' p99 in each 5 s of the load, ms | 0 | 5 | 10 | 15 | 20 | 25 | 30 | 35 | 40 | 45 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Before | 1,988 | 491 | 255 | 205 | 189 | 156 | 113 | **67** | 68 | 63 |
| | 2,044 | 245 | 285 | 149 | 181 | 163 | 123 | 96 | **55** | 56 |
| | 2,763 | 378 | 249 | 158 | 150 | 144 | 122 | 105 | 74 | **56** |
| After | 153 | **64** | 62 | 57 | 54 | 57 | 59 | 54 | 54 | 53 |
| | 1,611 | 234 | 112 | **66** | 59 | 60 | 60 | 57 | 59 | 52 |
| | 4,944 | 616 | 141 | 136 | 164 | 75 | **64** | 61 | 61 | 61 |

The builds alternated, and the changes were timed together. The load begins some seconds after the launch, and these runs did not record how many; the report now does.
**The first run after the change does not count**: its disks held 7.8 GB when the load began, probably because the build was still making its archive of classes. So the gain is from 35 to 45 s of load to 15 and 30, and the target is met in one of two runs at best.

In the slowest, the fill stood nearly still for 10 s. The guess is that cold code made the log's calls slow, which halved the budget, and in that build quick growth ended for good at the first halving.
Letting it return after 2 s (`65341269`) raised the p90 of the log's reads on the simulated narrow store to 35 ms, over the 30 that its test allows. After 4 s the test holds. That last form was not timed at full size.

One run of each build also killed a follower at second 60 and restarted it with an empty disk. No 5 s after that had a p99 over 65 ms for plans. For commits the worst was 171 before and 162 after.

## The first plan

A log of the store's requests and a profile by the clock showed, on a busy machine with 3M files:

| Seconds | |
| --- | --- |
| 1.5 | The JVM, Jetty and the S3 client, one after another. The client is now set up beside Jetty |
| 0.8 | The check of the store, during which the table is loaded |
| 0.7 | The first read's wait for the log's end and the takeover |
| 0.7 | The first read checked runs for damage, for half a second and more. On an object store it now checks only the smallest 16 MiB |
| 0.5 | The plan: index heads, branches and leaves in turn, and cold code |

`bench start-up` also counted a description and a history that it asked for first, which made 5.3 to 5.5 s at 60M files for both builds. It now asks for the plan alone.
With 10M files and three coordinators on a quiet machine, it then gave 3.3 and 3.5 s for `e4268799`, and 4.3 s for `e6997c08`. Each is the median of three starts; a second run of the older build ran out of its time.
The target is missed. What is left is mostly the JVM's start and the check of the store, which end after 1.9 to 2.1 s.
