"""Writes Ledgerline tables, and reads them as Arrow. Start with `connect`."""

from .client import Client, connect
from .errors import (
    BadRequestError,
    BusyError,
    ConflictError,
    CorruptError,
    ForbiddenError,
    InternalError,
    LedgerlineError,
    NotFoundError,
    NoWorkerError,
    OutcomeUnknownError,
    SchemaError,
    SpillCapExceededError,
    TooLargeError,
    UnauthorizedError,
    VersionExpiredError,
)
from .records import Appended, Change, Changed, Commit, DataFile
from .scan import Scan
from .table import Table

__all__ = [
    "Appended",
    "BadRequestError",
    "BusyError",
    "Change",
    "Changed",
    "Client",
    "Commit",
    "ConflictError",
    "CorruptError",
    "DataFile",
    "ForbiddenError",
    "InternalError",
    "LedgerlineError",
    "NoWorkerError",
    "NotFoundError",
    "OutcomeUnknownError",
    "Scan",
    "SchemaError",
    "SpillCapExceededError",
    "Table",
    "TooLargeError",
    "UnauthorizedError",
    "VersionExpiredError",
    "connect",
]
