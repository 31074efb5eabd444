# What a commit did is stored

Nine readers told a restore, an import or an update by its label, and "the same file" had three definitions. Now the sequencer stores a commit's
kind, which is the route that it came by, and its effect: how many adds revived, marked or restated a file. `Replacements` makes the one comparison.

| Option | Why, or why not |
| --- | --- |
| Reserve the labels `import` and `restore` | Breaks loaders that use them, and a restore can still be given another |
| A flag on each add | Runs are written before the sequencer sees them, and would have to be written again |
| **Counts in the commit's entry** | A few bytes. Readers need only "none" or "all", and `ended` gives the files |

A restore is not compared with what it replaces: each of its steps would pass over all its adds while it holds commits back. So its replaced entries
count as changed, which is safe.

The sequencer now reads each entry that a commit replaces, so the tests that it reads no run (`EarlyLookupTest`, `MergeLookUpsTest`) add a new path
where they replaced one. Counting revived paths costs every commit a look-up in the removal records, beside the one in the live files. If those are damaged the commit
lands without an effect, so that the damage stops no append. Commits of formats 1 to 3 have none either, and their kind comes from what was stored: a merge's id,
a definition, and failing those the label.
