# Through Spark Connect, a refused frame passed once the table had been read again

Fixed.

**Found by** a model tester.

**How it showed.** An overwrite from collected rows was refused. The client read the table again and repeated the write with the old frame, which removed another's row.

**Cause.** A frame was dated by its expression ids. A client sends its rows with each action, and the server makes the frame only then.

**Fix.** `FrameDates` also dates it by the client's number for its plan: it is older than the first request with a number as high. Both dates count, so a client that numbers otherwise loses no guard.
A digest of the refused rows was weighed, but would go on refusing equal rows that were rightly made anew.

**Test.** `StaleRowsTest.aClientsOldFrameStaysOldWhenItIsSentAgain`.

**Cost.** A frame that the server has never seen passes for new if the read is repeated through a still older frame.
