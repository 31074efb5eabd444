# One place decides a write's outcome

A writer that hears "nothing was written" deletes its files. Parsing, handles, the check of folders, restores and merges each used to refuse on their
own, and each had its own way, or none, of first looking for an earlier copy. Now `WriteOutcome` answers all of them in the sequencer: by the key, then by
whether the key may have been forgotten, then by a lasting refusal, and only then by the table's state. A refusal that a coordinator finds earlier travels there as an `Objection`.
Creates, drops and renames have no slot of their own to decide in, and `NameKey` does the same for them.

## How a repeat is known

| Option | Why, or why not |
| --- | --- |
| The digest of parsed values alone | It depends on the columns. Guessing which ones the first copy was read by needed three patches, and was still wrong |
| A digest of the JSON's tokens | A second parse of every commit |
| The text alone | A repeat in another order or spelling is known today, and so are stored receipts |
| **Either the text or the parsed values** | Two checksums that run at memory's speed, and up to 17 bytes more for each key |

If neither matches, the request is called another only if that is proved: it names other paths, or both were read by the same columns. Otherwise the
answer is `outcome_unknown`, as it is for a key that 0.3.0 stored in a table whose columns have changed.

For a commit, [unlike a restore or an alteration](bugs/refused-restore-landed-later.md), only `conflict`, `version_expired` and `too_large` last. A lasting `bad_request` would refuse a writer that follows its advice, such as to turn vectors on, and sends the commit again. [That was changed later](bugs/unfit-commit-landed-later.md).
