"""Stores and backups that the earlier releases made must open whole. Usage: FORMAT[,FORMAT...] [--s3] [--kill]

Each named release in turn uses its features on one store, and notes what it serves at every version. This release must
serve the same, keep their keys, epochs and open merges, write, switch the store, and recover their backups and a copy
of the store. --kill ends the earlier coordinators with SIGKILL.
"""

import json
import os
import shutil
import subprocess
import sys
import time
from pathlib import Path
from typing import Any

from rig import NEW, Rig, free_port, main, stop

VARIABLES = {1: "LEDGERLINE_OLD", 2: "LEDGERLINE_FORMAT_2", 3: "LEDGERLINE_FORMAT_3", 4: "LEDGERLINE_FORMAT_4"}
FORMATS = [int(number) for number in sys.argv[1].split(",")]
S3 = "--s3" in sys.argv
READS_VECTORS = {"Ledgerline-Features": "deletion-vectors"}
CONDITIONS = ("", "&where=id%20%3D%203", "&where=id%20%3E%202500")


def entry(number: int) -> dict:
    stats = {"numRecords": 1, "minValues": {"id": number}, "maxValues": {"id": number}, "nullCount": {"id": 0}}
    return {"path": f"e{number}.parquet", "size": 100 + number, "stats": stats}


class Trial:
    """One store, the release that now serves it, and what earlier ones have served."""

    def __init__(self, rig: Rig) -> None:
        self.rig, self.exe, self.port = rig, NEW, free_port()
        self.processes: list = []
        self.real: list[str] = []
        self.synthetic: list[str] = []
        self.served: dict[tuple, Any] = {}
        self.keyed: list[tuple] = []
        self.merges: list[tuple[str, str]] = []
        self.backups: list[tuple[str, int, list]] = []
        self.wrong: list[str] = []
        self.checks = self.last_id = 0

    def start(self, exe: str) -> None:
        self.exe = exe
        self.processes = [self.rig.start(exe, port=self.port)]
        self.processes.append(self.rig.spawn(exe, "worker"))

    def stop(self, kill: bool = False) -> None:
        for process in reversed(self.processes):
            if kill:
                process.kill()
            stop(process)

    def run(self, *args: object) -> str:
        return self.rig.must(*args, exe=self.exe).stdout

    def expect(self, what: object, got: object, wanted: object) -> None:
        self.checks += 1
        if got != wanted:
            self.wrong.append(str(what))
            print(f"WRONG {what}: {str(got)[:600]} in place of {str(wanted)[:600]}", flush=True)

    def version(self, table: str) -> int:
        return self.rig.get(table)["version"]

    def rows(self, table: str, versions: list[int]) -> dict[int, list]:
        parts = [f"SELECT {v} AS v, to_json(t)::VARCHAR AS r FROM {table} t AT (VERSION => {v})" for v in versions]
        sql = " UNION ALL ".join(parts)
        done = self.rig.cli("query", sql, "--format", "json", exe=self.exe, quiet=True)
        assert done.returncode == 0, done.stderr
        found = [json.loads(line) for line in done.stdout.splitlines()]
        return {v: sorted(row["r"] for row in found if row["v"] == v) for v in versions}

    def newest_rows(self, table: str) -> list:
        version = self.version(table)
        return self.rows(table, [version])[version]

    def plan(self, table: str, query: str) -> Any:
        plan = self.rig.plan(table, query, READS_VECTORS)
        assert isinstance(plan, dict), f"the plan {table}{query} got {plan}"
        fields = ("size", "partitionValues", "stats", "deletionVector")
        return {path: [add.get(f) for f in fields] for path, add in plan.items()}

    def actions(self, table: str, version: int) -> list:
        route = f"{table}/changes?from={version - 1}&to={version}"
        status, text = self.rig.http("GET", route, headers=READS_VECTORS, quiet=True)
        assert status == 200, text
        lines = [json.loads(line) for line in text.splitlines()]
        return sorted((kind, line[kind]["path"]) for line in lines for kind in ("add", "remove") if kind in line)

    def read_all(self, when: str) -> None:
        """Reads every version of every table, and holds it against the first time that it was read."""
        now: dict[tuple, Any] = {}
        for table in self.real + self.synthetic:
            versions = list(range(self.version(table) + 1))
            for commit in self.rig.get(f"{table}/history?limit=500")["commits"]:
                now[table, commit["version"], "history"] = [commit.get(f) for f in ("time", "operation", "author")]
            for v in versions:
                for where in CONDITIONS if table in self.synthetic else [""]:
                    now[table, v, where] = self.plan(table, f"?version={v}&stats=true{where}")
                now[table, v, "actions"] = self.actions(table, v) if v else []
            if table in self.real:
                now |= {(table, v, "rows"): rows for v, rows in self.rows(table, versions).items()}
        assert all(now[table, 1, "actions"] for table in self.synthetic) and any(key[2] == "rows" for key in now)
        for key, wanted in self.served.items():
            self.expect((when, *key), now.get(key), wanted)
        self.served = now | self.served

    def append(self, table: str) -> None:
        ids = range(self.last_id + 1, self.last_id + 9)
        self.last_id = ids[-1]
        self.run(
            "append", table, self.rig.file("rows.csv", "day,id\n" + "".join(f"2026-12-0{1 + i % 2},{i}\n" for i in ids))
        )

    def make_rows(self, table: str, form: int) -> None:
        schema = "day date, id integer, kg double, note string"
        self.run("create", table, "--schema", schema, "--partition-by", "day", "--checkpoint-interval", 5)
        first = self.last_id + 1
        for _ in range(3):
            self.append(table)
        source = f"day,id,kg,note\n2026-12-0{1 + first % 2},{first},-0.0,Tromsø\n2026-12-03,-1,2.5,new\n"
        self.run("merge", table, "--source", self.rig.file("source.csv", source), "--on", "id")
        self.run("delete", table, "--where", f"id = {first + 1}")
        self.run("optimize", table)
        self.run("restore", table, "--version", 4)
        self.run("checkpoint", table, "--full")
        self.run("alter", table, "--add-column", "extra long")
        if form >= 3:
            self.run("alter", table, "--key-columns", "id", "--deletion-vectors")
            self.run("tag", table, "q4", "--version", 3)
            self.run("update", table, "--set", "extra = 7", "--where", f"id = {first + 2}")
            self.back_up(table)
            self.run("delete", table, "--where", f"id = {first + 9}")
            self.run(
                "alter", table, "--rename-column", "kg:net_kg", "--drop-column", "note", "--widen-column", "id long"
            )
        self.append(table)
        if form >= 3:
            self.back_up(table)

    def make_entries(self, table: str) -> None:
        self.run("create", table, "--schema", "id long", "--checkpoint-interval", 5)
        writes = [([entry(n) for n in range(3000)], [], "")]
        writes += [([entry(3000 + n)], [f"e{n}.parquet"], f"?app=job&epoch={n}") for n in range(1, 13)]
        for number, (adds, removes, query) in enumerate(writes):
            write = (table, adds, removes, query, f"key{number}")
            status, reply = self.rig.commit(*write, quiet=True)
            assert status == 200, reply
            self.keyed.append((write, json.loads(reply)["version"]))
        merge = json.loads(self.rig.http("POST", f"{table}/merges", {"where": "id = 100", "tasks": 1})[1])["id"]
        result = [{"remove": {"path": "e100.parquet"}}, {"add": entry(9000)}]
        assert self.rig.http("PUT", f"{table}/merges/{merge}/tasks/0/result", result)[0] == 200
        self.merges.append((table, merge))

    def make_import(self, table: str) -> None:
        folder = str(self.rig.dir / f"delta-{table}")
        for ids in ([1, 2], [3]):
            rows = f"pyarrow.table(dict(day=[datetime.date(2026, 12, 1)] * {len(ids)}, id={ids}))"
            write = f"deltalake.write_deltalake({folder!r}, {rows}, mode='append')"
            code = f"import datetime, deltalake, os, pyarrow; {write}; os._exit(0)"
            subprocess.run([os.environ["SPARK_PYTHON"], "-c", code], env=self.rig.env, check=True)
        self.run("import", table, "--store", self.rig.store, "--from-delta", folder)
        self.append(table)

    def make(self, form: int) -> None:
        """Uses the features of this format's release, in tables of its own."""
        self.make_rows(f"rows{form}", form)
        self.make_entries(f"entries{form}")
        for table in (f"gone{form}", f"again{form}", f"idle{form}"):
            self.append(table)
        self.run("drop", f"gone{form}")
        self.run("drop", f"again{form}")
        self.real += [f"rows{form}", f"idle{form}"]
        self.synthetic.append(f"entries{form}")
        self.append(f"again{form}")
        if form >= 3:
            self.run("alter", f"again{form}", "--rename-to", f"renamed{form}")
        self.real.append(f"renamed{form}" if form >= 3 else f"again{form}")
        if not S3:
            self.make_import(f"imported{form}")
            self.real.append(f"imported{form}")

    def back_up(self, table: str) -> None:
        self.run("backup", table, "--to", self.rig.vault)
        self.backups.append((table, self.version(table), self.newest_rows(table)))

    def write(self, idle_too: bool = False) -> None:
        """Repeats the earlier keyed writes, and changes the rows of each table."""
        for write, version in self.keyed:
            self.expect(write[::4], json.loads(self.rig.commit(*write, quiet=True)[1]).get("version"), version)
        for table in self.synthetic:
            reply = self.rig.commit(table, [entry(8000)], query="?app=job&epoch=12", quiet=True)[1]
            self.expect((table, "epoch"), json.loads(reply).get("skipped"), True)
        for table in self.real:
            if idle_too or not table.startswith("idle"):
                before = self.newest_rows(table)
                self.append(table)
                self.run("delete", table, "--where", f"id > {self.last_id - 8}")
                self.expect((table, "after an append and its delete"), self.newest_rows(table), before)

    def commit_merges(self) -> None:
        for table, merge in self.merges:
            self.rig.http("POST", f"{table}/merges/{merge}/commit")
            paths = self.rig.plan(table)
            self.expect((table, "open merge"), ("e100.parquet" in paths, "e9000.parquet" in paths), (False, True))

    def verify(self) -> None:
        for table in self.real + self.synthetic:
            data = ["--data"] * (table in self.real)
            self.expect((table, "verify"), self.rig.cli("verify", table, *data).returncode, 0)

    def recover(self, sources: list[tuple[str, int, list]], store: str) -> None:
        for table, version, rows in sources:
            self.last_id += 1
            name = f"recovered{self.last_id}"
            self.run("recover", name, "--from", f"{store}/{table}", "--version", version)
            self.expect((store, table, version), self.newest_rows(name), rows)
            self.append(name)
            self.run("verify", name, "--data")


def test(rig: Rig) -> tuple[bool, str]:
    trial = Trial(rig)
    if S3:
        rig.minio()
        rig.env["AWS_REGION"] = "us-east-1"
        rig.store, rig.vault = "s3://vault/store", "s3://vault/backups"
    for form in FORMATS:
        trial.start(os.environ[VARIABLES[form]])
        trial.write()
        trial.make(form)
        trial.read_all(f"format {form}")
        newest = [(t, trial.version(t), trial.newest_rows(t)) for t in trial.real if t.startswith(("rows", "imported"))]
        trial.stop("--kill" in sys.argv)
    last = trial.exe
    if not S3:
        shutil.copytree(rig.store, rig.dir / "copy")

    trial.start(NEW)
    trial.read_all("opened")
    listed = sorted(rig.get("/v1/tables")["tables"])
    trial.expect("tables", listed, sorted(trial.real + trial.synthetic))
    trial.write()
    trial.commit_merges()
    trial.read_all("written")
    trial.verify()
    if FORMATS[-1] == 4:
        trial.stop()
        trial.start(last)
        trial.write()
        trial.read_all("gone back")
        trial.stop()
        trial.start(NEW)

    trial.run("upgrade", "--store", rig.store)
    time.sleep(5)
    trial.write(idle_too=True)
    trial.read_all("switched")
    trial.expect(
        "the earlier release refuses",
        rig.cli("checkpoint", trial.real[0], "--store", rig.store, exe=last).returncode != 0,
        True,
    )
    trial.stop(kill=True)
    shutil.rmtree(Path(rig.dir, f"local{trial.port}"))
    trial.start(NEW)
    trial.write()
    for table in trial.real + trial.synthetic:
        trial.run("checkpoint", table, "--full")
        trial.run("vacuum", table)
    trial.read_all("taken over")
    trial.verify()
    for table in trial.real:
        if table.startswith(("rows", "imported")):
            trial.back_up(table)
            trial.run("backup", table, "--to", rig.vault, "--check")
    trial.recover(trial.backups, rig.vault)
    if not S3:
        trial.recover(newest, str(rig.dir / "copy"))
    return bool(trial.wrong), f"{len(trial.wrong)} of {trial.checks} answers differ: {trial.wrong[:5]}"


main(test)
