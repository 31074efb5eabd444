# A property that looked like a setting was kept as a note

Fixed.

**Found by** an independent model tester, working as a new user.

**How it showed.** `alter --property retention=P30D` succeeded, and vacuum went on keeping seven days. That is the setting's name in Spark. `upkeeep=auto`, `partitionBy=depot_id` and `delta.appendOnly=true` passed too.

**Cause.** Any name that Ledgerline did not know was a user's note. Only Spark's connector refused unknown names.

| Option | Why not, or why |
| --- | --- |
| Refuse every unknown name outside `user.` | Exact, but it stops the programs that note an `owner` |
| Apply `retention` and Delta's names | Two spellings of each setting, and most of Delta's have no counterpart |
| Refuse names that resemble a setting | Chosen. A wrong refusal costs the prefix `user.`, and its message says so |

**Fix.** `SettingNames` refuses other formats' namespaces, names with a setting's stem, and names within one slip for each six letters of a setting, and tells how to set the real one.
It judges requests and not definitions, so stored tables, backups and their other changes are untouched. An import cannot refuse Delta's settings, so it names those that it does not apply.

**Test.** `TablePropertiesTest`, `CommandsTest.aPropertyThatLooksLikeASettingIsRefused`.
