# Iceberg's readers give a damaged file's values

Open. Listed as Z9.

**Found by** an independent model reviewer, in the manual.

**How it shows.** With one byte of a page changed, PyIceberg gives another number, although the page has a checksum.

**Cause.** These readers open files themselves, and by default test nothing. No field of a manifest or a plan makes them.

**What was weighed.** The coordinator could test each file before it lists it. That reads the whole table at each load, and still misses damage that comes later. `verify --data` finds it.

**Test.** `test_a_damaged_value_fails_its_read`, expected to fail.
