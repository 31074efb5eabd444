"""Commits Parquet files to a Ledgerline table, plans a scan as Arrow, and reads the planned files.

Needs pyarrow, and a coordinator whose store is a directory on this machine:

    LEDGERLINE_COORDINATOR=http://127.0.0.1:7420 python shipments.py
"""

import datetime
import decimal
import json
import math
import os
import time
import urllib.error
import urllib.request
import uuid
from pathlib import Path

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

TABLE = os.environ.get("LEDGERLINE_COORDINATOR", "http://127.0.0.1:7420") + "/v1/tables/python_shipments"
ATTEMPTS = 10

# The table's id and position from the last reply. Sent back, they keep a request that is held up from landing twice.
SEEN: dict[str, str] = {}


def call(method: str, route: str, body: str = "", headers: dict[str, str] | None = None) -> bytes:
    """Sends a request, and again while the coordinator is busy or silent. Raises HTTPError with the reason."""
    request = urllib.request.Request(TABLE + route, body.encode() or None, {**SEEN, **(headers or {})}, method=method)
    if token := os.environ.get("LEDGERLINE_TOKEN"):
        request.add_header("Authorization", f"Bearer {token}")
    attempt = 0
    while True:
        attempt += 1
        try:
            with urllib.request.urlopen(request, timeout=60) as reply:
                for name in ("Ledgerline-Table-Id", "Ledgerline-Position"):
                    if value := reply.headers[name]:
                        SEEN[name] = value
                return bytes(reply.read())
        except urllib.error.HTTPError as refusal:
            if refusal.code != 503 or attempt == ATTEMPTS:
                refusal.msg = json.load(refusal)["detail"]
                raise
        except OSError:
            if attempt == ATTEMPTS:
                raise
        time.sleep(1)


def create_table() -> Path:
    """Creates the table unless it exists, and returns the folder for its data files."""
    schema = [{"name": "shipment_id", "type": "long"}, {"name": "port", "type": "string"}]
    try:
        call("PUT", "", json.dumps({"schema": schema}))
    except urllib.error.HTTPError as refusal:
        if refusal.code != 409:
            raise
    return Path(json.loads(call("GET", ""))["location"])


def bounds(column: pa.ChunkedArray) -> tuple[object, object]:
    """Returns the least and the greatest value as JSON. None stands for a bound that is unknown, which is safe."""
    kind = column.type
    ordered = (pa.types.is_integer, pa.types.is_floating, pa.types.is_decimal, pa.types.is_string, pa.types.is_date)
    if not any(test(kind) for test in ordered):
        return None, None
    least, greatest = pc.min(column).as_py(), pc.max(column).as_py()
    # Arrow passes over NaN, which to Ledgerline is the greatest number.
    if pa.types.is_floating(kind) and pc.any(pc.is_nan(column)).as_py():
        greatest = None
    return as_json(least), as_json(greatest)


def as_json(bound: object) -> object:
    if isinstance(bound, float) and not math.isfinite(bound):
        return None
    return str(bound) if isinstance(bound, datetime.date | decimal.Decimal) else bound


def statistics(rows: pa.Table) -> dict[str, object]:
    """Covers the columns that are not nested. A plan never rules a file out by the others."""
    columns = {field.name: rows[field.name] for field in rows.schema if not pa.types.is_nested(field.type)}
    ranges = {name: bounds(column) for name, column in columns.items()}
    return {
        "numRecords": rows.num_rows,
        "minValues": {name: least for name, (least, _) in ranges.items() if least is not None},
        "maxValues": {name: greatest for name, (_, greatest) in ranges.items() if greatest is not None},
        "nullCount": {name: column.null_count for name, column in columns.items()},
    }


def write_file(folder: Path, rows: pa.Table) -> dict[str, object]:
    """Writes rows durably to a new file, and returns the action that adds it."""
    file = folder / f"part-{uuid.uuid4()}.parquet"
    pq.write_table(rows, file)
    for path in (file, folder):
        descriptor = os.open(path, os.O_RDONLY)
        os.fsync(descriptor)
        os.close(descriptor)
    return {"add": {"path": file.name, "size": file.stat().st_size, "stats": statistics(rows)}}


def commit(actions: list[dict[str, object]]) -> int:
    """Commits the actions as one version. The key makes a repeat after a lost reply harmless."""
    lines = "\n".join(json.dumps(action) for action in actions)
    return int(json.loads(call("POST", "/commits", lines, {"Idempotency-Key": str(uuid.uuid4())}))["version"])


def plan(where: str) -> pa.Table:
    """Returns one row for each file that may hold a match."""
    reply = call("POST", "/files", json.dumps({"where": where}), {"Accept": "application/vnd.apache.arrow.stream"})
    return pa.ipc.open_stream(reply).read_all()


def main() -> None:
    folder = create_table()
    batches = [
        pa.table({"shipment_id": range(first, first + 100), "port": [port] * 100})
        for first, port in [(0, "Felixstowe"), (100, "Gdańsk"), (200, "Rotterdam")]
    ]
    print("Committed version", commit([write_file(folder, rows) for rows in batches]))

    paths = plan("shipment_id = 142")["path"].to_pylist()
    print("Planned files:", len(paths))
    for path in paths:
        print(pq.read_table(folder / path, filters=[("shipment_id", "=", 142)]).to_pylist())


if __name__ == "__main__":
    main()
