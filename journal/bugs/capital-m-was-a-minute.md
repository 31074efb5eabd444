# `--retention 1M` set one minute

Fixed. Listed as operator/09. Breaks C17 and O1.

**Found by** the independent test of the operator's tools.

**How it showed.** A retention that was meant as a month let vacuum delete removed files a minute later.

**Cause.** The period was put in lower case before it was read.

**Fix.** A number with a capital `M` is refused, by every option that takes a period.

**Test.** `ConvertersTest.whatMayMeanMonthsIsNoPeriod`.

**Cost.** Scripts that wrote `5M` for minutes must write `5m`.
