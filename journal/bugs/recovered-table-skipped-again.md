# A recovered table skipped two more versions after it was served

Fixed. No file was lost.

**Found by** the check on MinIO, when all coordinators were killed during a `recover --replace`.

**How it showed** The table was served at version 292, then at 294, and the command named 294 as its first.

**Cause** Two copies of the last request ran at once. The slower found the table unpublished, and then asked for the name's highest version, which by then was the recovered table's own.

**Fix** It asks for that version first, and reports the log's first version instead of its newest.

**Test** `RecoverTest.twoCopiesOfItsLastRequestAgreeOnTheVersionAndSkipNoMore`.
