"""The way in: coordinators, and their tables."""

import json
import os
from collections.abc import Sequence

import pyarrow as pa

from ._routes import TableRoutes
from ._schema import schema_json
from ._transport import Request, Transport
from .table import Table


class Client:
    """Comes from `connect`. Threads may share it, and it needs no closing."""

    def __init__(self, transport: Transport) -> None:
        self._transport = transport

    def table(self, name: str) -> Table:
        routes = TableRoutes(self._transport, name)
        routes.describe()
        return Table(name, routes)

    def create_table(
        self,
        name: str,
        schema: pa.Schema,
        partition_by: Sequence[str] = (),
        *,
        index_columns: Sequence[str] = (),
        key_columns: Sequence[str] = (),
    ) -> Table:
        """Raises ConflictError if the table exists."""
        routes = TableRoutes(self._transport, name)
        given = {"partitionBy": partition_by, "indexColumns": index_columns, "keyColumns": key_columns}
        lists = {key: [names] if isinstance(names, str) else list(names) for key, names in given.items()}
        definition = json.dumps({"schema": schema_json(schema), **lists})
        routes.send(Request("PUT", "", definition.encode(), is_write=True))
        return Table(name, routes)


def connect(
    urls: str | Sequence[str] | None = None,
    *,
    token: str | None = None,
    ca_cert: str | None = None,
    retry_seconds: float = 60,
) -> Client:
    """Takes coordinators' URLs as a list, or with commas between them. Sends nothing yet.

    The defaults are LEDGERLINE_COORDINATOR, LEDGERLINE_TOKEN and LEDGERLINE_CA_CERT. A request is repeated, at each
    coordinator in turn, for `retry_seconds` from its first failure.
    """
    if urls is None:
        urls = os.environ.get("LEDGERLINE_COORDINATOR") or "http://127.0.0.1:7420"
    token = (token or os.environ.get("LEDGERLINE_TOKEN", "")).strip()
    ca_cert = ca_cert or os.environ.get("LEDGERLINE_CA_CERT") or None
    return Client(Transport(urls.split(",") if isinstance(urls, str) else urls, token, ca_cert, retry_seconds))
