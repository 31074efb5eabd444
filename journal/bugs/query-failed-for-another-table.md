# A query failed for another table's fault

Fixed. Listed as faults/03.

**How it showed** While the store throttled one table, `query` on any other ended with `busy`.

**Cause** It resolved names against the list of all tables, which must read each of them. So did `import`.

**Fix** Both ask for the tables of one name, in any letter case. Describing the exact name first would have left the list in the way of every
`WITH` name, local file and name in another case. Listing an unreadable table anyway could list a dropped one.

**Test** `QueryBesideAFaultTest`, `RoutesTest.tablesAreFoundByTheirNameInAnyLetterCase`.

**Cost** One request for each name in a query. The error for an unknown table still tries the whole list for its hint, and so comes late during such a fault.
