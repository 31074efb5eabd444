# A wrapped line made a team's token an unlimited admin

Fixed. Listed as teams/01 and X72.

**Found by** an independent model tester.

**How it showed.** An editor wrapped `admin TOKEN name=finance tables=finance.*` after the token. The coordinator called the file faulty, and yet let that token drop another team's table. A file that was cut off before `tables=` passed for sound.

**Cause.** A faulty file's lines were judged one by one, and half a line can look like a whole one.

**Fix.** A faulty file only takes rights away: each token in force keeps what both its old rights and its line allow, and no token is added.
Two more files now count as faulty. In one, a token holds `name=` or `tables=`: with an unset variable, `admin $TOKEN tables=finance.*` made `tables=finance.*` an unlimited admin token.
In the other, names or limits are in use, and the last line has no line break and does not show that its limit is whole.

**Rejected.** Demanding a last line break of every file. Many editors and secret stores leave it out, and a file of bare tokens has no limit to lose.
So one case cannot be told: the file's first limited line is cut off before its options, and no token in force has a limit.

**Test.** `TokensTest.noWrapOrCutOfALimitedLineAddsARight` tries every position of both faults. The three tests after it have the other cases.

**Cost.** A file with names or limits and no last line break may stop a start, with an error that names the line.
