# Coordinators stayed unhealthy long after the store was back

Fixed. Listed as stress/01. Breaks F4 and F1.

**Found by** the independent stress test.

**How it showed** With 300 tables, `/health` stayed 503 for up to 54 s after an outage of 20 s, commits were refused, and there
were 300 takeovers.

**Cause** A log counted as silent until it was next read, and an idle table among many is read only every minute or so.

**Fix** Any answer to the question of `StoreContact` makes the process fit again. Logs that met the outage are then asked again at
once, and have 2 s before pings call them stuck.

**Test** `StoreFaultsTest.healthReturnsWithTheStoreThoughNoTableHasBeenAskedAgain`.

**Cost** One small request for each table that met the outage.
