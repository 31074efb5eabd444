"""Writes a NaN into the field that the file is named after. pyarrow leaves it out of the footer's bounds."""

import math
import sys
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq

file = Path(sys.argv[1])
kg, boxed = ([1.0, math.nan if file.stem == field else 2.0] for field in ("kg", "box.kg"))
file.parent.mkdir(parents=True, exist_ok=True)
pq.write_table(pa.table({"id": [1, 2], "kg": kg, "box": [{"kg": each} for each in boxed]}), file)
