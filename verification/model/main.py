"""Takes tables through random changes, and compares what each reader gives with a model. See README.md."""

import argparse
import itertools
import os
import sys
import time
from pathlib import Path
from random import Random

import feeds
import readers
from judge import KEY_SETS, Judge
from programs import FailedError, Shell, Site
from statements import Statements
from steps import Steps

import ledgerline


def options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path, help="an empty folder for the store and the logs")
    parser.add_argument("--launcher", default=str(Path(__file__).resolve().parents[2] / "ledgerline"))
    parser.add_argument("--seed", type=int, default=1, help="that of the first table")
    parser.add_argument("--minutes", type=float, default=0, help="begin the next seed's table until these have passed")
    parser.add_argument("--steps", type=int, default=50, help="changes to each table")
    parser.add_argument("--every", type=int, default=4, help="changes between two rounds of reads")
    parser.add_argument("--filters", type=int, default=4, help="filters in each round")
    parser.add_argument("--probes", type=int, default=12, help="filters on a column that has just changed")
    parser.add_argument("--spark", nargs=2, metavar=("JAVA", "@ARGUMENTS"), help="starts Spark's shell")
    parser.add_argument("--trino", nargs=2, metavar=("JAVA", "@ARGUMENTS"), help="starts Trino's shell")
    parser.add_argument("--only", nargs="+", metavar="READER", help="leave the other readers out")
    return parser.parse_args()


def judge_for(site: Site, spark: Shell | None, trino: Shell | None) -> Judge:
    client = ledgerline.connect(site.url)
    judge = Judge(
        site,
        {"query": readers.Query(site), "python": readers.Package(client), "pyiceberg": readers.PyIceberg(site.url)},
        {"changes": feeds.of_command(site), "python-feed": feeds.of_package(client)},
    )
    judge.readers["snapshots"] = readers.PyIcebergBySnapshot(site.url)
    judge.readers["manifests"] = readers.PyIcebergByManifests(site.url)
    if spark:
        judge.readers |= {"spark": readers.Spark(spark), "delta-spark": readers.DeltaOnSpark(spark, site)}
        judge.feeds["spark-feed"] = feeds.of_spark(readers.Spark(spark))
    if trino:
        trino.ask(f"""CREATE CATALOG ledger USING ledgerline WITH ("ledgerline.coordinator" = '{site.url}')""")
        trino.ask(f"""CREATE CATALOG stock USING iceberg WITH (
            "iceberg.catalog.type" = 'rest', "iceberg.rest-catalog.uri" = '{site.url}/iceberg',
            "iceberg.rest-catalog.warehouse" = 'manifests', "fs.local.enabled" = 'true', "local.location" = '/',
            "iceberg.rest-catalog.nested-namespace-enabled" = 'true',
            "iceberg.rest-catalog.http-headers" = 'Ledgerline-Name-Mapping: true')""")
        judge.readers |= {"trino": readers.Trino(trino), "stock-trino": readers.StockTrino(trino)}
    if python := os.environ.get("DELTA_RS_PYTHON"):
        shell = Shell(site, "delta", [python, "-B", str(Path(__file__).with_name("delta_shell.py"))])
        judge.readers |= {"delta-rs": readers.DeltaRs(site, shell), "polars": readers.Polars(site, shell)}
    return judge


def play(steps: Steps, judge: Judge, random: Random, chosen: argparse.Namespace) -> None:
    table, first = steps.table, None
    for step in range(1, chosen.steps + 1):
        before = max(table.versions)
        steps.take()
        if first != min(table.versions):
            first = min(table.versions)
            judge.begin_history(table, random)
        elif max(table.versions) > before + 100:
            judge.look_back(table)
        if steps.touched or (steps.spark and steps.spark.has_cache):
            judge.glance(table, steps.touched, random, chosen.probes)
        if steps.spark:
            steps.spark.uncache()
        if step == 2 or step % chosen.every == 0:
            judge.examine(table, random, chosen.filters)


def main() -> bool:
    chosen = options()
    with Site(chosen.launcher, chosen.folder.resolve()) as site:
        site.start_coordinator()
        site.start_worker()
        spark = chosen.spark and Shell(site, "spark", chosen.spark)
        judge = judge_for(site, spark, chosen.trino and Shell(site, "trino", chosen.trino))
        if chosen.only:
            judge.readers = {name: reader for name, reader in judge.readers.items() if name in chosen.only}
            judge.feeds = {name: feed for name, feed in judge.feeds.items() if name in chosen.only}
        has_failed_step = False
        end = time.monotonic() + 60 * chosen.minutes
        for seed in itertools.count(chosen.seed):
            try:
                play(Steps(site, seed, Statements(spark) if spark else None), judge, Random(f"reads {seed}"), chosen)
            except FailedError as error:
                has_failed_step = True
                print(f"WRONG: a step of seed {seed} failed: {error}")
            if time.monotonic() >= end:
                break
    names = [*judge.readers, *judge.feeds, KEY_SETS]
    print(f"Seeds {chosen.seed} to {seed}:")
    for name in names:
        print(f"{name:12}", *(f"{judge.outcomes[name, kind]:6} {kind}" for kind in ("right", "refused", "wrong")))
    return not has_failed_step and all(
        judge.outcomes[name, "right"] and not judge.outcomes[name, "wrong"] for name in names
    )


if __name__ == "__main__":
    is_right = main()
    # Arrow's threads can abort the interpreter while it shuts down.
    sys.stdout.flush()
    os._exit(0 if is_right else 1)
