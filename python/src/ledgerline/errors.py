"""One exception for each of the API's error codes."""

from typing import ClassVar


class LedgerlineError(Exception):
    """`code` is stable, and the message names the cause and the remedy."""

    code: ClassVar[str]


class BadRequestError(LedgerlineError):
    code = "bad_request"


class SchemaError(BadRequestError):
    """Rows do not fit the table. Nothing was written."""


class UnauthorizedError(LedgerlineError):
    code = "unauthorized"


class ForbiddenError(LedgerlineError):
    code = "forbidden"


class NotFoundError(LedgerlineError):
    code = "not_found"


class ConflictError(LedgerlineError):
    code = "conflict"


class VersionExpiredError(LedgerlineError):
    code = "version_expired"


class TooLargeError(LedgerlineError):
    code = "too_large"


class CorruptError(LedgerlineError):
    code = "corrupt"


class InternalError(LedgerlineError):
    code = "internal"


class BusyError(LedgerlineError):
    """Nothing was committed. Try again."""

    code = "busy"


class NoWorkerError(BusyError):
    """The change needs a `ledgerline worker`, and none is running."""


class OutcomeUnknownError(LedgerlineError):
    """The write may have landed, so a blind repeat may double it."""

    code = "outcome_unknown"


class SpillCapExceededError(LedgerlineError):
    code = "spill_cap_exceeded"


BY_CODE = {kind.code: kind for kind in LedgerlineError.__subclasses__()}
