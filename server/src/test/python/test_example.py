"""The example's statistics never hide a row. PythonTest runs this against a coordinator."""

import json
import math
import unittest
from datetime import UTC, date, datetime
from decimal import Decimal
from pathlib import Path

import pyarrow as pa
import shipments


class ExampleTest(unittest.TestCase):
    def test_a_plan_holds_every_file_with_a_match(self) -> None:
        box = {"type": "struct", "fields": [{"name": "w", "type": "long"}]}
        types = {"kg": "double", "none": "double", "far": "float", "day": "date", "price": "decimal(30,2)"}
        schema = [{"name": name, "type": kind} for name, kind in {**types, "at": "timestamp", "box": box}.items()]
        shipments.call("PUT", "", json.dumps({"schema": schema}))
        price = Decimal("12345678901234567890.01")
        rows = {
            "kg": [1.0, math.nan],
            "none": [math.nan, None],
            "far": pa.array([0.1, math.inf], pa.float32()),
            "day": [date(2026, 12, 1), None],
            "price": pa.array([price, price], pa.decimal128(30, 2)),
            "at": [datetime(2026, 12, 1, 8, tzinfo=UTC), None],
            "box": [{"w": 1}, None],
        }
        shipments.commit([shipments.write_file(Path(shipments.create_table()), pa.table(rows))])

        matching = ["kg > 5", "none > 5", "far > 5", "day = '2026-12-01'", f"price = {price}", "box.w IS NULL"]
        for where in [*matching, "at = '2026-12-01 08:00:00'"]:
            self.assertEqual(shipments.plan(where).num_rows, 1, where)
        for where in ["kg < 1", "far < 0.1", "day > '2026-12-01'", f"price > {price}"]:
            self.assertEqual(shipments.plan(where).num_rows, 0, where)


if __name__ == "__main__":
    unittest.main()
