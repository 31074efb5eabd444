# An added column shared the storage of a renamed one

Fixed. Listed as formats/03. Breaks B3, D4.

**Found by** the independent test of other formats.

**How it showed.** After an import with `status` renamed to `legacy_status`, a new column `status` showed the old
column's values, and what was written to it was lost. A column that Delta had dropped came back in the same way.

**Cause.** A new column's physical name was its name, and only names had to differ.

**Fix.** `StoredNames` gives a column that is added to a mapped table the physical name `col-<uuid>`, derived from the
table's id so that the sequencer stays deterministic. A create or an alter is refused if siblings state one physical
name, or two fields one id. A stored definition that the bug has hit still opens: its later column moves to `name_1`,
where `append` had put its values.

**Test.** `TableDefinitionTest`: the three tests on storage.

**Cost.** A program that writes a mapped table's files itself must take a new column's physical name from the
definition. What a merge lost cannot be brought back.
