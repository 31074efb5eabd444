# Listing many tables

A listing read each name's newest record, with a LIST and a GET, four names at a time. On the distant store 2,101 tables took 34 to 58 s, so 20,000 would take five minutes or more. The target is 3 s.

| Option | Requests for 20,000 | Verdict |
| --- | --- | --- |
| More reads at once | 40,000 | Not built. Even 64 at a time take 19 s, and the log's calls wait behind them |
| A flat index of names, written before and after each record | 20 to 40 | Not built. A process of 0.4.0 can still create and drop tables in any store, and would leave the index wrong |
| One listing of the whole catalog, and a cache of the records | about 200, and 20,000 when cold | Not built. Each new process starts cold |
| **One listing of the whole catalog, and a label beside each record** | about 250 | Built: `CatalogScan`, `RecordLabel`, `TableListing` |

The listing shows each name's newest record, whoever wrote it. The label says whether that record names a table, and cannot go stale, since records never change.
A record without a label is read as before, and a coordinator then labels it. Reserved names and tables of format 1 or 2 are always read.

**Method.** The catalog folder of one table with a keyed create and one commit, ten objects, was linked under 20,000 names. One coordinator had four cores, and MinIO and the distant relay five. The host lost 20 to 40% of its time to others.
Both APIs were asked in turn, and the names counted.

| | Seconds |
| --- | --- |
| 24 ranges, pages hedged | 28 to 38, and one not within 40. Full pages are always late by the measure of small listings, so up to 80 were in flight |
| 16 ranges, no hedges | 16 to 19, and one not within 20 |

**The target is missed.** The 200,000 objects are 60 MB of XML. On one drive MinIO took about 60 ms for a page of them when asked alone, which is 12 s of work for each listing.
The coordinator used about 20 s of processor time for each, its start and upkeep included. That was not profiled. Amazon's times for such pages were not measured.

The next steps are fewer objects under each name, by moving its keys and milestones to folders of their own, and reading a page's keys without the SDK's document tree. `bench company` times the listing and checks its names.
