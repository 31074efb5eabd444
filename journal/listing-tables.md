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

`bench company` times the listing and checks its names.

## Where the time goes

20,000 real tables from `bench company`, with five objects under each name, so about 120 pages of the catalog and 20 of the store's top folders.
The coordinator had three cores, and MinIO and the relay six. Each cell is four listings of a new process, which was also reading its tables for their upkeep. The builds alternated.

| | Seconds | MinIO, core-seconds | Coordinator, core-seconds |
| --- | --- | --- | --- |
| Before | 10.0 to 11.4; 8.6 to 9.8 | 17 to 20 | 9 to 15 |
| Folders in ranges too, and 24 ranges | 9.5 to 11.6; 8.4 to 9.7 | 22 to 24 | 8 to 16 |

**The floor is the server's work.** Asked alone, MinIO takes 100 to 125 ms of a core for a page, and 70 to 95 for a page of folders. About 40 of that go to reading the folder of 20,000 names again.
So a listing costs it 15 core-seconds or more, and 3 s need five cores that do nothing else. More ranges only add part-used pages, so there are 16 again.

The ranges of folders gained nothing here, and stay by arithmetic: 20 pages in turn are 2.8 s on any number of cores, and are now about four. Such a listing was also hedged as a whole, up to three times over. Now only its first page is.

| Option | Verdict |
| --- | --- |
| A streaming parser for a page's objects | Built as a945cd45, and reverted. The SDK takes 16 to 18 ms for a page, and this took 14 to 28. A third of it is the JDK's parsing of dates |
| Keys and milestones in folders of their own | Not built. It would leave three objects of five here, and 0.4.0 must find the keys |
| A flat index for records that are sealed as format 5, which 0.4.0 cannot follow | Not built. It needs 60 pages with the two lists of folders, against 140. Each drop and rename would first announce itself there, and upgraded stores would keep the scan |
