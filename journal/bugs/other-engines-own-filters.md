# Other engines' filters miss zeros, and a day of 1582

Open. [PyIceberg's part](pyiceberg-lists-missed-zeros.md) is fixed.

**Found by** the model test, `verification/model`.

**How it showed.** `x IN (-0.0, 7)` missed rows with 0.0 in delta-rs and Delta on Spark, and `NOT IN` kept them in delta-rs and PyIceberg. In Delta on Spark, a list with a time on 1582-10-10 missed its rows.

**Cause.** The engines apply these filters themselves. Arrow's `is_in`, delta-rs on its own table and Spark on its own Parquet files miss the zero too. The day probably moves when Spark pushes the filter through a calendar that lacks it; that was not traced.

**Why it stays.** The files hold the right values, and no Delta log changes how a reader compares them.

**Test.** The model test does not put these filters to those readers.
