#!/usr/bin/env python3
"""B1, L1: a few plans on a partition column with long values end a coordinator with OutOfMemoryError."""

import os
import random
import sys
import uuid
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from corerig import CONTROL, SCHEMA, Cluster, add, main

VALUE_BYTES = 10 if CONTROL else int(os.environ.get("VALUE_BYTES", 1000))
PLANS, MEMORY = int(os.environ.get("PLANS", 16)), os.environ.get("MEMORY", "256MiB")


def test(c: Cluster) -> str | None:
    if "--directory" not in sys.argv:
        c.use_s3()
    a = c.start("a", "--memory", MEMORY)
    a.call("PUT", "t", {"schema": [*SCHEMA, {"name": "p", "type": "string"}], "partitionBy": ["p"]}).must()
    values = [f"{n:02}".ljust(VALUE_BYTES, "y") for n in range(100)]
    for k in range(4):
        files = [add(f"{uuid.uuid4()}.parquet", partitionValues={"p": random.choice(values)}) for _ in range(10_000)]
        a.call("POST", "t/commits", files, f"k{k}").must()
    with ThreadPoolExecutor(PLANS) as pool:
        codes = pool.map(lambda n: a.call("GET", "t/files", where=f"p = '{values[n % 100]}'").code, range(2 * PLANS))
        print(Counter(codes))
    last = a.call("GET", "t/files", where=f"p = '{values[0]}'")
    if "OutOfMemoryError" in c.log("a"):
        return f"{PLANS} plans at once, on 40,000 files, ended a coordinator of {MEMORY} with OutOfMemoryError"
    last.must()
    return None


main(test)
