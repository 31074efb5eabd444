"""reader.py KIND EVENTS COORDINATORS FOLDER SPARK_BUNDLE: tallies the events as one engine reads them.

The kind `follow` copies them into FOLDER with a Spark stream until it is killed, and `stream` finishes that copy.
"""

import sys
from collections import Counter
from typing import Any

import polars as pl
from events import event
from pyspark.sql import SparkSession  # type: ignore[import-not-found, unused-ignore]

import ledgerline


def read_with_polars(coordinators: str) -> list[dict[str, Any]]:
    events = ledgerline.connect(coordinators).table("events").scan().to_dataset()
    rows = pl.scan_pyarrow_dataset(events).collect().to_dicts()
    return [row | {"extras": {entry["key"]: entry["value"] for entry in row["extras"]}} for row in rows]


def read_with_spark(kind: str, coordinators: str, folder: str, bundle: str) -> list[dict[str, Any]]:
    settings = {
        "spark.master": "local[4]",
        "spark.jars": bundle,
        "spark.ui.enabled": "false",
        "spark.driver.host": "127.0.0.1",
        "spark.driver.bindAddress": "127.0.0.1",
        "spark.sql.warehouse.dir": f"{folder}/warehouse",
        "spark.sql.catalog.ledger": "dev.ledgerline.spark.LedgerlineCatalog",
        "spark.sql.catalog.ledger.coordinator": coordinators,
    }
    spark = SparkSession.builder.config(map=settings).getOrCreate()
    if kind == "spark":
        events = spark.table("ledger.events")
    else:
        copy = spark.readStream.table("ledger.events").writeStream.option("checkpointLocation", f"{folder}/checkpoint")
        (copy if kind == "follow" else copy.trigger(availableNow=True)).start(f"{folder}/rows").awaitTermination()
        events = spark.read.parquet(f"{folder}/rows")
    return list(events.toArrow().to_pylist(maps_as_pydicts="strict"))


def main(kind: str, count: str, coordinators: str, folder: str, bundle: str) -> None:
    rows = read_with_polars(coordinators) if kind == "polars" else read_with_spark(kind, coordinators, folder, bundle)
    read = Counter(row["source"] for row in rows)
    as_sent = {(row["source"], row["id"]) for row in rows if row == event(row["source"], row["id"])}
    right = Counter(source for source, number in as_sent if number < int(count))
    print("answer:", *(f"{source},{read[source]},{right[source]}" for source in read))


if __name__ == "__main__":
    main(*sys.argv[1:])
