# Filters that DuckDB and Polars hand to a dataset

**Problem.** Both turn a filter into an expression of pyarrow, and test no row again. The expression does not always mean what the query did. Read in DuckDB's source (1.4.4 to 2.0.1), and seen with DuckDB 1.5.1 and Polars 1.44:

| Query | Arrives as | Arrow's answer |
| --- | --- | --- |
| `x > 1` | the same | misses NaN, which is the greatest number to both |
| `x IN (0, 'nan')`, a join | `is_in` | goes by bits, and misses the other zero and NaN |
| DuckDB: `x <= 'nan'` | `true` | keeps nulls |
| DuckDB before 1.5.3: `ORDER BY x NULLS FIRST LIMIT n` | `is_null(x)`, the first half of a hint | keeps only nulls |
| Polars: `~x.is_in([1])`, with or without `nulls_equal` | the same | keeps nulls |
| Polars: `~x.is_in([])` | `true` | keeps nulls |

A caller of pyarrow sends the same expressions, and means Arrow's answer.

## Options

| Option | Result |
| --- | --- |
| A setting in the manual | What 0.5.0 had. It missed the hint, and nobody is told when it is needed |
| A source that takes no filter | DuckDB 1.5 pushes filters into every Arrow stream but a bare capsule, which can be read once. Every query would also read the whole scan |
| Refuse when a tested column holds NaN or -0.0 | Tried by a reviewer: it refused four right queries of ten, left `x <= 'nan'` wrong, and does nothing for the hint |
| **Tell the caller, and apply its rules** | Chosen |

An earlier entry said that the dataset cannot tell its callers apart. It can. Every release of DuckDB looks `scanner` up in the dataset's class, and a user in the dataset. Polars calls `to_batches` from a module of its own.
DuckDB 2 spells its rules out, so its filters are applied as they come. That was read, and not run.

DuckDB 1 keeps every test for null of a query to itself, and hands one over only as a hint. So a bare `is_null` is dropped.

Where information is lost on the way, the filter has two readings. Rows are given if both agree, and the query is refused otherwise. So is an expression of a form that was never seen.

**Wrong guess.** Polars' `is_in` was first given its default meaning. The random test showed that `nulls_equal=True` arrives as the same expression.

**Too strict at first.** A model tester found that `(kg > 2) != heavy` and `(kg > 2).is_null()` were refused, which 0.5.0 got right. Tests may now be compared, and be tested for null if they have one reading.
`lit(True)` cannot be told from a negated empty `is_in`, so it stays refused where that matters.

**Out of reach.** A plain Arrow table or reader, such as `to_table()`, goes through pyarrow's own scanner. DuckDB on a frame of `to_polars()` goes through Polars. Both have DuckDB's faults, as any such data has.

**Test.** `test_filters.py` draws queries, and compares each with the library's own copy of the rows. `SEED` and `ROUNDS` lengthen it.
