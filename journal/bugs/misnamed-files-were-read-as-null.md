# Files with a column's new name were read as null, or hidden by keys

Partly fixed.

**Found by** a model tester.

**How it showed.** After a rename, a writer stored a file under the new name. Readers refused it only for a top-level column of a table without imported physical names. In a struct, or after such an import, the value was null. For a key column, a worker filled in an empty set of keys, which hid the file from look-ups.

**Cause.** `ChangedColumns` knew only top-level names, and left mapped tables out, since their imported files may hold dropped columns under any name. `FileKeys` did not ask it.

**Fix.** Names are checked at any depth of structs, and by `FileKeys` too. In a mapped table, fields that were renamed here are checked in every file that does not lie under its root or among its spares.

**Still open.** A mapped table without a root is not checked, since nothing tells its earlier files from later ones. Nor are a mapped table's files when Iceberg's readers open them.

**Test.** `test_a_new_name_is_refused_in_a_struct_and_after_an_import_with_physical_names`, and `ChangedColumnsTest.aMisnamedKeyColumnGetsNoEmptySetOfKeys`. `test_a_new_name_is_refused_in_a_table_that_was_created_with_physical_names` is expected to fail.

**Cost.** None for tables without a rename.
