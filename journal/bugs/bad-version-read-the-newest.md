# A bad `version` or `timestamp` in a JSON body read the newest version

Fixed. Listed as reads/04 and leads-rows/09. Breaks R1.

**Found by** the independent test of reads.

**How it showed.** `"version":""` and a `timestamp` in milliseconds both gave the newest version.

**Cause.** Jackson takes an empty string for an absent value, and a number for seconds.

**Fix.** Requests read their optional numbers and times as a query string does.

**Test.** `RequestValuesTest`.

**Cost.** A `timestamp` in seconds is refused too.
