# A drop and a rename ignored a position that the log lacked

Fixed. Broke the promise to refuse such a request.

**Found by** an independent tester of the core.

**How it showed.** `verification/finds/core/05`: both took effect.

**Cause.** They read the log without the request's position, and the Java client sent none.

**Fix.** Both check it, unless the table is damaged already, and the client states it.

**Test.** `RefusedNameChangesTest.oneWithAPositionThatTheLogLacksIsRefused`.

**Cost.** None.
