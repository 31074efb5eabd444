# PyIceberg took a null list of structs for an empty one

Fixed by refusal. Listed as J14.

**Found by** the independent test of other formats, and for appends by a tester who followed other projects' reports.

**How it showed.** A null `array<struct>`, or map of structs, came back as `[]`. An append stored it so.

**Cause.** PyIceberg 0.11 rebuilds such a list from its offsets alone. No schema, property or task leads it past that code.

**Fix.** `NullLists` has the definition levels of such columns read. A plan is refused if a selected one holds a null list. An append is refused if a file that
PyIceberg wrote holds an empty one, since nothing then tells whether it was null. The snapshot property `ledgerline.no-null-lists=true` says that none was.

**Test.** `NullListsTest` in `test_pyiceberg.py`, in place of an expected failure that asked for the null itself.

**Cost.** One leaf of each such list is read from each file, at PyIceberg's append and at its first plan. An append of lists that are truly empty needs the property,
unless their column is `NOT NULL`. That stays open: PyIceberg has lost the nulls before it writes the file, so the right append and the wrong one are the same bytes.
`test_lists_that_are_truly_empty_are_appended_without_a_property` is expected to fail.
