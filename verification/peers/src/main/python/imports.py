"""Times imports on S3 from a folder and from a Delta log of the same files, and checks their counts of files and rows.

Run it with a Python that has this checkout's package. Each --launchers is timed in turn, so that builds alternate.
"""

import argparse
import json
import os
import resource
import secrets
import shutil
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
from contestants import STORE
from pyarrow.fs import S3FileSystem
from reads import DAYS, HERE, cluster, events

import ledgerline
from ledgerline._schema import schema_json

ROWS = 100
SOURCES = {"parquet": ["--skip=_delta_log/**"], "delta": []}


def content(seed: int) -> bytes:
    out = pa.BufferOutputStream()
    pq.write_table(events(seed, DAYS[0], ROWS, 10**6).drop_columns("event_date"), out)
    return bytes(out.getvalue())


def write_lake(lake: str, files: int) -> None:
    store = S3FileSystem(endpoint_override=os.environ["AWS_ENDPOINT_URL"], region="us-east-1")
    contents = [content(seed) for seed in range(50)]

    def put(path: str, data: bytes) -> None:
        with store.open_output_stream(f"{lake}/{path}") as out:
            out.write(data)

    def add(number: int) -> dict[str, object]:
        day, sample = DAYS[number % len(DAYS)], number % len(contents)
        path = f"event_date={day}/{secrets.token_hex(16)}.parquet"
        store.copy_file(f"{lake}/_samples/{sample}", f"{lake}/{path}")
        entry = {"path": path, "size": len(contents[sample]), "partitionValues": {"event_date": str(day)}}
        return {"add": entry | {"stats": json.dumps({"numRecords": ROWS})}}

    for number, data in enumerate(contents):
        put(f"_samples/{number}", data)
    schema = json.dumps({"type": "struct", "fields": schema_json(events(0, DAYS[0], 1, 1).schema)})
    table = {"id": "lake", "schemaString": schema, "partitionColumns": ["event_date"]}
    with ThreadPoolExecutor(16) as threads:
        actions = [{"protocol": {"minReaderVersion": 1}}, {"metaData": table}, *threads.map(add, range(files))]
    put(f"_delta_log/{0:020}.json", "\n".join(map(json.dumps, actions)).encode())


def time_import(launcher: str, source: str, lake: str, options: argparse.Namespace) -> None:
    name = f"t{secrets.token_hex(4)}"
    command = [launcher, "import", name, f"--store={STORE}", f"--from-{source}=s3://{lake}", *SOURCES[source]]
    before, started = resource.getrusage(resource.RUSAGE_CHILDREN), time.monotonic()
    done = subprocess.run([*command, *options.options], capture_output=True, text=True)
    seconds, after = time.monotonic() - started, resource.getrusage(resource.RUSAGE_CHILDREN)
    if done.returncode:
        sys.exit(done.stderr)
    files = ledgerline.connect().table(name).files(stats_columns=[])
    rows = [json.loads(file.stats or "{}")["numRecords"] for file in files]
    if rows != [ROWS] * options.files:
        sys.exit(f"{name} has {len(rows)} files and {sum(rows)} rows.")
    processor = after.ru_utime + after.ru_stime - before.ru_utime - before.ru_stime
    figures = [f"{seconds:.1f}", round(options.files / seconds), f"{1000 * processor / options.files:.2f}"]
    print("", launcher, source, *figures, "", sep=" | ", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path, help="where the files are written, or were by an earlier run")
    parser.add_argument("--launcher", default=str(HERE.parents[4] / "ledgerline"))
    parser.add_argument("--launchers", nargs="+", help="those to time (default: --launcher)")
    parser.add_argument("--profile", help="the relay's, such as distant (default: no delay)")
    parser.add_argument("--files", type=int, default=20_000)
    parser.add_argument("--sources", nargs="+", default=list(SOURCES))
    parser.add_argument("--options", nargs="+", default=[], help="more for the command, each as --options=--NAME")
    options = parser.parse_args()
    lake = f"bench/lake{options.files}"
    if not (written := options.folder / f"{options.files}.written").exists():
        with cluster(options, None):
            write_lake(lake, options.files)
        written.touch()
    print("| Launcher | Source | Seconds | Files a second | Processor ms a file |")
    with cluster(options, options.profile):
        for launcher in options.launchers or [options.launcher]:
            for source in options.sources:
                time_import(launcher, source, lake, options)
    shutil.rmtree(options.folder / "minio/bench/store")


if __name__ == "__main__":
    main()
