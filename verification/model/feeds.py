"""Each way to read the rows that changed."""

from collections.abc import Callable
from typing import Any

from frames import flat
from programs import Site
from readers import Spark

import ledgerline

type Feed = Callable[[str, int, int, list[str]], list[list[Any]]]
"""Takes a table, the version before the range, its last version and the names of the cells."""


def of_command(site: Site) -> Feed:
    return lambda table, after, until, names: flat(
        names, site.records("changes", table, "--rows", f"--from={after}", f"--to={until}")
    )


def of_package(client: ledgerline.Client) -> Feed:
    return lambda table, after, until, names: flat(
        names, client.table(table).changed_rows(after, until).read_all().to_pylist()
    )


def of_spark(spark: Spark) -> Feed:
    return lambda table, after, until, names: spark.select(
        names, f"ledger.{table} WITH (readChangeFeed = true, startingVersion = {after + 1}, endingVersion = {until})"
    )
