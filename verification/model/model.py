"""What a table must hold at each version, and which of its rows a filter must give."""

import math
import operator
from collections import Counter
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field
from functools import partial
from random import Random
from typing import Any

from values import PARTITIONS, TYPES, literal, parse

type Row = dict[int, Any]
"""Values by the serial of their column, which no rename changes and no new column takes."""

COMPARISONS = {"=": operator.eq, "<>": operator.ne, "<": operator.lt, "<=": operator.le, ">": operator.gt}


@dataclass(frozen=True)
class Column:
    serial: int
    name: str
    """A struct's field is `box.NAME`."""
    kind: str

    def choices(self) -> list[Any]:
        if self == ID:
            return list(range(40))
        return PARTITIONS if self == PART else [*TYPES[self.kind][1], None]


ID = Column(0, "id", "long")
PART = Column(1, "part", "string")


@dataclass(frozen=True)
class State:
    columns: tuple[Column, ...]
    rows: tuple[Row, ...]

    def cells(self, rows: Iterable[Row]) -> list[list[Any]]:
        return [[row.get(column.serial) for column in self.columns] for row in rows]

    def texts(self, cells: Sequence[object]) -> tuple[str, ...]:
        """A form of a row in which NaN equals itself, and the two zeros differ."""
        return tuple(repr(parse(column.kind, cell)) for column, cell in zip(self.columns, cells, strict=True))

    def tally(self, rows: Iterable[Sequence[object]]) -> Counter[tuple[str, ...]]:
        return Counter(map(self.texts, rows))


@dataclass
class Table:
    name: str
    versions: dict[int, State]
    tags: dict[str, int] = field(default_factory=dict)
    changes: dict[str, int] = field(default_factory=dict)
    """For each kind of change for which a reader may refuse it, the last version without one."""
    restores: set[int] = field(default_factory=set)
    """The versions that show a changed row as a delete and an insert."""
    erasures: set[int] = field(default_factory=set)
    """The empty versions with which erasures have ended. The feed has them, although the version before is gone."""

    def expect(self, change: str) -> None:
        self.changes.setdefault(change, max(self.versions))

    @property
    def newest(self) -> State:
        return self.versions[max(self.versions)]


@dataclass(frozen=True)
class Term:
    column: Column
    test: str
    values: tuple[Any, ...]

    @staticmethod
    def draw(random: Random, column: Column) -> "Term":
        test = random.choice([*COMPARISONS, "=", "IN", "IN", "NOT IN", "NOT IN", "IS NULL", "IS NOT NULL"])
        values = [value for value in column.choices() if value is not None]
        count = 0 if "NULL" in test else random.randint(2, min(5, len(values))) if "IN" in test else 1
        return Term(column, test, tuple(random.sample(values, count)))

    def sql(self, dialect: str) -> str:
        values = ", ".join(literal(self.column.kind, value, dialect) for value in self.values)
        return f"{self.column.name} {self.test} " + (f"({values})" if "IN" in self.test else values)

    def holds(self, row: Row, orders_zeros: bool = False) -> bool:
        rank = partial(_rank, orders_zeros=orders_zeros)
        value = row.get(self.column.serial)
        if "NULL" in self.test or value is None:
            return self.test == ("IS NULL" if value is None else "IS NOT NULL")
        if "IN" in self.test:
            return (rank(value) in map(rank, self.values)) == (self.test == "IN")
        return bool(COMPARISONS[self.test](rank(value), rank(self.values[0])))

    def meets_nan(self, row: Row) -> bool:
        return bool(self.values) and _rank(row.get(self.column.serial))[0]

    def has_nan(self) -> bool:
        return any(_rank(value)[0] for value in self.values)

    def equates(self, *numbers: float) -> bool:
        """Whether it tests for one of these floating-point numbers. Engines turn such tests into lists."""
        is_test = self.test in ("=", "<>", "IN", "NOT IN") and self.column.kind in ("float", "double")
        return is_test and any(value in numbers for value in self.values)


def _rank(value: Any, orders_zeros: bool = False) -> tuple[bool, Any, float]:
    """NaN is the greatest number."""
    if not isinstance(value, float):
        return False, value, 0
    return (True, 0, 0) if math.isnan(value) else (False, value, math.copysign(1, value) if orders_zeros else 0)


@dataclass(frozen=True)
class Filter:
    terms: tuple[Term, ...] = ()
    joint: str = "AND"

    @staticmethod
    def draw(random: Random, columns: Sequence[Column]) -> "Filter":
        terms = [Term.draw(random, random.choice(columns)) for _ in range(random.choice([1, 1, 2]))]
        return Filter(tuple(terms), random.choice(["AND", "OR"]))

    def sql(self, dialect: str) -> str:
        return f" {self.joint} ".join(term.sql(dialect) for term in self.terms) or "true"

    def holds(self, row: Row, orders_zeros: bool = False) -> bool:
        return (all if self.joint == "AND" else any)(term.holds(row, orders_zeros) for term in self.terms)
