"""Random changes, each made to both the real table and its model."""

import itertools
import json
import re
import shutil
from collections.abc import Callable, Iterable
from contextlib import suppress
from dataclasses import replace
from functools import partial
from pathlib import Path
from random import Random
from typing import Any

import lakes
import overwrites
import pyarrow.parquet as pq
from frames import BOX, to_arrow, to_spark
from model import ID, PART, Column, Filter, Row, State, Table
from own_writer import PARTITION, OwnWriter
from programs import FailedError, Site
from readers import PyIceberg
from statements import Statements
from values import TYPES, WIDER, literal

import ledgerline

NAMES = ["a", "b", "c", "d", "e", "f", "g"]
KEY_KINDS = ("byte", "short", "integer", "long", "string")
ANCHOR = Column(2, BOX + "kept", "integer")
"""A struct must keep one of its first fields."""
NAMESPACES = ["", "team.", "team.eu."]
"""A rename moves the table on to the next."""


class Steps:
    def __init__(self, site: Site, seed: int, spark: Statements | None) -> None:
        self.site = site
        self.spark = spark
        self.client = ledgerline.connect(site.url)
        self.random = Random(seed)
        self.serials = itertools.count(ANCHOR.serial + 1)
        self.ids = itertools.count()
        self.epochs = itertools.count()
        self.names = (f"{NAMESPACES[(seed + n) % len(NAMESPACES)]}t{seed}_{n}" for n in itertools.count())
        self.keys: set[int] = set()
        self.backup: tuple[str, State, set[int]] | None = None
        self.deck: list[Callable[[], None]] = []
        self.table = self._import(seed) if seed % 4 >= 2 else self._create()
        self.writer = OwnWriter(site, self.table)
        self.written: tuple[Path, Row] | None = None
        self.touched: list[Column] = []
        """The columns that the last step was about."""
        self.ages = seed % 5 == 0
        if self.ages:
            self._append_by_iceberg()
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
            table += [self.comment]
            others = [self.negate, self.insert_missing, self.merge_in_spark, self.commit_own_file, self.append_again]
            others += [self.merge_events, self.append_folders, self.commit_lost_file]
            others += [self.overwrite_partitions, self.replace_where]
            others += [self.merge_in_python, self.update_in_python, self.delete_in_python, self.overwrite_in_python]
            others += [self.erase]
            self.deck = [*rows, *rows, *columns, self.widen_column, *table, self.recover, self.checkpoint, *others]
            self.deck += [self.age] if self.ages else []
            self.random.shuffle(self.deck)
        self.touched = []
        (self.deck.pop() if len(self.table.newest.rows) > 8 else self.append)()

    def append(self) -> None:
        rows = [self._row(next(self.ids)) for _ in range(self.random.randint(1, 24))]
        if self.random.random() < 0.5:
            self._append_by_python(rows)
        else:
            self._run("append", self._file(rows))
            self._note_rows([*self.table.newest.rows, *rows])

    def insert_missing(self) -> None:
        """Another writer has appended one of the rows already, perhaps since Spark cached the table."""
        if spark := self._spark_at_times(1):
            there, missing = self._row(next(self.ids)), self._row(next(self.ids))
            self._append_by_python([there])
            table = f"ledger.{self.table.name}"
            insert = f"INSERT INTO {table} BY NAME SELECT * FROM {self._source([there, missing])} ANTI JOIN {table}"
            try:
                spark.run_guarded(insert + " USING (id)")
            except FailedError as error:
                if not (spark.has_cache and "is out of date" in str(error)):
                    raise
                spark.uncache()
            else:
                self._note_rows([*self.table.newest.rows, missing])

    def commit_own_file(self) -> None:
        """Its writer began after the last such step, and is refused only if a recovery has ended that version."""
        row = {c.serial: self.random.choice([None, self.random.choice(self._values(c))]) for c in self.writer.columns}
        row |= {ID.serial: next(self.ids), PART.serial: PARTITION}
        try:
            self.written = self.writer.commit(row), row
        except FailedError as error:
            if self.writer.version in self.table.versions or "conflict" not in str(error):
                raise
        else:
            self._note_rows([*self.table.newest.rows, row])
            self.touched = [column for column in self.table.newest.columns if column not in self.writer.columns]
        self.writer = OwnWriter(self.site, self.table)

    def commit_lost_file(self) -> None:
        if not OwnWriter(self.site, self.table).is_refused_without_file():
            raise FailedError("A commit was not refused for its missing file.")

    def append_again(self) -> None:
        """A deleted row is got back from its removed file, which is refused if that has other names than the table."""
        if self.written:
            file, row = self.written
            self._run("delete", "--where", f"id = {row[ID.serial]}")
            self._note_rows(other for other in self.table.newest.rows if other[ID.serial] != row[ID.serial])
            try:
                self._run("append", str(file))
            except FailedError as error:
                is_announced = re.search("under other names|has no (column|field)", str(error))
                if not (is_announced and self.table.changes.keys() & {"rename", "drop"}):
                    raise
            else:
                self._note_rows([*self.table.newest.rows, row])

    def merge(self) -> None:
        rows = {row[ID.serial]: row for row in self.table.newest.rows}
        source = {key: self._row(key) for key in [*self.random.sample(sorted(rows), 3), next(self.ids)]}
        self._run("merge", "--source", self._file(list(source.values())), "--on=id")
        self._note_rows((rows | source).values())

    def merge_events(self) -> None:
        """A shuffled feed of partial updates, deletes, and events that its conditions pass over."""
        rows = {row[ID.serial]: row for row in self.table.newest.rows}
        keys = [*self.random.sample(sorted(rows), 3), next(self.ids)]
        events = []
        for number in range(12):
            key, op = self.random.choice(keys), self.random.choice(["set", "set", "set", "skip", "delete"])
            column = PART if key not in rows else self.random.choice([PART, ANCHOR])
            value = self.random.choice(self._values(column))
            given = {PART.name: value} if column == PART else {"box": {ANCHOR.name.removeprefix(BOX): value}}
            # The model has no null struct, and an empty one changes no field.
            events.append(json.dumps({ID.name: key, "seq": number, "op": op, "box": {}} | given))
            if op == "delete":
                rows.pop(key, None)
            elif op == "set":
                empty = {c.serial: None for c in self.table.newest.columns} | {ID.serial: key}
                rows[key] = rows.get(key, empty) | {column.serial: value}
        self.random.shuffle(events)
        path = self.site.folder / "events.jsonl"
        path.write_text("\n".join(events))
        conditions = [f"--{clause}-if=source.op = 'set'" for clause in ("update", "insert")]
        conditions.append("--delete-if=source.op = 'delete'")
        self._run("merge", "--source", str(path), "--on=id", "--newest-by=seq", *conditions)
        self._note_rows(rows.values())

    def append_folders(self) -> None:
        """Only the folders' names hold the partition column."""
        rows = [self._row(next(self.ids)) for _ in range(4)]
        folder = self.site.folder / f"input-{self.table.name}-{rows[0][ID.serial]}"
        pq.write_to_dataset(to_arrow(self.table.newest.columns, rows), folder, partition_cols=[PART.name])
        self._run("append", *sorted(str(file) for file in folder.glob("*/*.parquet")))
        self._note_rows([*self.table.newest.rows, *rows])

    def merge_in_spark(self) -> None:
        """Part of its key is a struct's field."""
        rows = {row[ID.serial]: row for row in self.table.newest.rows}
        keyed = [key for key, row in rows.items() if row[ANCHOR.serial] is not None]
        if spark := self._spark_at_times(1):
            matched = self.random.sample(keyed, min(3, len(keyed)))
            source = [self._row(key) | {ANCHOR.serial: rows[key][ANCHOR.serial]} for key in matched]
            source.append(self._row(next(self.ids)))
            spark.run(
                self.table.name,
                f"MERGE INTO ledger.{self.table.name} t USING {self._source(source)} s"
                f" ON t.id = s.id AND t.{ANCHOR.name} = s.{ANCHOR.name}"
                " WHEN MATCHED THEN UPDATE SET * WHEN NOT MATCHED THEN INSERT *",
            )
            self._note_rows((rows | {row[ID.serial]: row for row in source}).values())

    def overwrite_partitions(self) -> None:
        self._overwrite(overwrites.of_partitions([self._row(next(self.ids)) for _ in range(3)]))

    def replace_where(self) -> None:
        self._overwrite(overwrites.by_condition([self._row(next(self.ids)) for _ in range(6)], self._some_rows()))

    def update(self) -> None:
        column = self.random.choice(self.table.newest.columns[1:])
        value = self.random.choice(self._values(column))
        self._update(column, partial(literal, column.kind, value), lambda _: value, self._some_rows())

    def negate(self) -> None:
        """That changes a zero, and not a NaN."""
        if floating := [column for column in self._changeable() if column.kind in ("float", "double")]:
            column = self.random.choice(floating)
            self._update(column, lambda _: f"-{column.name}", lambda old: None if old is None else -old, Filter())

    def delete(self) -> None:
        where = self._some_rows()
        if spark := self._spark_at_times():
            spark.run(self.table.name, f"DELETE FROM ledger.{self.table.name} WHERE {where.sql('spark')}")
        else:
            self._run("delete", "--where", where.sql("duckdb"))
        self._note_rows(row for row in self.table.newest.rows if not where.holds(row))

    def erase(self) -> None:
        """It is refused while there is a tag, and then ends all earlier versions."""
        where = self._some_rows()
        erase = partial(self._run, "erase", "--where", where.sql("duckdb"))
        while self.table.tags:
            name, _ = self.table.tags.popitem()
            try:
                erase()
            except FailedError as error:
                if name not in str(error):
                    raise
            else:
                raise FailedError(f"An erasure was not refused for the tag {name}")
            self._keep_rows("tag", name, "--drop")
        shutil.rmtree(Path(self.site.describe(self.table.name)["location"], "_delta_log"), ignore_errors=True)
        erase()
        newest = self.table.newest
        self.table.versions, self.written = {}, None
        self._note(replace(newest, rows=tuple(row for row in newest.rows if not where.holds(row))))
        self.table.erasures.update(self.table.versions)

    def merge_in_python(self) -> None:
        """One of its matches is deleted, and one left alone."""
        rows = {row[ID.serial]: row for row in self.table.newest.rows}
        source = {key: self._row(key) for key in [*self.random.sample(sorted(rows), 4), next(self.ids)]}
        frame = to_arrow(self.table.newest.columns, list(source.values()))
        deleted, kept = list(source)[:2]
        clauses = {"delete_if": f"source.id = {deleted}", "update_if": f"target.id <> {kept}"}
        self._change_in_python("merge", (frame, ["id"]), clauses, (1, 2, 1))
        self._note_rows(row for key, row in (rows | source | {kept: rows[kept]}).items() if key != deleted)

    def update_in_python(self) -> None:
        column, where, rows = (
            self.random.choice(self.table.newest.columns[1:]),
            self._some_rows(),
            self.table.newest.rows,
        )
        value = self.random.choice(self._values(column))
        arguments = {column.name: literal(column.kind, value, "duckdb")}, where.sql("duckdb")
        self._change_in_python("update", arguments, {}, (0, sum(map(where.holds, rows)), 0))
        self._note_rows(row | {column.serial: value} if where.holds(row) else row for row in rows)

    def delete_in_python(self) -> None:
        where, rows = self._some_rows(), self.table.newest.rows
        self._change_in_python("delete", (where.sql("duckdb"),), {}, (0, 0, sum(map(where.holds, rows))))
        self._note_rows(row for row in rows if not where.holds(row))

    def overwrite_in_python(self) -> None:
        """Once by a partition, which the package does itself, and once by any condition, which takes a worker."""
        for by_partition in (True, False):
            drawn, rows = [self._row(next(self.ids)) for _ in range(6)], self.table.newest.rows
            where = overwrites.partition_of(drawn[0]) if by_partition else self._some_rows()
            columns, new = self.table.newest.columns, list(filter(where.holds, drawn))
            if len(new) < len(drawn):
                with suppress(ledgerline.BadRequestError):
                    self.client.table(self.table.name).overwrite(to_arrow(columns, drawn), where.sql("duckdb"))
                    raise FailedError("An overwrite took rows outside its condition")
            counts = len(new), 0, sum(map(where.holds, rows))
            self._change_in_python("overwrite", (to_arrow(columns, new), where.sql("duckdb")), {}, counts)
            self._note_rows([*(row for row in rows if not where.holds(row)), *new])

    def add_column(self) -> None:
        if name := self._free_name(self.random.choice(["", "", BOX])):
            self._add(self._spark_at_times(), self._column(name, TYPES))

    def rename_column(self) -> None:
        column = self.random.choice(self._changeable())
        if name := self._free_name(BOX if column.name.startswith(BOX) else ""):
            old, new = column.name, name.removeprefix(BOX)
            self._alter(self._spark_at_times(), f"--rename-column={old}:{new}", f"RENAME COLUMN {old} TO {new}")
            self._note_changed("rename", replace(column, name=name))

    def swap_columns(self) -> None:
        one, other = self.random.sample([c for c in self._changeable() if not c.name.startswith(BOX)], 2)
        self._run("alter", f"--rename-column={one.name}:{other.name},{other.name}:{one.name}")
        self._note_changed("rename", replace(one, name=other.name), replace(other, name=one.name))

    def drop_column(self) -> None:
        """A new column takes its name if few are left, and otherwise at times."""
        column = self.random.choice([c for c in self._changeable() if c.serial not in self.keys])
        spark = self._spark_at_times()
        self._alter(spark, f"--drop-column={column.name}", f"DROP COLUMN {column.name}")
        self.table.expect("drop")
        self._note_columns(c for c in self.table.newest.columns if c != column)
        if self.random.random() < 0.5 or sum("." not in c.name for c in self._changeable()) < 4:
            self._add(spark, self._column(column.name, [column.kind, self.random.choice(list(TYPES))]))

    def widen_column(self) -> None:
        if narrow := [column for column in self._changeable() if column.kind in WIDER]:
            column = self.random.choice(narrow)
            wide = replace(column, kind=WIDER[column.kind])
            option, clause = f"--widen-column={wide.name} {wide.kind}", f"ALTER COLUMN {wide.name} TYPE {wide.kind}"
            self._alter(self._spark_at_times(), option, clause)
            self._note_changed("widen", wide)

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

    def comment(self) -> None:
        column, text = self.random.choice(self.table.newest.columns), f'It\'s "{max(self.table.versions)}", = ü'
        option, clause = f"--column-comment={column.name}={text}", f"ALTER COLUMN {column.name} COMMENT {text!r}"
        self._alter(self._spark_at_times(), option, clause)
        self._note(self.table.newest)
        if self.client.table(self.table.name).column_comments().get(column.name) != text:
            raise FailedError(f"{column.name} lacks its comment")

    def age(self) -> None:
        """So many versions follow that the Iceberg catalog lists only those that hold an app's last epoch."""
        print("A thousand versions pass")
        for number in range(1000):
            self.site.call("PATCH", self.table.name, json.dumps({"properties": {"age": str(number)}}))
        self._note(self.table.newest)

    def tag(self) -> None:
        name, version = f"tag{max(self.table.versions)}", self.random.choice(list(self.table.versions))
        self._keep_rows("tag", name, f"--version={version}")
        self.table.tags[name] = version

    def restore(self) -> None:
        before, version = max(self.table.versions), self.random.choice(list(self.table.versions))
        self._run("restore", f"--version={version}")
        self._note_rows(self.table.versions[version].rows)
        if max(self.table.versions) > before:
            self.table.restores.add(max(self.table.versions))

    def rename(self) -> None:
        name = next(self.names)
        self._run("alter", f"--rename-to={name}")
        self.table.name = name
        self._note(self.table.newest)

    def back_up(self) -> None:
        self._run("backup", f"--to={self.site.folder / 'backups'}", *self.random.choice([[], ["--drop-earlier"]]))
        self.backup = self.table.name, self.table.newest, self.keys

    def recover(self) -> None:
        if self.backup is None:
            self.deck.insert(0, self.recover)
            return self.back_up()
        name, state, self.keys = self.backup
        # A table that takes Iceberg's appends is replaced only by its id.
        discard = [f"--discard={self.site.describe(self.table.name)['id']}"] if self.ages else []
        self._run("recover", f"--from={self.site.folder / 'backups' / name}", "--replace", *discard)
        self.table.versions, self.table.tags, self.backup, self.written = {}, {}, None, None
        self._note(state)
        # Nobody has told the writer.
        self.deck.append(self.commit_own_file)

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

    def _import(self, seed: int) -> Table:
        """Iceberg has no bytes or shorts. An export would refuse the NaN that pyarrow leaves out of a file's bounds."""
        is_iceberg, keeps_old_names = seed % 4 == 3, seed % 8 == 7
        kinds = [kind for kind in TYPES if not (is_iceberg and kind in ("byte", "short"))]
        top = [self._column(name, [kind for kind in kinds if kind in WIDER or name >= "c"]) for name in NAMES[:5]]
        columns, name = (ID, PART, *top, ANCHOR, self._column(BOX + NAMES[0], kinds)), next(self.names)
        self.table = table = Table(name, {0: State(columns, ())})
        drawn = [self._row(next(self.ids)) for _ in range(12)]
        rows = [{serial: value if value == value else None for serial, value in row.items()} for row in drawn]
        if is_iceberg:
            # PyIceberg spells a space as a plus in a folder's name, for which an export rightly shuts Polars out.
            rows = [row | {PART.serial: str(row[PART.serial]).replace(" ", "")} for row in rows]
        lake = self.site.folder / f"lake-{name}", columns, rows
        source = lakes.of_iceberg(*lake, early=11 if keeps_old_names else 1) if is_iceberg else lakes.of_parquet(*lake)
        self._run("import", f"--store={self.site.store}", source)
        self._note_rows(rows)
        # Iceberg spells a space in a path as a plus, and a folder's files lack their partition column.
        table.changes["iceberg import" if is_iceberg else "folder import"] = -1
        if keeps_old_names:
            table.changes["rename"] = -1
        return table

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

    def _append_by_python(self, rows: list[Row]) -> None:
        print("Python appends", len(rows), "rows")
        self.client.table(self.table.name).append(to_arrow(self.table.newest.columns, rows))
        self._note_rows([*self.table.newest.rows, *rows])

    def _change_in_python(
        self, call: str, arguments: tuple[Any, ...], options: dict[str, Any], counts: tuple[int, int, int]
    ) -> None:
        """`counts` are the rows that it must insert, update and delete. With an epoch, it is then repeated."""
        epoch = {"app": "model", "epoch": next(self.epochs)} if self.random.random() < 0.5 else {}
        print("Python:", call, *(each for each in arguments if isinstance(each, str | dict)), options, epoch)
        table = self.client.table(self.table.name)
        version = table.version() + bool(epoch or any(counts))
        expected = [
            ledgerline.Changed(version, *counts),
            *([ledgerline.Changed(version, skipped=True)] if epoch else []),
        ]
        try:
            results = [getattr(table, call)(*arguments, **options, **epoch) for _ in expected]
        except ledgerline.LedgerlineError as error:
            raise FailedError(str(error)) from error
        if results != expected:
            raise FailedError(f"It gave {results}, not {expected}")

    def _append_by_iceberg(self) -> None:
        """The catalog lists this version for good, since it holds the app's last epoch."""
        self._keep_rows("alter", "--property=iceberg.appends=true")
        row = {column.serial: column.choices()[2] for column in self.table.newest.columns}
        row |= {ID.serial: next(self.ids), PART.serial: PARTITION}
        epoch = {"ledgerline.app": "first", "ledgerline.epoch": "1"}
        self.table.expect("iceberg append")
        PyIceberg(self.site.url).load(self.table.name).append(to_arrow(self.table.newest.columns, [row]), epoch)
        self._note_rows([*self.table.newest.rows, row])

    def _source(self, rows: list[Row]) -> str:
        return to_spark(self.table.newest.columns, rows)

    def _spark_at_times(self, chance: float = 0.4) -> Statements | None:
        """More often than not, it has then cached the table."""
        is_chosen, caches = self.random.random() < chance, self.random.random() < 0.6
        if self.spark and is_chosen and caches:
            self.spark.cache(self.table.name)
        return self.spark if is_chosen else None

    def _update(self, column: Column, sql: Callable[[str], str], new: Callable[[Any], Any], where: Filter) -> None:
        """`sql` spells the new value in a dialect, and `new` makes it from the old one."""
        if spark := self._spark_at_times():
            clauses = f"SET {column.name} = {sql('spark')} WHERE {where.sql('spark')}"
            spark.run(self.table.name, f"UPDATE ledger.{self.table.name} {clauses}")
        else:
            self._run("update", "--set", f"{column.name} = {sql('duckdb')}", "--where", where.sql("duckdb"))
        rows = self.table.newest.rows
        self._note_rows(row | {column.serial: new(row.get(column.serial))} if where.holds(row) else row for row in rows)

    def _overwrite(self, spellings: list[overwrites.Overwrite]) -> None:
        if spark := self._spark_at_times(1):
            write, table = self.random.choice(spellings), f"ledger.{self.table.name}"
            # REPLACE WHERE goes by position.
            columns = ", ".join(field["name"] for field in self.site.describe(self.table.name)["schema"])
            query = f"SELECT {columns} FROM {self._source(write.rows)}"
            spark.run_guarded(f"SET {overwrites.MODE} = {write.mode}")
            try:
                spark.run(self.table.name, f"INSERT {write.clause.replace('{table}', table)} {query}")
            except FailedError as error:
                if not (write.is_refused() and "does not meet" in str(error)):
                    raise
                self._note(self.table.newest)
            else:
                if write.is_refused():
                    raise FailedError("An overwrite took rows outside its condition")
                self._note_rows([*(row for row in self.table.newest.rows if not write.replaces(row)), *write.rows])
            spark.run_guarded(f"RESET {overwrites.MODE}")

    def _add(self, spark: Statements | None, column: Column) -> None:
        self._alter(spark, f"--add-column={column.name} {column.kind}", f"ADD COLUMN {column.name} {column.kind}")
        self._note_columns([*self.table.newest.columns, column])

    def _alter(self, spark: Statements | None, option: str, clause: str) -> None:
        if spark:
            spark.run(self.table.name, f"ALTER TABLE ledger.{self.table.name} {clause}")
        else:
            self._run("alter", option)

    def _keep_rows(self, command: str, *arguments: str) -> None:
        self._run(command, *arguments)
        self._note(self.table.newest)

    def _note_changed(self, change: str, *changed: Column) -> None:
        self.table.expect(change)
        by_serial = {column.serial: column for column in changed}
        self._note_columns(by_serial.get(column.serial, column) for column in self.table.newest.columns)

    def _note_columns(self, columns: Iterable[Column]) -> None:
        state = replace(self.table.newest, columns=tuple(columns))
        self.touched = [column for column in state.columns if column not in self.table.newest.columns]
        self._note(state)

    def _note_rows(self, rows: Iterable[Row]) -> None:
        self._note(replace(self.table.newest, rows=tuple(rows)))

    def _note(self, state: State) -> None:
        version = self.client.table(self.table.name).version()
        print("  version", version, "has", len(state.rows), "rows")
        self.table.versions[version] = state
