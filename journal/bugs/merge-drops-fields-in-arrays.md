# A merge dropped the unknown fields of an array's elements

Fixed. Listed in section 5 as the second half of 4. Breaks W19.

**Found by** the author of the row commands, who documented it.

**How it showed.** A file's array had a field that the table lacks. A merge that changed the array wrote it without that field's values.

**Cause.** An array or map is replaced whole, and nothing tells which new element stands for which old one.

**Fix.** Such a merge is refused if any of those fields holds a value. An unchanged array keeps them as before, and merging a null gives them up.

**Test.** `ExtraFieldsTest.aMergeThatWouldLoseThemInsideAnArrayIsRefused`.

**Cost.** That refusal.
