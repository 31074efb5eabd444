# Scrapes that piled up during a pause killed the coordinator

Fixed. Listed as limits/03.

**Found by** an independent model tester.

**How it showed.** With 5,000 open tables, 32 requests for `/metrics` at once ended a coordinator of 1 GiB.

**Cause.** Metrics had no lane, so that overload would not hide them. Each request built every data point, and then its text twice over.

**Fix.** Metrics and activity have a lane of their own, with two places, and the text is sent as it is written. A request whose client has gone is dropped in its turn.
Sharing one rendering was rejected: slow readers would each have kept another one alive.

**Test.** `RoutesAtTheirLimitsTest`, and `MetricsTest.scrapesTakeTurns`.

**Cost.** Two scrapers that read slowly delay a third until they are cut off.
