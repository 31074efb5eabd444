"""Commits new rows once."""

from typing import Any

import pyarrow as pa

from ._new_files import NewFiles, lay_out
from ._routes import TableRoutes, target
from ._transport import Request, is_json
from .records import Appended


def append(routes: TableRoutes, rows: pa.Table, options: dict[str, Any]) -> Appended:
    table = routes.describe()
    stored_after = routes.position()
    laid_out = lay_out(rows, table)
    if not laid_out and options["epoch"] is None:
        return Appended(table["version"])
    files = NewFiles(laid_out, table, routes.now_millis())

    has_just_looked = files.finds_all()
    headers = {"Ledgerline-Files-Seen": "true"} if has_just_looked else {}

    def require_files() -> None:
        nonlocal has_just_looked
        if not has_just_looked:
            files.require()
        has_just_looked = False

    route = target("/commits", storedAfter=stored_after, schemaVersion=table["version"], **options)
    request = Request(
        "POST", route, files.actions(), headers, is_write=True, is_whole=is_json, before_attempt=require_files
    )
    result = routes.send(request).json()
    if not result.get("skipped"):
        files.keep(result["version"])
    return Appended(result["version"], result.get("skipped", False))
