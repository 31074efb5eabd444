# Tenures

## The problem

Each table had its own marker, end record and failover. A takeover cost five writes and about ten round trips for each table, and 229 tables took 22 s. Every read and commit asked twice whether its term lasted.
A **tenure** is one process's right to all its terms. Terms keep their ordinals, fences, slot names and digests. [One proof](one-proof.md) and [copies of slots](slot-copies.md) came first.

## The design

A tenure is a random number in a fence. It has no object until somebody ends a term, and from then on a series of records. A look is a GET of the next one.

| Question | Chosen | Instead of |
| --- | --- | --- |
| How is one term revoked? | A record lists all revoked terms so far, so a newcomer needs one LIST and one GET. A tenure takes 1,024 terms, which keeps a record in one write | One term in each record: a newcomer would read thousands in turn. An object for each term: a second GET that tables cannot share |
| When does a takeover end all? | If the detector misses the process, or it had this address. Otherwise it revokes, and tables that wait together share the record | Always: one `checkpoint --store` would cost every table a failover |
| A term that has resigned, or was renamed? | No record. Reads find the next fence, for which they look anyway | A record for each of 500 tables at every restart |
| How does a drop of a damaged log end its term? | It revokes what the fences and the copies' names tell of. Each write also looks for a later catalog record beside it | Revoking in every tenure: those would need a first record each, and a listing that grows for ever |
| The paused heir that wakes after a drop? | That same look beside each write | A fourth step of the takeover, which would not have covered the row above |
| The takeover's milestone? | None. A term's first write checks its fence afterwards, when its copy states that | A PUT for each table, also for those that are never written |
| A quiet table of an ended tenure? | It is served if a milestone names its last slot | Waiting a second for a fence, on the first read of each |
| Where is format 5 recorded? | In the log: fences and roots of a tenure are sealed as 5, and all else as 4 | The planned catalog record of format 5. See below |

### The switch is one object

The plan gave each table a catalog record of format 5, because 0.4.0's `recover --replace` of a lost folder would end no tenure. But that record takes a number that a keyed drop or rename may have been promised, so it needs a seal, and a pass over all tables that can die halfway.
With the look for a later record beside each write, that replacement is safe without it. So `upgrade` writes `_format-5`, and a table changes with its next fence. Two at once, or one that dies, leave no state to repair.

A real 0.4.0 was paused, the store switched and written, and 0.4.0 woken. Its commits, reads, drops, rename, `verify`, `checkpoint`, `vacuum` and `recover --replace` were all refused by format, for a switched table and a new one, and no object changed.

### The handover

The heir draws its term, and asks the sequencer to write the fence. Only that call can lead the term, so a request that arrives twice does no harm. A first sketch had the heir remember an offer, and a late copy of that could have begun one term twice.
Commits gain nothing by it: they wait for the slots in flight, the fence, the heir's GET of it and the look for notices. Reads are served until the fence lands, where they used to wait for three round trips. No slot is left out, and no record is written.

## What it gains

Simulated, with every request taking one round trip, for an heir that has followed the tables (`TakeoverCostTest`, with `-Dtables=200`). Format 4 is the same build on an old store, where one request and round trip are the look for `_format-5`.

| Takeover, until reads are served | Format 4: requests; writes; round trips | Format 5 |
| --- | --- | --- |
| One table | 19; 5; 10 | 9; 2; 3 |
| …with slots that the heir had not seen | 22; 5; 11 | 12; 2; 4 |
| 200 tables at once | 3,800; 1,000; 33 | 1,601; 201; 16 |

Writes wait one round trip more, which the requests include. The 200 tables are bound by the process's limit on calls in flight. Three of the round trips that are saved come from making all listings in one round.
Not counted: each follower still proves its store and joins the witnesses for each new term, with two PUTs.

`DistantLoad`, with 50 reads and 50 commits a second on three coordinators, one seed. Times are p50/p99 in ms.

| | GETs a second | Reads | Commits |
| --- | --- | --- | --- |
| Format 4 | 586 | 39/62 | 116/188 |
| Copies without tenures, from [one proof](one-proof.md), with its second spacing | 598 | 39/60 | 82/140 |
| Format 5 | 494 | 37/62 | 78/134 |

## What it costs

- **One false verdict ends all of a process's terms.** It takes its awake tables back after a second, and followers take the others after two.
- **A marker and its end record were two objects, and a record is one.** If the store loses it during a write of the deposed sequencer, that could be acknowledged and left out. So the records are now [kept twice](mirrored-records.md), which the figures above lack.
  The owner also puts back a lost record that it has passed, since it looks only behind it.
- **A full store** could delete a marker, and cannot store a record. A slot that nobody confirms is then served by the rule of 1.2 s alone. Any other failure gives `busy`, since [that rule trusts a clock](bugs/read-rested-on-the-sequencers-clock.md).
- **A command without the right to write** gets `busy` on a table whose tenure ended within 250 ms of its last commit, until a coordinator has opened that table. This widens [a known issue](bugs/read-only-command-amid-a-takeover.md).

## Considered, and left

A read needs the look at the tenure only because a probe may revoke a term and then serve its unconfirmed slot. If it waited for a fence, reads would ask three questions. But a loss that one process finds would then stop the others' reads only at their next audit.

[Witnesses](witnesses.md), which take the store out of a read's path, came later.

## Checks

[The models](../verification/protocol/README.md) catch each of 14 removed steps of tenures, the handover and the short takeover. They were written after the code, and found nothing in it.
Of 17 changes to the code that each undid a step, 16 failed a test at once. The other showed that no test had ever needed a read's look at its term, since the rule of 1.2 s hid it. One does now.
