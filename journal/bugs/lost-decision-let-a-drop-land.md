# One lost object let a refused drop take the next table

Fixed. Shown by `verification/finds/core/21`. Breaks C5 and K4.

**Found by** an independent model tester.

**How it showed.** A keyed drop got 404, and the store lost the object that said so. A copy of the drop then took the name's next table.

**Cause.** A lost decision looked like none.

**Fix.** Each decision has a second object, which is stored before the answer and read before any new decision.

**Test.** `OneOutcomeTest.aRefusedDropStaysRefusedWhicheverObjectOfItsDecisionIsLost`.

**Cost.** A read and a write for each decision. The loss of both objects, or of an earlier release's only one, still cannot be seen.
