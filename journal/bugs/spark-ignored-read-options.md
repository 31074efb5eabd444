# Spark ignored read options

Fixed. Listed as daily/01.

**How it showed** A read with `startingVersion` or `snapshot-id` gave the whole newest version, so a ported incremental job doubled its output.

**Cause** Only a write's options were checked.

**Fix** `Options` knows the names for reads, writes and streams, and refuses all others. A list of other formats' names would miss
the next format, and every misspelling. Table properties and `OPTIONS (…)` were refused already. Spark 4.1 parses no options on
`UPDATE` or `DELETE`.

**Test** `OptionsTest`.

**Cost** A job that passes a harmless unknown option must drop it. Other formats' session settings are still ignored, since they may be meant for other tables.
