"""Each way in which Spark's SQL overwrites a part of a table."""

from collections.abc import Callable
from dataclasses import dataclass

from model import PART, Filter, Row, Term

MODE = "spark.sql.sources.partitionOverwriteMode"


@dataclass(frozen=True)
class Overwrite:
    clause: str
    """Stands between INSERT and the query, with `{table}` for the table's name."""
    rows: list[Row]
    replaces: Callable[[Row], bool]
    mode: str = "static"

    def is_refused(self) -> bool:
        return not all(map(self.replaces, self.rows))


def of_partitions(rows: list[Row]) -> list[Overwrite]:
    written = {row[PART.serial] for row in rows}

    def is_written(row: Row) -> bool:
        return row[PART.serial] in written

    return [
        Overwrite("OVERWRITE {table}", rows, is_written, "dynamic"),
        Overwrite("OVERWRITE {table} PARTITION (part)", rows, is_written, "dynamic"),
        Overwrite("OVERWRITE {table} WITH (partitionOverwriteMode = 'dynamic')", rows, is_written),
    ]


def partition_of(row: Row) -> Filter:
    value = row[PART.serial]
    return Filter((Term(PART, "IS NULL", ()) if value is None else Term(PART, "=", (value,)),))


def by_condition(rows: list[Row], where: Filter) -> list[Overwrite]:
    """Some have rows outside their condition."""
    return [
        Overwrite(clause, given, condition.holds)
        for condition in (where, partition_of(rows[0]))
        for given in (rows, [row for row in rows if condition.holds(row)])
        if given
        for clause in (
            f"INTO {{table}} REPLACE WHERE {condition.sql('spark')}",
            f"OVERWRITE {{table}} WITH (replaceWhere = {_quoted(condition.sql('spark'))})",
        )
    ]


def _quoted(text: str) -> str:
    return "'" + text.replace("\\", "\\\\").replace("'", "\\'") + "'"
