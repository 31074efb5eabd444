"""Converts between the model's flat rows and nested ones."""

from collections.abc import Iterable, Sequence
from typing import Any

import pyarrow as pa
from model import Column, Row
from values import TYPES, literal

BOX = "box."


def to_arrow(columns: Sequence[Column], rows: Sequence[Row]) -> Any:
    arrays = {c.name: pa.array([row.get(c.serial) for row in rows], TYPES[c.kind][0]) for c in columns}
    fields = {name.removeprefix(BOX): arrays.pop(name) for name in list(arrays) if name.startswith(BOX)}
    return pa.table(arrays | {"box": pa.StructArray.from_arrays(list(fields.values()), list(fields))})


def to_spark(columns: Sequence[Column], rows: Sequence[Row]) -> str:
    """A subquery."""

    def select(row: Row) -> str:
        cells = {c.name: f"CAST({literal(c.kind, row[c.serial], 'spark')} AS {c.kind})" for c in columns}
        fields = [f"{cells.pop(name)} AS {name.removeprefix(BOX)}" for name in list(cells) if name.startswith(BOX)]
        cells["box"] = f"struct({', '.join(fields)})"
        return "SELECT " + ", ".join(f"{cell} AS {name}" for name, cell in cells.items())

    return f"({' UNION ALL '.join(map(select, rows))})"


def flat(names: Sequence[str], records: Iterable[dict[str, Any]]) -> list[list[Any]]:
    return [
        [record["box"][name.removeprefix(BOX)] if name.startswith(BOX) else record[name] for name in names]
        for record in records
    ]
