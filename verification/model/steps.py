"""Random changes, each made to both the real table and its model."""

import itertools
import json
from collections.abc import Callable, Iterable
from dataclasses import replace
from random import Random
from typing import Any

import pyarrow.parquet as pq
from frames import BOX, to_arrow
from model import ID, PART, Column, Filter, Row, State, Table
from programs import Shell, Site
from values import TYPES, WIDER, literal

import ledgerline

NAMES = ["a", "b", "c", "d", "e", "f", "g"]
KEY_KINDS = ("byte", "short", "integer", "long", "string")
ANCHOR = Column(2, BOX + "kept", "integer")
"""A struct must keep one of its first fields."""


class Steps:
    def __init__(self, site: Site, seed: int, spark: Shell | None) -> None:
        self.site = site
        self.spark = spark
        self.client = ledgerline.connect(site.url)
        self.random = Random(seed)
        self.serials = itertools.count(ANCHOR.serial + 1)
        self.ids = itertools.count()
        self.names = (f"t{seed}_{number}" for number in itertools.count())
        self.keys: set[int] = set()
        self.backup: tuple[str, State, set[int]] | None = None
        self.deck: list[Callable[[], None]] = []
        self.table = self._create()
        if seed % 4 == 1:
            self.table.expect("null partition")
        # Vectors close a table to some readers for good.
        self.uses_vectors = seed % 3 != 1

    def take(self) -> None:
        """Each kind of step comes once or more before any comes again."""
        if not self.deck:
            rows = [self.append, self.merge, self.update, self.delete]
            columns = [self.add_column, self.rename_column, self.swap_columns, self.drop_column, self.widen_column]
            table = [self.optimize, self.vectors, self.key, self.tag, self.restore, self.rename, self.back_up]
            self.deck = [*rows, *rows, *columns, self.widen_column, *table, self.recover, self.checkpoint]
            self.random.shuffle(self.deck)
        (self.deck.pop() if len(self.table.newest.rows) > 8 else self.append)()

    def append(self) -> None:
        rows = [self._row(next(self.ids)) for _ in range(self.random.randint(1, 24))]
        if self.random.random() < 0.5:
            print("Python appends", len(rows), "rows")
            self.client.table(self.table.name).append(to_arrow(self.table.newest.columns, rows))
        else:
            self._run("append", self._file(rows))
        self._note_rows([*self.table.newest.rows, *rows])

    def merge(self) -> None:
        rows = {row[ID.serial]: row for row in self.table.newest.rows}
        source = {key: self._row(key) for key in [*self.random.sample(sorted(rows), 3), next(self.ids)]}
        self._run("merge", "--source", self._file(list(source.values())), "--on=id")
        self._note_rows((rows | source).values())

    def update(self) -> None:
        where = self._some_rows()
        column = self.random.choice(self.table.newest.columns[1:])
        value = self.random.choice(self._values(column))
        if self.random.random() < 0.4 and self.spark:
            assignment = f"{column.name} = {literal(column.kind, value, 'spark')}"
            self._ask(self.spark, f"UPDATE ledger.{self.table.name} SET {assignment} WHERE {where.sql('spark')}")
        else:
            assignment = f"{column.name} = {literal(column.kind, value, 'duckdb')}"
            self._run("update", "--set", assignment, "--where", where.sql("duckdb"))
        self._note_rows(row | {column.serial: value} if where.holds(row) else row for row in self.table.newest.rows)

    def delete(self) -> None:
        where = self._some_rows()
        if self.random.random() < 0.4 and self.spark:
            self._ask(self.spark, f"DELETE FROM ledger.{self.table.name} WHERE {where.sql('spark')}")
        else:
            self._run("delete", "--where", where.sql("duckdb"))
        self._note_rows(row for row in self.table.newest.rows if not where.holds(row))

    def add_column(self) -> None:
        if name := self._free_name(self.random.choice(["", "", BOX])):
            column = self._column(name, TYPES)
            self._run("alter", f"--add-column={column.name} {column.kind}")
            self._note_columns([*self.table.newest.columns, column])

    def rename_column(self) -> None:
        column = self.random.choice(self._changeable())
        if name := self._free_name(BOX if column.name.startswith(BOX) else ""):
            self._run("alter", f"--rename-column={column.name}:{name.removeprefix(BOX)}")
            self._note_changed("rename", replace(column, name=name))

    def swap_columns(self) -> None:
        one, other = self.random.sample([c for c in self._changeable() if not c.name.startswith(BOX)], 2)
        self._run("alter", f"--rename-column={one.name}:{other.name},{other.name}:{one.name}")
        self._note_changed("rename", replace(one, name=other.name), replace(other, name=one.name))

    def drop_column(self) -> None:
        """A new column takes its name if few are left, and otherwise at times."""
        column = self.random.choice([c for c in self._changeable() if c.serial not in self.keys])
        self._run("alter", f"--drop-column={column.name}")
        self.table.expect("drop")
        self._note_columns(c for c in self.table.newest.columns if c != column)
        if self.random.random() < 0.5 or sum("." not in c.name for c in self._changeable()) < 4:
            heir = self._column(column.name, [column.kind, self.random.choice(list(TYPES))])
            self._run("alter", f"--add-column={heir.name} {heir.kind}")
            self._note_columns([*self.table.newest.columns, heir])

    def widen_column(self) -> None:
        if narrow := [column for column in self._changeable() if column.kind in WIDER]:
            column = self.random.choice(narrow)
            self._run("alter", f"--widen-column={column.name} {WIDER[column.kind]}")
            self._note_changed("widen", replace(column, kind=WIDER[column.kind]))

    def vectors(self) -> None:
        if self.uses_vectors:
            is_off = "vectors" in self.table.changes and self.random.random() < 0.3
            self.table.expect("vectors")
            self._keep_rows("alter", "--no-deletion-vectors" if is_off else "--deletion-vectors")

    def key(self) -> None:
        fit = [c for c in (ID, *self._changeable()) if c.kind in KEY_KINDS and not c.name.startswith(BOX)]
        chosen = self.random.sample(fit, min(2, len(fit)))
        self.keys = {column.serial for column in chosen}
        self._keep_rows("alter", "--key-columns=" + ",".join(column.name for column in chosen))

    def optimize(self) -> None:
        self._keep_rows("optimize")

    def checkpoint(self) -> None:
        self._keep_rows("checkpoint")

    def tag(self) -> None:
        name, version = f"tag{max(self.table.versions)}", self.random.choice(list(self.table.versions))
        self._keep_rows("tag", name, f"--version={version}")
        self.table.tags[name] = version

    def restore(self) -> None:
        version = self.random.choice(list(self.table.versions))
        self._run("restore", f"--version={version}")
        self._note_rows(self.table.versions[version].rows)

    def rename(self) -> None:
        name = next(self.names)
        self._run("alter", f"--rename-to={name}")
        self.table.name = name
        self._note(self.table.newest)

    def back_up(self) -> None:
        self._run("backup", f"--to={self.site.folder / 'backups'}")
        self.backup = self.table.name, self.table.newest, self.keys

    def recover(self) -> None:
        if self.backup is None:
            self.deck.insert(0, self.recover)
            return self.back_up()
        name, state, self.keys = self.backup
        self._run("recover", f"--from={self.site.folder / 'backups' / name}", "--replace")
        self.table.versions, self.table.tags, self.backup = {}, {}, None
        self._note(state)

    def _create(self) -> Table:
        top = [self._column(name, WIDER if name < "c" else TYPES) for name in NAMES[:5]]
        nested = [ANCHOR, self._column(BOX + NAMES[0], TYPES)]
        fields = [{"name": c.name.removeprefix(BOX), "type": c.kind} for c in (ID, PART, *top, *nested)]
        schema = [*fields[:-2], {"name": "box", "type": {"type": "struct", "fields": fields[-2:]}}]
        definition = self.site.folder / "definition.json"
        definition.write_text(json.dumps({"schema": schema}))
        name = next(self.names)
        print("create", name, json.dumps(schema))
        self.site.run("create", name, f"--definition={definition}", "--partition-by=part", "--checkpoint-interval=7")
        return Table(name, {0: State((ID, PART, *top, *nested), ())})

    def _column(self, name: str, kinds: Iterable[str]) -> Column:
        return Column(next(self.serials), name, self.random.choice(list(kinds)))

    def _changeable(self) -> list[Column]:
        return [column for column in self.table.newest.columns if column not in (ID, PART, ANCHOR)]

    def _free_name(self, prefix: str) -> str | None:
        taken = {column.name for column in self.table.newest.columns}
        free = [prefix + name for name in NAMES if prefix + name not in taken]
        return self.random.choice(free) if free else None

    def _row(self, key: int) -> Row:
        row = {c.serial: self.random.choice(self._values(c)) for c in self.table.newest.columns}
        return row | {ID.serial: key}

    def _values(self, column: Column) -> list[Any]:
        takes_null = column != PART or "null partition" in self.table.changes
        return [value for value in column.choices() if takes_null or value is not None]

    def _some_rows(self) -> Filter:
        """The better of several draws at hitting few rows, so that files get vectors and are not rewritten."""
        state = self.table.newest
        drawn = [Filter.draw(self.random, state.columns) for _ in range(3)]
        return min(drawn, key=lambda where: sum(map(where.holds, state.rows)) or len(state.rows))

    def _file(self, rows: list[Row]) -> str:
        path = self.site.folder / "input.parquet"
        pq.write_table(to_arrow(self.table.newest.columns, rows), path)
        return str(path)

    def _run(self, command: str, *arguments: str) -> None:
        print(command, self.table.name, *arguments)
        self.site.run(command, self.table.name, *arguments)

    def _ask(self, spark: Shell, statement: str) -> None:
        print("Spark:", statement)
        # The statement owes nothing to the rows that this Spark has collected for the judge.
        setting = f"spark.ledgerline.readVersion.{self.table.name}"
        for each in (f"SET {setting} = none", statement, f"RESET {setting}"):
            spark.ask(each)

    def _keep_rows(self, command: str, *arguments: str) -> None:
        self._run(command, *arguments)
        self._note(self.table.newest)

    def _note_changed(self, change: str, *changed: Column) -> None:
        self.table.expect(change)
        by_serial = {column.serial: column for column in changed}
        self._note_columns(by_serial.get(column.serial, column) for column in self.table.newest.columns)

    def _note_columns(self, columns: Iterable[Column]) -> None:
        self._note(replace(self.table.newest, columns=tuple(columns)))

    def _note_rows(self, rows: Iterable[Row]) -> None:
        self._note(replace(self.table.newest, rows=tuple(rows)))

    def _note(self, state: State) -> None:
        version = self.client.table(self.table.name).version()
        print("  version", version, "has", len(state.rows), "rows")
        self.table.versions[version] = state
