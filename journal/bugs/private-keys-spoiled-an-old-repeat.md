# A repeat from before the upgrade was refused for a private field `keys` or `crc32c`

Fixed. Broke C3.

**Found by** the author, as a lead (`verification/finds/core/71`). An independent model tester found that the first fix left that script failing.

**How it showed.** A commit of format 2 had a field `keys` of its writer's own, and landed. After the upgrade, the same bytes got `bad_request`, with "Nothing was written".
Once `crc32c` had a meaning, a commit of format 3 with such a field fared alike. Format 4 knows a repeat by its text.

**Cause.** Earlier formats skipped the field, and kept only a digest of what they had parsed. The repeat was parsed with the field, and so had another digest, or did not parse.

**Fix.** The repeat is read as its first copy was: the field, and names that are nearly it, are skipped.
The first fix went by the receipt, which shows formats 1 and 2 only if it was saved in a run or a root. One from a later slot looks like format 3's.
So the table's features now decide too: a field that landed has left its feature.

**Once the table has real keys or checksums,** such a receipt does not tell how its first copy was read. The repeat still got `bad_request`. It now gets `outcome_unknown` and the version that has the key, as after a change of columns. So does another commit under that key.
Parsing the body in all three ways would give the version itself, but takes three times the memory. It matters only within `keyRetention` of an upgrade from 0.3.

**Tests.** `ReleasedTablesTest.aRepeatIsKnownThoughItHasAPrivateFieldNamedKeys`, the one after it, and `StoredTablesTest.aRepeatOfFormatThreeIsKnownThoughItHasAPrivateFieldNamedCrc32c`.

**Cost.** None.
