# Statistics that contradict each other

A commit with the minimum 9 and the maximum 1 was accepted, and its file was absent from the plan for `x = 5`. So was a
file with the minimum NaN, and one with bounds although its counts said that every row was null. Plans must still give
the committed values, and tables that are already stored must give right answers too.

The difficulty is that a zone's bounds cannot show the fault. They hold the lowest minimum and the highest maximum, and
a block whose only odd file is [9, 1] looks like any other. A part is ruled out before any of its rows is read.

| option | why not, or why |
| --- | --- |
| refuse the commit | does nothing for stored tables, and stops a writer over one statistic |
| test each row in the sieves | too late, since zones and indexes rule rows out first; and it slows the hottest loops |
| move the clashing values to other streams while parsing | readers need no change, but stored runs need a second mechanism, and the digest of a commit would have to hide the move |
| **a second probe beside each term, which gives back the contradicted rows** | one mechanism for new and old runs. Zones, sieves and indexes are untouched, so indexes on a local disk stay valid |

The probe must not read whole columns, so a run's writer marks suspect rows in one derived stream. Merges carry it like
any stream, and its zone bounds say which parts and blocks to search. A run without suspects has no such stream, and
costs a plan one look at its footer. A run of format 1 is searched in every block, once for each column, and the result
is cached. That is the price of old tables until a compaction rewrites them.

A run does not know its columns' types, and a timestamp maximum that was cut to milliseconds may lie below an uncut
minimum. So the mark only says "suspect", and the probe decides with the type.

Marking took 6% of the profile samples of `synth` (2M files, 40 columns, a busy shared machine), which writes runs
without parsing anything, and the stored size stayed at 786 MB.

## Choices of meaning

- **Only what clashes is ignored.** Ignoring all of a file's statistics would have been simpler, but a plan is promised
  to hold no file that a sound statistic rules out.
- **A minimum of NaN is ignored even if the maximum is NaN too.** That pair is right for a file of nothing but NaN, and
  it is also what NumPy's `min` and `max` give for a file with one NaN. Keeping the first costs a read; dropping the second
  loses rows.
- **`numRecords` is shared by the columns.** If one column shows it to be wrong, it cannot prove that another is all null.
  An earlier test asserted that an all-null count overrules bounds. Nothing says which of the two is wrong, so it was replaced.

## A wrong guess

The writer's marks and the verifier's first disagreed in one of 127 random merges. The test gives one column streams of
several kinds, and the search paired the first minimum with the first maximum. It now pairs them by kind.
