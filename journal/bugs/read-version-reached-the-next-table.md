# Another thread could redirect a `readVersion` commit to the next table

Fixed. Listed as a lead. Breaks J7.

**Found by** the independent test of the clients.

**How it showed.** One thread read a table, which was then dropped and created again. After a second thread of the same
client had read the new one, the first one's commit landed in it.

**Cause.** The client knew one id for each name, and any reply replaced it.

**Fix.** It also remembers which table last answered each thread. Work that moves between threads still needs `withId`.

**Test.** `DoubtTest.anotherThreadsReadNeverRedirectsACommitThatRestsOnARead`.

**Cost.** After a table is created again, each thread's first write takes two more requests.
