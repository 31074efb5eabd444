# A store like Amazon's

MinIO behind a relay had Amazon's times, but one address, no TLS and no limits. `bench job --profile amazon` adds those, with the faults `silence:store` and `throttle:store`.
Nothing here ran on Amazon itself.

**Method.** One coordinator on four cores, 1M files, 50 commits and 50 small plans a second. One of four addresses is silent from second 30 to 38, and the store allows 200 reads and 50 writes a second from 48 to 68.
"Before" is the same build with the earlier S3 client. Runs alternated. The host lost 20 to 40% of its time to others in all but the first pair, so trust the counts more than the waits.

## A silent address

The SDK connects to a name's first address, and its pool does not know addresses apart.

| Option | Verdict |
| --- | --- |
| Shuffle the addresses in the SDK's resolver, and shorten the connect timeout | Not built. Open connections to the silent address stay in the pool, and each costs a deadline of 1 s or more |
| A client for each address | Not built. Amazon names new addresses in each look-up, and each client has its own TLS context and limit |
| Give up a call after 400 ms without an answer from its address | Not built. A quiet process cannot tell that from a slow listing or a long upload |
| **A route for each address in one pool; the fewest waiting calls first; a probe when one is mute** | Built: `Addresses`, `SpreadingHttpClient` |

| During the silence | Before, three runs | After, four runs |
| --- | --- | --- |
| Slowest plan, s | 3.8; 21.8; 3.9 | 0.07; 0.52; 0.34; 0.17 |
| Slowest commit, s | 2.7; 5.6; 3.1 | 0.23; 0.57; 0.53; 0.35 |
| Refusals | 0; 503; 0 | 0 |

Hedges do much of this, once they go to another address. The probe is for calls that have no hedge. A long transfer is given up only after as long a silence as it had run, so a wrong verdict costs at most that.
A name with one address, or behind a proxy, gains nothing.

## SlowDown

Each call backed off alone, while new ones and their twins took its place. The store's limit on writes was the one that bound here: since proofs are shared, reads stay near 200 a second.

| Design | PUTs refused | Commits: p50; p99, s | Plans: p50; p99, s |
| --- | --- | --- | --- |
| Before, three runs | 3,702; 3,043; 3,588 | 1.2, 1.1, 1.3; 4.5, 4.0, 2.5 | 6.1, 0.3, 1.8; 16.9, 9.1, 13.5 |
| A pace for reads and one for writes, no hedges while limited, and the log's writes exempt | 771 | 0.6; 2.5 | 0.2; 11.1 |
| The log's writes paced too, repeats unpaced | 515 | 0.9; 5.3 | 0.3; 5.7 |
| Repeats at the pace, ahead of the queue and without backing off; slower growth | 206 | 1.1; 2.6 | 1.7; 7.7 |
| **The same, with a request's refusals counted once** | 161 | 1.1; 2.1 | 0.4; 11.3 |

Each design had one run. All are in the history, from the commit "Pace a process's requests by what a throttling bucket accepts" on.

- Exempting the log's writes was the first reading of "writes last". A refused slot then backed off for seconds while later slots, which wait for it, used the allowance.
- One pace for both directions was not built: refused writes would have cut reads that the store was willing to serve.
- MinIO answers `SlowDownRead` for good about an object that it cannot read. Counting each repeat let such objects hold all reads to 20 a second.
- **Plans still wait for seconds**, though the store refused no read in the last three runs. In two of the four, 18 plans got `busy`. Each such wait was in the proof, and began beside the repair of a slot from its copy. That a late slot causes them is a guess from the log.
- The slower growth has a price: two to seven seconds after the throttling, the commits' p99 was still 1 s, against 0.2 to 0.3 before.

## Ballast

A bucket that answers as `AmazonS3` has no quota, so it gets none. MinIO and directories can fill, and keep theirs, as does the profile `distant`.
