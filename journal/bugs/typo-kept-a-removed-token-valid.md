# A typo in the token file kept a removed token valid

Fixed. Listed as design/07. Breaks S4.

**Found by** an independent model review.

**How it showed.** One edit removed a token and put a stray space on another line. The removed token went on committing.

**Cause.** Any mistake kept all old tokens.

**Fix.** Once a faulty file has stood for a second, its sound lines take effect. An old token stays only if a faulty line still has it, so that a typo does not lock its users out.

**Test.** `TokensTest`.

**Cost.** A file that stays empty now revokes every token.
