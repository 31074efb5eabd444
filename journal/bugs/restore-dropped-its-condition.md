# `restore` ignored `withVersion`

Fixed. Listed as clients/08. Breaks C2.

**Found by** the independent test of the clients.

**How it showed.** A restore that was meant only for version 3 became version 4, and undid another writer's commit.

**Cause.** The client sent `version` for commits alone.

**Fix.** It sends every option. The route takes `version`, and refuses the options that a restore has no use for. A
restore also no longer follows the name to a later table, where its number would mean another version.

**Test.** `DoubtTest.aRestoreKeepsItsConditionAndItsTable`, `OneOutcomeTest.aRefusedRestoreNeverLands`.

**Cost.** None.
