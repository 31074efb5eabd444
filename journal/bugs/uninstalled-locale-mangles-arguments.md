# A locale that is not installed changed the letters of a condition

Fixed. Listed as rows/02. Breaks W10 and W12.

**Found by** the independent test of the row commands.

**How it showed.** With `LANG=en_US.UTF-8` on a machine that lacks it, `delete --where "depot NOT IN ('Zürich', 'Malmö')"` emptied the table.

**Cause.** The launcher went by the locale's name. The JVM fell back to ASCII, and put U+FFFD for each other byte.

**Fix.** The launcher asks which character set is in effect, and uses `C.UTF-8` unless that is UTF-8 without a warning. It also fixes Java's language, so digits and letter case never follow the locale. Every command refuses an argument that holds U+FFFD.

**Test.** `LocaleTest`.

**Cost.** One call of `locale` at each start. Arguments must be UTF-8, also under a Latin-1 locale.
