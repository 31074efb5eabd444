# Joining without a bump

A new coordinator has an empty disk and [no compiled code](cold-start.md#the-compilers), yet got its full share of requests as soon as it answered. One that clients had not been told of got none, ever.

## Warm code

| Way | Verdict |
| --- | --- |
| A rehearsal of the plans that a warm peer has just served | Chosen. It needs no invented conditions, and brings in the tables and blocks that are in use |
| A growing share of real requests ("Warm a new coordinator by a growing share of the traffic") | Built and taken out. It also warms commits, but clients' own requests run the cold code |
| A newer JDK's cache | Not tried. It holds profiles but no compiled code, and the product runs on Java 17 |

With 2M files, a rehearsal made 1,400 to 2,100 plans and always ran to its limit of 20 s, since the compilers never fell quiet. It warms neither commits, merges nor the sequencer's code.
In two joins on shared cores, at most 3 plans in 150 were late in the seconds after the newcomer became ready. Its start and its filling did delay the others, who shared its cores and its MinIO: up to 67 in 156.
With two coordinators on two cores each and one restarted, the next 34 s had 8 late plans of 1,668 with the rehearsal, the slowest 120 ms, and 11 with the growing share, the slowest 186 ms. An earlier build with neither had 13, the slowest 140 ms. That is one run each, and a weak lead.

Both had 5 to 10 commits of 1 to 4 s just after the restart. The new process listened about 1.5 s before it served, so a quiet writer connected and waited. It now holds its port without listening, and connections are refused until it serves.

Coordinators that start together must not wait for each other. The first to be ready would get everyone's requests, with cold code. So only a peer that has run for 20 s keeps a newcomer back.

## Learning the members

A list of addresses is dangerous to follow. They may lie behind a proxy that the operator wants used, mean another machine on the client's network, or lack its TLS. So a client believes a list only if that names
its sender by the very URL that reached it. A client that calls `localhost` while its coordinator advertises `127.0.0.1` therefore learns nothing, which is the safe mistake.
A learned address is asked for its process's id without a token, and every request then names that id. So a copy of the store that later takes the address serves none of them.

Replies carry a digest of the list, so 3,000 quiet writers do not poll.
