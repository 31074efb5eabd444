"""Prints the ports other than Bergen that Polars finds in the given Delta table, or that it refuses the table."""

import os
import sys

import polars as pl
from deltalake.exceptions import DeltaProtocolError

try:
    print(pl.scan_delta(sys.argv[1]).filter(pl.col("port") != "Bergen").collect()["port"].to_list())
except DeltaProtocolError:
    print("refused")
# Arrow's threads can abort the interpreter while it shuts down.
sys.stdout.flush()
os._exit(0)
