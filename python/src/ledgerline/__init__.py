"""Appends to Ledgerline tables, and reads them as Arrow. Start with `connect`."""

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
    OutcomeUnknownError,
    SchemaError,
    SpillCapExceededError,
    TooLargeError,
    UnauthorizedError,
    VersionExpiredError,
)
from .records import Change, Commit, DataFile
from .scan import Scan
from .table import Table

__all__ = [
    "BadRequestError",
    "BusyError",
    "Change",
    "Client",
    "Commit",
    "ConflictError",
    "CorruptError",
    "DataFile",
    "ForbiddenError",
    "InternalError",
    "LedgerlineError",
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
