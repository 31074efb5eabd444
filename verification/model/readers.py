"""Each way to read a version's rows."""

import json
import math
import pickle
import re
import shutil
from abc import ABC, abstractmethod
from dataclasses import dataclass
from functools import reduce
from pathlib import Path
from typing import Any

import pyiceberg.expressions as iceberg
from frames import flat
from model import Filter, Row, State, Table, Term
from programs import Shell, Site
from pyiceberg.catalog import load_catalog

import ledgerline


@dataclass(frozen=True)
class Read:
    table: Table
    version: int
    tag: str | None
    where: Filter

    @property
    def state(self) -> State:
        return self.table.versions[self.version]

    @property
    def names(self) -> list[str]:
        return [column.name for column in self.state.columns]

    @property
    def is_newest(self) -> bool:
        return self.version == max(self.table.versions)


class Reader(ABC):
    refusals: dict[str, str] = {}
    """For a kind of change, the pattern of the errors that the manual announces for it."""

    orders_zeros = False
    """Whether the reader's language puts -0.0 below 0.0, even between two literals."""

    @abstractmethod
    def rows(self, read: Read) -> list[list[Any]]: ...

    def count(self, read: Read) -> int:
        return len(self.rows(read))

    def can_read(self, read: Read) -> bool:
        return all(map(self.can_ask, read.where.terms))

    def can_ask(self, term: Term) -> bool:
        """False if the reader gets this term wrong, or fails on it, in its own format too."""
        return True

    def has_own_rule(self, term: Term, row: Row) -> bool:
        """Whether the reader's language defines this comparison otherwise than Ledgerline's."""
        return False

    def may_refuse(self, read: Read, error: Exception) -> bool:
        had = {change for change, before in read.table.changes.items() if before < read.version}
        return any(re.search(self.refusals[change], str(error)) for change in had & self.refusals.keys())


class IeeeReader(Reader):
    """One for which NaN is neither less nor greater than anything."""

    def can_ask(self, term: Term) -> bool:
        return not term.has_nan()

    def has_own_rule(self, term: Term, row: Row) -> bool:
        return term.meets_nan(row)


@dataclass
class Query(Reader):
    site: Site

    def rows(self, read: Read) -> list[list[Any]]:
        return flat(read.names, self._select("*", read))

    def count(self, read: Read) -> int:
        return int(self._select("count(*) AS n", read)[0]["n"])

    def _select(self, what: str, read: Read) -> list[dict[str, Any]]:
        at = f"--tag={read.tag}" if read.tag else f"--version={read.version}"
        sql = f"SELECT {what} FROM {read.table.name} WHERE {read.where.sql('duckdb')}"
        return self.site.records("query", "--format=json", at, sql)


@dataclass
class Package(Reader):
    client: ledgerline.Client

    def rows(self, read: Read) -> list[list[Any]]:
        where = read.where.sql("condition") if read.where.terms else None
        scan = self.client.table(read.table.name).scan(where, None if read.tag else read.version, tag=read.tag)
        return flat(read.names, scan.to_table().to_pylist())


@dataclass
class Spark(Reader):
    shell: Shell

    def rows(self, read: Read) -> list[list[Any]]:
        return self.select(read.names, f"{self.source(read)} WHERE {read.where.sql('spark')}")

    def count(self, read: Read) -> int:
        return int(self.shell.ask(f"SELECT count(*) FROM {self.source(read)} WHERE {read.where.sql('spark')}"))

    def select(self, names: list[str], source: str) -> list[list[Any]]:
        cells = ", ".join(f"CAST({name} AS STRING)" for name in names)
        return list(json.loads(self.shell.ask(f"SELECT to_json(collect_list(array({cells}))) FROM {source}")))

    def source(self, read: Read) -> str:
        return f"ledger.{read.table.name} {_as_of('', read)}"


@dataclass
class Trino(IeeeReader):
    shell: Shell

    def rows(self, read: Read) -> list[list[Any]]:
        exact = [f"CAST({c.name} AS double)" if c.kind == "float" else c.name for c in read.state.columns]
        cells = ", ".join(f"CAST({column} AS varchar)" for column in exact)
        return list(json.loads(self._select(f"json_format(CAST(array_agg(ARRAY[{cells}]) AS JSON))", read) or "[]"))

    def count(self, read: Read) -> int:
        return int(self._select("count(*)", read))

    def can_ask(self, term: Term) -> bool:
        """It misjudges a float's zeros and infinities in lists."""
        return not term.has_nan() and not (term.column.kind == "float" and term.equates(0, math.inf, -math.inf))

    def _select(self, what: str, read: Read) -> str:
        return self.shell.ask(f"SELECT {what} FROM {self.source(read)} WHERE {read.where.sql('trino')}").strip()

    def source(self, read: Read) -> str:
        schema, _, name = read.table.name.rpartition(".")
        return f'ledger."{schema or "default"}".{name} {_as_of("FOR", read)}'


class StockTrino(Trino):
    """Its Iceberg connector, on real manifests."""

    def source(self, read: Read) -> str:
        schema = read.table.name.rpartition(".")[0]
        return f'stock."{schema or "default"}"."{_named(read, "~").removeprefix(schema + ".")}"'


def _named(read: Read, mark: str) -> str:
    return read.table.name + ("" if read.is_newest else f"{mark}{read.tag or read.version}")


def _as_of(lead: str, read: Read) -> str:
    return "" if read.is_newest else f"{lead} VERSION AS OF " + (f"'{read.tag}'" if read.tag else str(read.version))


@dataclass
class PyIceberg(IeeeReader):
    url: str
    warehouse = "planned"
    refusals = {"vectors": "deletion vector", "widen": "PyIceberg would convert|does not fit into precision"}

    def rows(self, read: Read) -> list[list[Any]]:
        terms = [self._expression(term) for term in read.where.terms] or [iceberg.AlwaysTrue()]
        where = reduce(iceberg.And if read.where.joint == "AND" else iceberg.Or, terms)
        return flat(read.names, self.scan(read, where).to_arrow().to_pylist())

    def scan(self, read: Read, where: Any) -> Any:
        return self.load(_named(read, "@")).scan(where)

    def load(self, name: str) -> Any:
        catalog = load_catalog("ledger", uri=self.url + "/iceberg", warehouse=self.warehouse)
        return catalog.load_table(name if "." in name else ("default", name))

    def can_ask(self, term: Term) -> bool:
        return super().can_ask(term) and not {math.inf, -math.inf} & set(term.values)

    def may_refuse(self, read: Read, error: Exception) -> bool:
        lists_zero = any(term.equates(0) for term in read.where.terms)
        negated = [term.column.name for term in read.where.terms if term.test in ("<>", "NOT IN")]
        return (
            super().may_refuse(read, error)
            or (lists_zero and "apart from the list" in str(error))
            or any(f"lacks the column '{name}', so PyIceberg would take a negated" in str(error) for name in negated)
        )

    def has_own_rule(self, term: Term, row: Row) -> bool:
        """To Iceberg, null is in no list."""
        return term.meets_nan(row) or (term.test in ("<>", "NOT IN") and row.get(term.column.serial) is None)

    @staticmethod
    def _expression(term: Term) -> Any:
        kinds: dict[str, Any] = {
            "=": iceberg.EqualTo,
            "<>": iceberg.NotEqualTo,
            "<": iceberg.LessThan,
            "<=": iceberg.LessThanOrEqual,
            ">": iceberg.GreaterThan,
            "IN": iceberg.In,
            "NOT IN": iceberg.NotIn,
            "IS NULL": iceberg.IsNull,
            "IS NOT NULL": iceberg.NotNull,
        }
        return kinds[term.test](term.column.name, *([term.values] if "IN" in term.test else term.values))


class PyIcebergByManifests(PyIceberg):
    warehouse = "manifests"
    refusals = {"folder import": "refused-since-it-lacks-a-partition-column"}

    def can_read(self, read: Read) -> bool:
        """Its lists tell the zeros apart, and it converts a number to a file's narrower type."""
        narrow = {c.serial: c.kind for state in reversed(read.table.versions.values()) for c in state.columns}
        is_widened = any(narrow[term.column.serial] != term.column.kind for term in read.where.terms)
        may_be_widened = "widen" in read.table.changes and min(read.table.versions) > 0
        return (
            super().can_read(read)
            and not any(term.equates(0) for term in read.where.terms)
            and not (is_widened or (may_be_widened and bool(read.where.terms)))
        )


class PyIcebergBySnapshot(PyIceberg):
    """It loads the newest version, and reads the others as its snapshots."""

    def scan(self, read: Read, where: Any) -> Any:
        return self.load(read.table.name).scan(where, snapshot_id=read.version)

    def may_refuse(self, read: Read, error: Exception) -> bool:
        """It binds a filter to today's columns, and may fail on those before the catalog can refuse it."""
        names = {column.serial: column.name for column in read.table.newest.columns}
        is_renamed = any(names.get(term.column.serial) != term.column.name for term in read.where.terms)
        is_far_back = max(read.table.versions) - read.version >= 100
        return (
            super().may_refuse(read, error)
            or (is_renamed and bool(re.search("would filter by today's|Could not find field|not convert", str(error))))
            or (is_far_back and bool(re.search("too far back|Snapshot not found", str(error))))
        )


EXPORT_REFUSALS = {"widen": "as a decimal.*so a filter in Delta on Spark may miss its rows"}


def exported(site: Site, read: Read, folder: Path) -> Path:
    """Makes the folder hold the export of that version, in place of any earlier one."""
    mark = folder / "_delta_log" / f".{read.table.name}-{read.version}"
    if not mark.exists():
        if mark.parent.exists():
            shutil.rmtree(mark.parent)
        site.run(
            "export", read.table.name, f"--store={site.store}", f"--version={read.version}", f"--to-delta={folder}"
        )
        mark.touch()
    return folder


@dataclass
class DeltaOnSpark(Spark):
    site: Site
    refusals = EXPORT_REFUSALS

    def may_refuse(self, read: Read, error: Exception) -> bool:
        """It fails on a filter's number that the bytes of an older file's decimal cannot hold."""
        is_widened = read.table.changes.get("widen", read.version) < read.version
        has_number = any(term.column.kind.startswith("decimal") and term.values for term in read.where.terms)
        return super().may_refuse(read, error) or (
            is_widened and has_number and bool(re.search(r"FAILED_READ_FILE.*fromIndex\(0\) > toIndex\(-", str(error)))
        )

    def can_ask(self, term: Term) -> bool:
        """Spark's filters on Parquet files pass through a calendar that lacks this day, and tell the zeros apart."""
        return not term.equates(0) and not any(str(value).startswith("1582-10-10") for value in term.values)

    def source(self, read: Read) -> str:
        folder = self.site.folder / "exports" / f"{read.table.name}-{read.version}"
        return f"delta.`{exported(self.site, read, folder)}`"


@dataclass
class DeltaRs(IeeeReader):
    """It needs the export in the table's own folder."""

    site: Site
    shell: Shell
    engine = "delta-rs"
    orders_zeros = True
    refusals = dict.fromkeys(["vectors", "rename", "drop"], "variantShredding") | EXPORT_REFUSALS

    def rows(self, read: Read) -> list[list[Any]]:
        folder = exported(self.site, read, Path(self.site.describe(read.table.name)["location"]))
        return list(json.loads(self.shell.ask(self.engine, str(folder), read.names, pickle.dumps(read.where).hex())))


class Polars(DeltaRs):
    engine = "polars"
    orders_zeros = False
    refusals = {
        **dict.fromkeys(["vectors", "rename", "drop", "null partition"], "(?i)variantShredding|column ?mapping"),
        "iceberg import": "columnMapping",
        "iceberg append": "SchemaError.*incoming: Int32 != target: Int(8|16)",
        "widen": EXPORT_REFUSALS["widen"] + "|SchemaError.*Decimal",
    }

    def can_ask(self, term: Term) -> bool:
        """It fails on a struct's field for which no file has statistics."""
        return "." not in term.column.name
