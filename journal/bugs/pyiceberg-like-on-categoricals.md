# PyIceberg's `LIKE` fails on a categorical column

Open, in PyIceberg. Breaks E9.

**Found by** the independent test of other formats.

**How it shows.** A scan with `port LIKE 'H%'` or `NOT LIKE` fails with "Function 'starts_with' has no kernel" if a file has `port` as a categorical, as pandas and Polars write it. No answer is wrong.

**Cause.** pyarrow reads the column as a dictionary, as the footer's `ARROW:schema` says, and has no `starts_with` for one.

**On PyIceberg's own tables.** PyIceberg 0.11.1 with pyarrow 25 fails alike with no Ledgerline involved, whether its `add_files` or its own `append` put the rows there. Plain strings pass.

**Why it stays.** The reader takes the type from the file, which the catalog does not rewrite. It applies the scan's own filter, so neither a residual nor an [empty vector](pyiceberg-misses-hidden-nans.md) avoids the call.
A refusal would only replace one error with another, and would have each `LIKE` read the footers of conforming files.

**Test.** `test_like_finds_the_rows_of_a_categorical_column`, expected to fail.
