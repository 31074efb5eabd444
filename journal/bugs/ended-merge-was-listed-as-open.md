# A merge that ended while the list was sent was shown as open

Fixed.

**Found by** a review, by reading.

**How it showed.** In a test, an abandoned merge was listed as open. Once cleanup had passed, the list ended in a false `corrupt`.

**Cause.** The list took the open merges first, and read each only when the client got to it.

**Fix.** Each is checked against the log before and after it is read, and left out if it has ended.

**Test.** `OneOutcomeTest.aMergeThatEndsWhileTheListIsSentIsLeftOut`.

**Cost.** A look at the log's end for each open merge, of which there are at most 64.
