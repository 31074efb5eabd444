# A few thousand similar `app` names made a table `corrupt`

Fixed. Listed as log/06. Breaks B3.

**Found by** the independent test of the log.

**How it showed** With about 2,000 names such as `ingest-worker-2026-12-01-w007`, roots and restore slots could not be decoded,
and the table was `corrupt` after a restart. The Java client could not read its description.

A later tester found the same in the parser of actions: similar keys in `tags` made valid commits `too_large`.

**Cause** Users' names are keys of CBOR and JSON maps. Jackson keeps keys in a shared hash table, in which such names collide, and
takes that for an attack. Keys in a column's `metadata` and a merge's `work` went the same way, and the table of names was shared
by all tables of a process.

**Fix** The CBOR decoder keeps no table of names. Every reader of users' JSON, in coordinators, clients and commands, starts from
`Json.newFactory`, which lets the table grow and start again instead of failing. The stored bytes were sound, so tables that were
hit open again.

**Test** `ReadBackTest.thousandsOfSimilarAppNamesSurviveARestart`, `JsonTest`.

**Cost** Decoding CBOR makes a string for each key. No format change.

**Tried and failed** Turning the table of names off for JSON too: Jackson then reads bytes through a lenient decoder, which would
accept invalid UTF-8.
