"""contestants.py NAME TABLE SECONDS SHIPMENT...: times one reader, and prints a line of JSON for each read."""

import json
import os
import sys
import time
from collections.abc import Callable
from datetime import date
from typing import Any

DAY = date(2026, 12, 2)
STORE = "s3://bench/store"

type Reads = dict[str, Callable[[int], Any]]


def of_polars(frame: Callable[[], Any]) -> Reads:
    import polars as pl

    def day(shipment: int) -> Any:
        sums = frame().filter(pl.col("event_date") == DAY).group_by("status").agg(pl.col("weight_kg").sum())
        return sums.collect()["weight_kg"].sum()

    return {
        "shipment": lambda shipment: frame().filter(pl.col("shipment_id") == shipment).collect()["event_id"].sum(),
        "day": day,
        "head": lambda shipment: frame().head(5).collect().height,
    }


def of_arrow(shipment: Callable[[int], Any], day: Callable[[list[str]], Any], head: Callable[[], Any]) -> Reads:
    def total(rows: Any, column: str) -> Any:
        return sum(rows[column].to_pylist())

    def day_total(unused: int) -> Any:
        return total(day(["status", "weight_kg"]).group_by("status").aggregate([("weight_kg", "sum")]), "weight_kg_sum")

    return {
        "shipment": lambda number: total(shipment(number), "event_id"),
        "day": day_total,
        "head": lambda unused: head().num_rows,
    }


def package(name: str) -> Reads:
    import ledgerline

    table = ledgerline.connect().table(name)
    return of_arrow(
        lambda shipment: table.scan(f"shipment_id = {shipment}").to_table(),
        lambda columns: table.scan(f"event_date = '{DAY}'", columns=columns).to_table(),
        lambda: next(table.scan().to_batches())[:5],
    )


def package_polars(name: str) -> Reads:
    import ledgerline

    table = ledgerline.connect().table(name)
    return of_polars(lambda: table.scan().to_polars())


def package_duckdb(name: str) -> Reads:
    import duckdb

    import ledgerline

    table = ledgerline.connect().table(name)
    engine = duckdb.connect(config={"autoinstall_known_extensions": False})

    def result(sql: str) -> Any:
        return engine.register("rows", table.scan().to_dataset()).sql(sql).to_arrow_table()

    day = f"SELECT sum(kg) FROM (SELECT sum(weight_kg) kg FROM rows WHERE event_date = '{DAY}' GROUP BY status)"
    return {
        "shipment": lambda number: sum(result(f"FROM rows WHERE shipment_id = {number}")["event_id"].to_pylist()),
        "day": lambda unused: result(day)[0][0].as_py(),
        "head": lambda unused: result("FROM rows LIMIT 5").num_rows,
    }


def delta_table(name: str) -> Any:
    import deltalake

    return deltalake.DeltaTable(f"{STORE}/{name}", storage_options={"AWS_ALLOW_HTTP": "true"})


def polars_on_delta(name: str) -> Reads:
    import polars as pl

    table = delta_table(name)
    return of_polars(lambda: table.update_incremental() or pl.scan_delta(table))


def delta_rs(name: str) -> Reads:
    import pyarrow.compute as pc

    table = delta_table(name)

    def rows() -> Any:
        return table.update_incremental() or table.to_pyarrow_dataset()

    return of_arrow(
        lambda shipment: rows().to_table(filter=pc.field("shipment_id") == shipment),
        lambda columns: rows().to_table(columns, pc.field("event_date") == DAY),
        lambda: rows().head(5),
    )


def pyiceberg(name: str) -> Reads:
    """On the same Ledgerline table, so its plans use the table's keys too."""
    from pyiceberg.catalog import load_catalog

    settings = {"uri": os.environ["LEDGERLINE_COORDINATOR"] + "/iceberg", "s3.endpoint": os.environ["AWS_ENDPOINT_URL"]}
    table = load_catalog("ledger", **settings, **{"s3.region": "us-east-1"}).load_table(f"default.{name}")
    return of_arrow(
        lambda shipment: table.refresh().scan(f"shipment_id = {shipment}").to_arrow(),
        lambda columns: table.refresh().scan(f"event_date = '{DAY}'", tuple(columns)).to_arrow(),
        lambda: table.refresh().scan(limit=5).to_arrow(),
    )


def main(contestant: str, table: str, seconds: str, *shipments: str) -> None:
    for task, read in globals()[contestant](table).items():
        deadline = time.monotonic() + float(seconds) * (3 if task == "shipment" else 1)
        for count, shipment in enumerate(map(int, shipments)):
            if count > 1 and time.monotonic() > deadline:
                break
            wall, cpu = time.perf_counter(), time.process_time()
            answer = read(shipment)
            took = {"wall": time.perf_counter() - wall, "cpu": time.process_time() - cpu}
            print(json.dumps({"task": task, "shipment": shipment, "answer": answer, **took}), flush=True)
    with open("/proc/self/status") as status:
        print(json.dumps({"peak_kib": next(int(line.split()[1]) for line in status if line.startswith("VmHWM"))}))
    sys.stdout.flush()
    os._exit(0)  # Some readers hang at exit after a read that stopped early.


if __name__ == "__main__":
    main(*sys.argv[1:])
