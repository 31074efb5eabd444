# One identity for every write

## The problem

Only commits had a key in the log. A create, a drop and the opening of a merge were judged by the state alone: "does
this table exist?", "is this merge open?". Those questions give the wrong answer once the first copy's effect has been undone.
A follower that resent a create after a takeover brought a dropped table back under its old id, and a resent opening reopened a merge that
had been committed. Requests also stood for a *name*, so a plan could carry one table's files under the next one's id.

## Where a key is remembered

| Write | Option | Why, or why not |
| --- | --- | --- |
| opening | a list of ended merges in the state | A job that merges once a second would put 86,400 entries in every root |
| | an object in the store for each key | One more PUT, and cleanup would have to know its age |
| | **a receipt, like a commit's** | Folded, compacted and expired by code that exists |
| create, drop | a receipt | Receipts end with their table, and a late create matters exactly then |
| | receipts that outlive the drop | Someone who drops a table and loads it again with the same keys would be told "done" while nothing is written |
| | **the name's last 256 creates and drops, in the state** | No clock, and at most about 20 KB in a root |

A receipt holds two numbers and a merge's id has three. So the id is now made from the key: 128 bits of hash, and the slot at which
the attempt began, which the receipt keeps. Two attempts in one slot then share an id, and the first plan in the store counts.
The low half is hashed as before, so a merge that format 1 left open still answers to its key.

Receipts had been matched to their run by version, one each. An opening has no version of its own, so a checkpoint of version 100
would have dropped the key of an opening that followed it. `KeysSaved` now names its first key and counts. A test forces that order.

A late commit cannot be recognised by its key on the next table, for the reason in the table above. It has to name its table's id.

## Keeping a request with one table

Passing an id through every method would have touched each route. Instead the handle that `Ledger.table` returns is pinned: to the id that the
request names, or to the first table that it meets. Every look at the newest state goes through that pin, and the reply's header is read from it.
Two checks that routes had made for themselves were deleted.

The Java client must know an id before its first write, which costs one `GET` for each table and client. When that id has gone stale it
follows the name only if no copy can have reached the old table, and never for a commit that rests on a version.

## What I had wrong

- I took `not_found` for a safe answer after a lost reply. It is decided before the key is looked for, and the fast path for small commits then retried
  on the next table. It is now `outcome_unknown`, like `busy`.
- The client did not count a hedge as a copy that may have landed.
- The [independent tests](late-copies.md) found five more members of the kind, among them an abandonment that was not bound to its table.
