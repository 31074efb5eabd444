"""The way in: coordinators, and their tables."""

import contextlib
import json
import os
from collections.abc import Mapping, Sequence
from datetime import timedelta

from . import _arguments
from ._comments import with_comments
from ._input import schema_of
from ._routes import TableRoutes
from ._schema import schema_json
from ._transport import Request, Transport, is_json
from .errors import BadRequestError, CorruptError
from .table import Table


class Client:
    """Comes from `connect`. Threads may share it, it can be pickled, and it needs no closing."""

    def __init__(self, transport: Transport) -> None:
        self._transport = transport

    def table(self, name: str) -> Table:
        routes = TableRoutes(self._transport, name)
        routes.describe()
        return Table(name, routes)

    def tables(self, namespace: str | None = None) -> list[str]:
        """Full names, sorted. A namespace is what comes before a name's last dot, or `default` if it has none."""
        if not isinstance(namespace, str | None):
            raise BadRequestError(f"'namespace' must be text, not {type(namespace).__name__}.")
        names = self._transport.send(Request("GET", "/v1/tables", is_whole=is_json)).json()["tables"]
        if namespace == "default":
            return sorted(name for name in names if "." not in name)
        return sorted(
            name for name in names if namespace is None or ("." in name and name.rpartition(".")[0] == namespace)
        )

    def create_table(
        self,
        name: str,
        schema: object,
        partition_by: str | Sequence[str] = (),
        *,
        index_columns: str | Sequence[str] = (),
        key_columns: str | Sequence[str] = (),
        upkeep: str | None = None,
        cluster_by: str | Sequence[str] = (),
        target_size: int | str | None = None,
        deletion_vectors: bool = False,
        retention: timedelta | str | None = None,
        checkpoint_interval: int | None = None,
        properties: Mapping[str, str] | None = None,
        comment: str | None = None,
        column_comments: Mapping[str, str] | None = None,
    ) -> Table:
        """Makes an empty table, with the settings of the command `create`. Raises ConflictError if it exists.

        `schema` is one of Arrow or Polars, or an Arrow table or a DataFrame, whose rows are not appended.
        """
        routes = TableRoutes(self._transport, name)
        settings = {
            "comment": _arguments.comment(comment),
            "upkeep": upkeep,
            "clusterBy": ",".join(_arguments.names("cluster_by", cluster_by)) or None,
            "targetFileSize": None if target_size is None else str(target_size),
            "deletionVectors": "true" if _arguments.flag("deletion_vectors", deletion_vectors) else None,
        }
        definition = {
            "schema": with_comments(schema_json(schema_of(schema)), column_comments or {}),
            "partitionBy": _arguments.names("partition_by", partition_by),
            "indexColumns": _arguments.names("index_columns", index_columns),
            "keyColumns": _arguments.names("key_columns", key_columns),
            "retention": _arguments.period("retention", retention),
            "checkpointInterval": _arguments.optional_count("checkpoint_interval", checkpoint_interval),
            "properties": _arguments.properties(properties or {}, settings),
        }
        routes.send(Request("PUT", "", json.dumps(definition).encode(), is_write=True))
        return Table(name, routes)

    def drop_table(self, name: str) -> None:
        """As the command `drop`. Raises NotFoundError if there is no such table."""
        routes = TableRoutes(self._transport, name)
        # With the table's id, a copy that is held up cannot reach the next of its name. A damaged one tells none.
        with contextlib.suppress(CorruptError):
            routes.describe()
        routes.send(Request("DELETE", "", is_write=True))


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
    return Client(Transport(urls.split(",") if isinstance(urls, str) else urls, token, ca_cert, retry_seconds))
