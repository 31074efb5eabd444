# How the client leaves a bad coordinator

Callers must be served within 3 s of a coordinator's death, freeze or isolation. Yet a full checkpoint, a large commit or a
cold plan may rightly be silent for far longer than that.

## Options

| Option | Why not, or why |
| --- | --- |
| A time limit on each request | Any limit short enough for 3 s abandons long work, and repeats it on a cluster that is already busy |
| Probe `/health` during silence | Tells frozen from busy with no limit on the request. Blind to a coordinator that is healthy but slow, or cut off from its store |
| Hedge: send a copy elsewhere, and keep the first | Covers slowness, and loses nothing when all are slow. Too dear for large uploads and checkpoints |

The client does the last two: it probes for every request, and hedges the small ones. Idempotency keys make a hedged commit
safe. Only this design was built.

## A wrong guess: one level of distrust

At first a coordinator was either trusted or avoided, and losing a hedge made it avoided. The test: three coordinators, 100
commits and 100 plans a second in open loop, and `SIGSTOP` to the sequencer. The machine had a load average of 55 to 67 on
32 cores.

| Client | Longest commit | Longest plan | Last reply slower than 200 ms, after the fault |
| --- | --- | --- | --- |
| One level (`6ba7a6c`), two runs | 2.33 s | 2.09–2.10 s | **3.7–3.8 s** |
| Slow and down kept apart (`66e5810`), three runs | 2.27–2.33 s | 1.06–1.09 s | 2.31–2.35 s |

During a takeover, commits wait at both live coordinators, and when it ends some hedge beats some first attempt at each. So
all three were avoided alike, and the frozen one, with the fewest requests in flight, got the new ones. The 2.3 s that remain
are the coordinators' own takeover.

| Other faults | Longest commit | Longest plan |
| --- | --- | --- |
| `SIGKILL` to the sequencer, three runs | 0.32–0.40 s | 0.01–0.05 s |
| `SIGTERM` to the sequencer | 0.03 s | 0.01 s |
| `SIGSTOP` to another coordinator, two runs | 0.02–1.03 s | 1.03 s |

No request failed in any run, and each table ended at exactly as many versions as commits were sent.

## No probes between requests

A client asked its home for `/health` every 1.25 s, and every 0.3 s while it waited. That was two probes for each commit when calm, and five to eleven in a backlog. It still left a frozen coordinator only after a second.

| Option | Verdict |
| --- | --- |
| Keep the probes, and let a header slow them | No. They are the only requests that grow with clients and not with work |
| An interim reply to each request, as a sign of life | No. Proxies treat those unevenly, and 0.4.0 sends none |
| **Probe once a request has taken half as long again as usual, and hedge if that is unanswered for 0.1 s** | Built |

Its price is that a quiet writer meets a frozen home with its next commit, however much later that is, and loses about 0.3 s. So a quiet client now keeps its home away from a sequencer, where there are three or more.
The others then notice a frozen sequencer for it. A frozen follower still costs each of its writers that one slow commit. One probe remains without a request: that of the next home, every two minutes or so.
A coordinator that sheds says so in `Ledgerline-Overloaded`. It refuses within about a second anyway, so the client sends no hedge, probes only after a second, and pays for repeats from its budget.
None of this was timed alone. Python's client neither probes for life nor hedges.

## Which HTTP library

HttpCore's blocking connection was chosen before measuring, because the client must know whether a request can have
arrived, must abort from another thread, and wants callers to write bodies to a stream. It was measured afterwards against
plain calls on the JDK's `HttpClient`, with a real coordinator and a load average near 60. One run each, unless a range is given.

| | This client | JDK `HttpClient` |
| --- | --- | --- |
| First reply in a new JVM, four runs | 72–128 ms | 264–364 ms |
| Process CPU per 10-file commit, 3,000 writer threads | 293 µs | 596 µs |
| A plan of 367 MB, undecoded: time, and CPU | 0.47 s, 0.11 s | 1.05 s, 0.80 s |

Decoding that plan into `DataFile`s runs at 1.7M files a second on one core.

HttpCore ends a chunked body properly when it closes the stream, also on the way out of an exception. A source of actions
that threw halfway would then have committed the first half. The client closes the socket first, and a test holds it to that.

## Resuming plans

Files come in any order, so an offset cannot resume a plan. Hashes of the paths already returned would be small, but a
collision would drop a file silently. The client keeps the paths themselves in a list, which costs an append for each file, and
makes a set of them only after a break. That is bounded at 100,000 for a plain plan, and by its size for a split.

## The details as built

### Choosing a coordinator

- **One URL is enough.** After two seconds a client also uses the store's other coordinators, unless it was built with `discover(false)`. It learns them only if its URL is the one that
  its coordinator advertises, so it never goes around a proxy. A learned address must have the same scheme, and gets the token only once it has answered as that process.
- **One that is not ready is avoided** while another can serve.
- **A quiet client keeps to one**, its home, and needs one connection. The home is drawn at random, and again every one to three minutes, so
  a crowd spreads evenly and returns to a coordinator that was restarted.
- **A busy client spreads.** Beyond two requests a second, or one at a time, each goes to the coordinator with the fewest of this client's in flight.
- **A busy sequencer is spared** while another can serve. It must sequence more than twice its share of all commits, and at least
  500 a second divided by the number of other coordinators. So one of two is never spared, nor are sequencers that are spread evenly.

### Leaving one

A request has no time limit, since a full checkpoint or a large commit may rightly take minutes.
The client watches the coordinator instead:

| A coordinator that | Is noticed by | The request |
| --- | --- | --- |
| is dead | a refused or broken connection | goes to another at once |
| answers `busy` | the answer | goes to another at once. When all have refused, it waits for `Retry-After` and a random pause of up to 0.8 s |
| is frozen or cut off | a late request, and then 1 s with no answer to `/health` (10 s if there is no other) | is aborted, and goes to another. A small one is hedged after 0.1 s of that |
| has lost its store | `/health` says so | is aborted, if there is another |
| is slow | no answer within three times the usual wait, and at least 50 ms for a read or 1 s for a commit of up to 256 KiB in memory | is sent to another as well, and the first answer counts |

Such a coordinator is then avoided until it answers a probe promptly, so no caller's request is spent on finding out.
A client sends at most one such probe for each request of its own, so idle clients add little to an overload.
While a request waits at a silent coordinator and all others count as down, each of those is also asked for `/health`, once a second at most.

About one request in ten may be sent twice for being slow, so an overloaded cluster gets few copies. A copy does not count against that if it is
answered quickly, if the first coordinator is already avoided, or if the request has waited ten times too long.

A coordinator that has answered `busy` in the last two seconds, and still holds other requests of this client, counts as overloaded. Every copy and
every repeat that goes to it comes out of that one in ten, and the other repeats wait. To give up on a call, interrupt its thread. The client then closes
the connection, and the coordinator drops the request if it is still queued.

Creates, alterations, drops, restores and openings of merges carry a key too, so they are repeated in the same way.
