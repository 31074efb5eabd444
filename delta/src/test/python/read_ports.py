"""Prints the ports that Polars reads from the Delta table in the given folder, or that it refuses the table."""

import os
import sys

import polars as pl
from deltalake.exceptions import DeltaProtocolError

try:
    print(pl.read_delta(sys.argv[1])["port"].to_list())
except DeltaProtocolError:
    print("refused")
# Arrow's threads can abort the interpreter while it shuts down.
sys.stdout.flush()
os._exit(0)
