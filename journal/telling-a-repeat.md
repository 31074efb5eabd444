# Telling a repeat from another batch

**Problem.** A batch under a used epoch was [skipped, whatever it held](bugs/other-batch-under-a-used-epoch-was-skipped.md). A sound repeat must still be skipped: also of an older epoch, in another order of rows, from a file that was saved anew, or of a batch that 0.5.0 committed.

| Option | Flaw |
| --- | --- |
| Send the API's `fingerprint` with each append | The table keeps only the last. A writer that begins again at 1 would lose all batches but one. Every append would pay for a hash of its rows, which Python and the command would have to spell alike |
| Hash the input's bytes | Refuses a repeat that was saved anew |
| **Compare rows, only once a batch has been skipped** | Chosen for appends |
| **A fingerprint of the statement and its rows** | Chosen for merges, overwrites, updates and deletes, whose commits do not show their source |

A description gives the epochs of any retained version. So the writer steps back ever further and then closes in on the commit that brought the epoch, in a number of requests that is logarithmic in its age.

- If that commit has a higher epoch, the table never got this batch, and it is refused.
- An append's rows are compared with that commit's files, as multisets, in the table's types.
- A change is compared with the fingerprint in that commit's line of the history, and that of the last epoch even once the commit has expired. If 0.5.0 wrote the commit or serves the history, an earlier epoch shows only its kind.

The writer cannot tell, and skips as before, if that version has expired, its files cannot be read with the writer's rights, columns were renamed, dropped or widened since, or a restore, recovery or import has set epochs since.
So does the command if its input files are gone. Writers that use the API or Iceberg directly are not compared.

A job that computes its rows anew from the table it has just changed now gets `conflict` on a repeat. Nothing is written, and the error names the epoch to go on with. That was preferred to dropping rows without a word.
