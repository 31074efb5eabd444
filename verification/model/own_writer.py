"""A program that writes its own files, and knows the columns only as they were when it began."""

import json
from pathlib import Path
from typing import Any

import pyarrow.parquet as pq
from frames import BOX, to_arrow
from model import ID, PART, Column, Row, Table
from programs import FailedError, Site

PARTITION = "plain"


class OwnWriter:
    def __init__(self, site: Site, table: Table) -> None:
        self.site = site
        self.table = table
        self.version = max(table.versions)
        self.columns = table.newest.columns
        self.physical = _physical_names(site.describe(table.name)["schema"], "")

    def commit(self, row: Row) -> Path:
        """The row must lie in PARTITION."""
        path = f"part={PARTITION}/own-{row[ID.serial]}.parquet"
        file = Path(self.site.describe(self.table.name)["location"], path)
        file.parent.mkdir(parents=True, exist_ok=True)
        pq.write_table(to_arrow([Column(c.serial, self.physical[c.name], c.kind) for c in self.columns], [row]), file)
        nulls: dict[str, Any] = {"box": {}}
        for c in (column for column in self.columns if column != PART):
            (nulls["box"] if c.name.startswith(BOX) else nulls)[c.name.removeprefix(BOX)] = int(row[c.serial] is None)
        stats = {"numRecords": 1, "nullCount": nulls}
        add = {"path": path, "size": file.stat().st_size, "partitionValues": {"part": PARTITION}, "stats": stats}
        print("A writer of version", self.version, "commits", path)
        self.site.call("POST", f"{self.table.name}/commits", json.dumps({"add": add}), schemaVersion=self.version)
        return file

    def is_refused_without_file(self) -> bool:
        add = {"path": f"part={PARTITION}/lost.parquet", "size": 500, "partitionValues": {"part": PARTITION}}
        print("A writer commits a file that is not stored")
        try:
            self.site.call("POST", f"{self.table.name}/commits", json.dumps({"add": add}), schemaVersion=self.version)
        except FailedError as error:
            return "has no file" in str(error)
        return False


def _physical_names(fields: list[dict[str, Any]], prefix: str) -> dict[str, str]:
    names = {}
    for field in fields:
        physical = field.get("metadata", {}).get("delta.columnMapping.physicalName", field["name"])
        names[prefix + field["name"]] = prefix + physical
        if field["name"] == "box":
            names |= _physical_names(field["type"]["fields"], BOX)
    return names
