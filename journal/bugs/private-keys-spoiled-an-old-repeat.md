# A repeat from before the upgrade was refused for a private field `keys` or `crc32c`

Partly open. Breaks C3.

**Found by** the author, as a lead (`verification/finds/core/71`). An independent model tester found that the first fix left that script failing.

**How it showed.** A commit of format 2 had a field `keys` of its writer's own, and landed. After the upgrade, the same bytes got `bad_request`, with "Nothing was written".
Once `crc32c` had a meaning, a commit of format 3 with such a field fared alike. Format 4 knows a repeat by its text.

**Cause.** Earlier formats skipped the field, and kept only a digest of what they had parsed. The repeat was parsed with the field, and so had another digest, or did not parse.

**Fix.** The repeat is read as its first copy was: the field, and names that are nearly it, are skipped.
The first fix went by the receipt, which shows formats 1 and 2 only if it was saved in a run or a root. One from a later slot looks like format 3's.
So the table's features now decide too: a field that landed has left its feature.

**What stays.** For such a receipt, the repeat is still refused if the table has since had real keys or checksums. The refusal names the version that has the key, and nothing lands twice. It can happen only within `keyRetention` of the upgrade. `ReleasedTablesTest.soItIsOnceTheTableHasRealKeys` shows it, as an expected failure.

**Tests.** `ReleasedTablesTest.aRepeatIsKnownThoughItHasAPrivateFieldNamedKeys` and `StoredTablesTest.aRepeatOfFormatThreeIsKnownThoughItHasAPrivateFieldNamedCrc32c`.

**Cost.** None.
