"""Times reads from Python beside delta-rs, Polars and PyIceberg, on small and packed files, and checks each answer.

Run it with a Python that has this checkout's package, Polars and DuckDB. All read the same files on one MinIO.
"""

import argparse
import contextlib
import json
import os
import random
import secrets
import socket
import statistics
import subprocess
import sys
import time
import urllib.request
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from datetime import date, timedelta
from pathlib import Path
from typing import Any

import pyarrow as pa
import pyarrow.compute as pc
from contestants import DAY, STORE

import ledgerline

HERE = Path(__file__).resolve().parent
DAYS = [date(2026, 12, 1) + timedelta(days) for days in range(5)]
STATUSES = pa.array(["booked", "picked_up", "in_transit", "customs", "out_for_delivery", "delivered"])
EVENTS_OF_A_SHIPMENT = 30
SCATTER = 7919


def batches(table: str, options: argparse.Namespace) -> tuple[list[tuple[int, date, int]], int]:
    """Each append's seed, day and rows, and the number of shipments."""
    count, rows = (options.small_files, 100) if table == "small" else (60, options.packed_rows // 60)
    return [(n, DAYS[n * len(DAYS) // count], rows) for n in range(count)], count * rows // EVENTS_OF_A_SHIPMENT


def events(seed: int, day: date, count: int, shipments: int, *, all_columns: bool = True) -> pa.Table:
    def below(limit: int, column: int) -> pa.Array:
        return pc.floor(pc.multiply(pc.random(count, initializer=seed * 100 + column), limit)).cast(pa.int64())

    ids = pc.multiply(below(shipments, 0), SCATTER)
    micros = pc.add(below(86_400 * 10**6, 1), (day - date(1970, 1, 1)).days * 86_400 * 10**6)
    columns = {
        "event_date": pa.repeat(day, count),
        "event_time": micros.cast(pa.timestamp("us", "UTC")),
        "event_id": pa.arange(seed * count, (seed + 1) * count),
        "shipment_id": ids,
        "status": STATUSES.take(below(6, 2)),
        "weight_kg": pc.divide(below(4000, 3), 4.0),
    }
    for n in range(4, 38 if all_columns else 4):
        columns[f"m{n}"] = below(5000 if n < 7 else 50, n) if n % 3 else STATUSES.take(below(6, n))
    return pa.table(columns)


def free_address() -> str:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return f"127.0.0.1:{listener.getsockname()[1]}"


@contextlib.contextmanager
def serving(ready: str, log: Path, *command: str) -> Iterator[None]:
    with log.open("a") as output, subprocess.Popen(command, stdout=output, stderr=output) as process:
        try:
            while True:
                with contextlib.suppress(OSError), urllib.request.urlopen(ready):
                    break
                if process.poll() is not None:
                    sys.exit(f"{command[0]} did not start. See {log}.")
                time.sleep(0.1)
            yield
        finally:
            process.terminate()


@contextlib.contextmanager
def cluster(options: argparse.Namespace, profile: str | None) -> Iterator[None]:
    """MinIO, the relay and a coordinator, which the environment then names."""
    folder, secret = options.folder, secrets.token_hex(16)
    minio, relay, coordinator = free_address(), free_address(), free_address()
    for name in [name for name in os.environ if name.startswith(("AWS_", "MINIO_", "LEDGERLINE_"))]:
        del os.environ[name]
    os.environ.update(MINIO_ROOT_USER="bench", MINIO_ROOT_PASSWORD=secret, no_proxy="127.0.0.1")
    os.environ.update(MINIO_BROWSER="off", MINIO_UPDATE="off", MINIO_CALLHOME_ENABLE="off")
    os.environ.update(AWS_ACCESS_KEY_ID="bench", AWS_SECRET_ACCESS_KEY=secret, AWS_EC2_METADATA_DISABLED="true")
    os.environ.update(AWS_ENDPOINT_URL=f"http://{relay}", AWS_REGION="us-east-1", AWS_ALLOW_HTTP="true")
    os.environ.update(LEDGERLINE_COORDINATOR=f"http://{coordinator}")
    (folder / "minio/bench").mkdir(parents=True, exist_ok=True)
    log, launcher = folder / "log", options.launcher
    server = ["minio", "server", "--quiet", f"--address={minio}", f"--certs-dir={folder}/certs", f"{folder}/minio"]
    delays = [
        launcher,
        "bench",
        "relay",
        f"--listen={relay}",
        f"--to={minio}",
        *([f"--profile={profile}"] * bool(profile)),
    ]
    member = [launcher, "coordinator", f"--store={STORE}", f"--local-dir={folder}/local", f"--listen={coordinator}"]
    with (
        serving(f"http://{minio}/minio/health/cluster", log, *server),
        serving(f"http://{relay}/_relay", log, *delays),
        serving(f"http://{coordinator}/ready", log, *member),
    ):
        yield


def write_table(name: str, options: argparse.Namespace) -> None:
    def command(*arguments: str) -> None:
        subprocess.run([options.launcher, *arguments], check=True, stdout=sys.stderr)

    appends, shipments = batches(name, options)
    schema = events(0, DAY, 1, 1).schema
    table = ledgerline.connect().create_table(name, schema, ["event_date"], key_columns=["shipment_id"])
    with ThreadPoolExecutor(8) as threads:
        list(threads.map(lambda each: table.append(events(*each, shipments)), appends))
    if name != "small":
        command("alter", name, "--cluster-by", "shipment_id")
        command("optimize", name)
    command("export", name, "--store", STORE, "--to-delta", f"{STORE}/{name}")


def answers(table: str, options: argparse.Namespace) -> dict[int, dict[str, Any]]:
    """What each task must give, for the shipments that are asked for."""
    appends, shipments = batches(table, options)
    rows = pa.concat_tables(events(*each, shipments, all_columns=False) for each in appends)
    day = pc.sum(rows.filter(pc.field("event_date") == DAY)["weight_kg"]).as_py()
    sums = rows.group_by("shipment_id").aggregate([("event_id", "sum")]).sort_by("shipment_id")
    chosen = sums.take(random.Random(1).choices(range(len(sums)), k=options.reads)).to_pylist()
    return {row["shipment_id"]: {"shipment": row["event_id_sum"], "day": day, "head": 5} for row in chosen}


def report(table: str, name: str, python: str, expected: dict[int, dict[str, Any]], seconds: float) -> None:
    command = [python, str(HERE / "contestants.py"), name, table, str(seconds), *map(str, expected)]
    *reads, memory = map(json.loads, subprocess.check_output(command).splitlines())
    for task in ("shipment", "day", "head"):
        first, *warm = of_task = [read for read in reads if read["task"] == task]
        if wrong := [read for read in of_task if read["answer"] != expected[read["shipment"]][task]]:
            sys.exit(f"{name} gave a wrong answer on '{table}': {wrong[0]}")
        walls = sorted(read["wall"] for read in warm)
        times = [first["wall"], statistics.median(walls), walls[len(walls) * 99 // 100]]
        millis = [round(1000 * each) for each in [*times, statistics.median(read["cpu"] for read in warm)]]
        print("", table, task, name, len(warm), *millis, memory["peak_kib"] >> 10, "", sep=" | ", flush=True)


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path, help="where the tables are written, or were by an earlier run")
    parser.add_argument("--launcher", default=str(HERE.parents[4] / "ledgerline"))
    parser.add_argument("--delta-python", help="a Python with deltalake and Polars")
    parser.add_argument("--iceberg-python", help="a Python with PyIceberg")
    parser.add_argument("--profile", help="the relay's, such as distant (default: no delay)")
    parser.add_argument("--small-files", type=int, default=2000)
    parser.add_argument("--packed-rows", type=int, default=6_000_000)
    parser.add_argument("--reads", type=int, default=200, help="the most for each task")
    parser.add_argument("--seconds", type=float, default=5, help="for repeats of a task, and thrice that for look-ups")
    parser.add_argument("--tables", nargs="+", default=["small", "packed"])
    parser.add_argument("--only", nargs="+", help="some of the readers")
    return parser.parse_args()


def main(options: argparse.Namespace) -> None:
    for table in options.tables:
        if not (written := options.folder / f"{table}.written").exists():
            with cluster(options, None):
                write_table(table, options)
            written.touch()
    pythons = dict.fromkeys(["package", "package_polars", "package_duckdb"], sys.executable)
    pythons |= dict.fromkeys(["polars_on_delta", "delta_rs"], options.delta_python)
    pythons["pyiceberg"] = options.iceberg_python
    print("| Table | Task | Reader | Warm reads | First, ms | Median | p99 | Processor | Peak MiB of all tasks |")
    with cluster(options, options.profile):
        for table in options.tables:
            expected = answers(table, options)
            for name, python in pythons.items():
                if python and name in (options.only or pythons):
                    report(table, name, python, expected, options.seconds)


if __name__ == "__main__":
    main(parse_options())
