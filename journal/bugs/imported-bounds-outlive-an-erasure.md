# Imported bounds outlive an erasure

Open. After `erase` has exited with 0, plans and new backups still give the values of a row that Delta had deleted.

**Found by** a model tester, on a table imported from Delta with deletion vectors. `GET T/files?stats=true` gave the customer's address and street as `maxValues`, in 3 of 3 runs.

**Cause** The import copies such a file without its deleted rows, but keeps Delta's bounds (`ImportedStats`). The entry has no vector and no matching row, so the erasure passes it over. The same holds for any entry whose bounds or keys are wider than its file.

**Planned fix** Take a copy's bounds from its own footer. For entries that exist already, the [closing inventory](../erasure.md#what-is-still-missed) checks other writers' live files, and restates their statistics and keys.

**Test** `ErasedCopiesTest.boundsThatAreWiderThanTheirFile` is expected to fail.
