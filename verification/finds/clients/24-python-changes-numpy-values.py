#!/usr/bin/env python3
"""Python's append stores a masked element's hidden value, and cuts a float16 that stands beside a whole number.
--control gives the same rows as plain Python values. A refusal counts as right.
"""

from clientlib import Site, main

JOB = """
import ledgerline, numpy as np, pandas as pd, pyarrow as pa
client, wrong = ledgerline.connect(), []
for name, kind, given, meant in [
    ("masked", pa.list_(pa.int64()), [np.ma.masked_equal([1, -999], -999)], [[1, None]]),
    ("half", pa.float64(), [np.float16(2.5), 7], [2.5, 7]),
]:
    client.create_table(name, pa.schema([("x", kind)]))
    try:
        client.table(name).append(pd.DataFrame({"x": pd.Series(meant if control else given, dtype=object)}))
    except ledgerline.SchemaError:
        continue
    if (stored := client.table(name).scan().to_table()["x"].to_pylist()) != meant:
        wrong.append(f"{meant} is stored as {stored}")
result(wrong)
"""


def test(site: Site) -> list[str]:
    site.start()
    return site.python(JOB)


main(test)
