# A repeat from before the upgrade was refused for a private field `keys`

Fixed. Broke C3.

**Found by** the author, as a lead (`verification/finds/core/71`).

**How it showed.** A commit of format 2 had a field `keys` of its writer's own, and landed. After the upgrade, the same bytes got `bad_request`, with "Nothing was written".

**Cause.** Formats 1 and 2 skipped the field, and kept only a digest of what they had parsed. The repeat was parsed with its keys, and so had another digest, or did not parse.

**Fix.** If the key's receipt is of those formats, the repeat is read as they read it: `keys`, and names that are nearly that, are skipped. No other field has gained a meaning since.

**Test.** `ReleasedTablesTest.aRepeatIsKnownThoughItHasAPrivateFieldNamedKeys`.

**Cost.** None.
