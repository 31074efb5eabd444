# PyIceberg read arrays and maps as null if their members had field ids

Fixed. Listed as formats/17. Breaks E9, E11.

**Found by** the independent test of other formats.

**How it showed.** Both were null in a file that was numbered as Iceberg's writers do it.

**Cause.** A member that is not found was taken to fail the query, which holds only for Java.

**Fix.** The catalog keeps the ids in `delta.columnMapping.nested.ids`. A used column with a member of another id is
refused.

**Test.** `test_a_list_whose_element_has_an_id_is_read_by_deltas_ids_or_refused`.

**Cost.** None.
