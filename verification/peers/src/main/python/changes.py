"""Times deletes of one row and upserts of ten, from Python and by the command, beside delta-rs. Checks each table.

Run it with this checkout's package on PYTHONPATH. Each writer gets a new table of ten files on one MinIO, in turn.
"""

import argparse
import json
import statistics
import subprocess
import sys
import time
import uuid
from collections.abc import Callable
from pathlib import Path
from typing import Any, NamedTuple

import pyarrow as pa
import pyarrow.parquet as pq
from contestants import DAY, STORE
from reads import HERE, cluster, events

import ledgerline

FILES, ROWS_PER_FILE = 10, 100


class Writer(NamedTuple):
    append: Callable[[pa.Table], Any]
    delete: Callable[[str], Any]
    upsert: Callable[[pa.Table], Any]
    read: Callable[[], pa.Table]


def package(name: str) -> Writer:
    table = ledgerline.connect().create_table(name, events(0, DAY, 1, 1), "event_date")
    return Writer(
        table.append, table.delete, lambda rows: table.merge(rows, "event_id"), lambda: table.scan().to_table()
    )


def command(name: str, launcher: str, folder: Path) -> Writer:
    def run(verb: str, *arguments: str) -> None:
        subprocess.run([launcher, verb, name, *arguments], check=True, stdout=subprocess.DEVNULL)

    def upsert(rows: pa.Table) -> None:
        pq.write_table(rows, folder / "source.parquet")
        run("merge", f"--source={folder}/source.parquet", "--on=event_id")

    return package(name)._replace(delete=lambda where: run("delete", f"--where={where}"), upsert=upsert)


def delta_rs(name: str) -> Writer:
    import deltalake

    url = f"{STORE}-delta/{name}"
    table = deltalake.DeltaTable.create(url, events(0, DAY, 1, 1).schema, partition_by=["event_date"])

    def upsert(rows: pa.Table) -> None:
        merge = table.merge(rows, "s.event_id = t.event_id", source_alias="s", target_alias="t")
        merge.when_matched_update_all().when_not_matched_insert_all().execute()

    def read() -> pa.Table:
        return pa.table(deltalake.QueryBuilder().register("t", table).execute("SELECT * FROM t").read_all())

    return Writer(lambda rows: deltalake.write_deltalake(table, rows, mode="append"), table.delete, upsert, read)


def play(writer: Writer, changes: int) -> dict[str, list[float]]:
    model: dict[int, float] = {}
    seconds: dict[str, list[float]] = {"delete": [], "upsert": []}

    def note(rows: pa.Table) -> pa.Table:
        model.update(zip(rows["event_id"].to_pylist(), rows["weight_kg"].to_pylist(), strict=True))
        return rows

    def timed(task: str, change: Callable[[Any], Any], argument: object) -> None:
        started = time.perf_counter()
        change(argument)
        seconds[task].append(time.perf_counter() - started)

    for number in range(FILES):
        writer.append(note(events(number, DAY, ROWS_PER_FILE, 1000)))
    for number in range(changes):
        first = number % FILES * ROWS_PER_FILE + number // FILES * 10
        timed("delete", writer.delete, f"event_id = {first}")
        del model[first]
        keys = [*range(first + 1, first + 6), *range(10**6 + 5 * number, 10**6 + 5 * number + 5)]
        timed("upsert", writer.upsert, note(events(FILES + number, DAY, 10, 1000).set_column(2, "event_id", [keys])))
    rows = writer.read()
    if sorted(zip(rows["event_id"].to_pylist(), rows["weight_kg"].to_pylist(), strict=True)) != sorted(model.items()):
        sys.exit("The table has other rows than it should.")
    return seconds


def main(options: argparse.Namespace) -> None:
    def new_name() -> str:
        return f"t{uuid.uuid4().hex}"

    def in_delta_python() -> Any:
        program = f"import changes, json; print(json.dumps(changes.play(changes.delta_rs('{new_name()}'), {count})))"
        return json.loads(subprocess.check_output([options.delta_python, "-Bc", program], cwd=HERE))

    count = options.changes
    writers = {"package": lambda: play(package(new_name()), count)}
    writers |= {"delta-rs": in_delta_python} if options.delta_python else {}
    for launcher in options.commands:
        writers[launcher] = lambda launcher=launcher: play(command(new_name(), launcher, options.folder), 2)
    with cluster(options, options.profile), (options.folder / "worker.log").open("w") as log:
        worker = subprocess.Popen([options.launcher, "worker", f"--local-dir={options.folder}/worker"], stderr=log)
        try:
            while worker.poll() is None and "Taking tasks" not in Path(log.name).read_text():
                time.sleep(0.1)
            print("| Round | Writer | Task | First, ms | Median | Worst of the others |")
            for turn in range(1, options.rounds + 1):
                for name, run in writers.items():
                    for task, (first, *others) in run().items():
                        times = (first, statistics.median([first, *others]), max(others))
                        print("", turn, name, task, *(round(1000 * each) for each in times), "", sep=" | ", flush=True)
        finally:
            worker.terminate()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path, help="for the store and the logs")
    parser.add_argument("--launcher", default=str(HERE.parents[4] / "ledgerline"))
    parser.add_argument("--delta-python", help="a Python with deltalake")
    parser.add_argument("--commands", nargs="*", default=[], metavar="LAUNCHER", help="those whose commands to time")
    parser.add_argument("--profile", help="the relay's, such as distant (default: no delay)")
    parser.add_argument("--changes", type=int, default=10, help="of each kind in a round, from 2 to 100")
    parser.add_argument("--rounds", type=int, default=3)
    main(parser.parse_args())
