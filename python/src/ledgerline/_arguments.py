"""Refuses an argument of the wrong kind by its name, before anything is stored or sent."""

import operator
from collections.abc import Iterable, Mapping
from datetime import timedelta
from typing import Any

from .errors import BadRequestError


def require_writer(app: object, epoch: object, author: object) -> None:
    if (app is None) != (epoch is None):
        raise BadRequestError("Give both 'app' and 'epoch', or neither.")
    optional_count("epoch", epoch)
    for argument, value in {"app": app, "author": author}.items():
        if value is not None:
            _text(argument, value, "text")


def sql(argument: str, value: object) -> str:
    text = _text(argument, value, "SQL text")
    if not text.strip():
        raise BadRequestError(f"'{argument}' is empty. Give SQL text.")
    return text


def optional_sql(argument: str, value: object) -> str | None:
    return None if value is None else sql(argument, value)


def comment(value: object) -> str | None:
    """None if it is empty."""
    if not isinstance(value, str | None):
        raise _misfit("comment", value, "text or None")
    return value or None


def assignments(values: object) -> dict[str, str]:
    if not isinstance(values, Mapping) or not values:
        raise BadRequestError("""Give at least one column with its value as SQL text, as in {"status": "'lost'"}.""")
    return {_text("values", name, "keyed by names"): sql(str(name), value) for name, value in values.items()}


def names(argument: str, value: object) -> list[str]:
    listed = list(value) if isinstance(value, Iterable) and not isinstance(value, str) else [value]
    return [_text(argument, name, "a column's name, or a list of names") for name in listed]


def flag(argument: str, value: object) -> bool:
    if not isinstance(value, bool):
        raise _misfit(argument, value, "True or False")
    return value


def optional_count(argument: str, value: Any) -> int | None:
    if value is None:
        return None
    if isinstance(value, bool) or not hasattr(value, "__index__"):
        raise _misfit(argument, value, "a whole number")
    if not 0 <= value < 2**63:
        raise BadRequestError(f"'{argument}' must be from 0 to 2**63 - 1, not {value}.")
    return operator.index(value)


def period(argument: str, value: object) -> str | None:
    if isinstance(value, timedelta):
        return f"P{value.days}DT{value.seconds}.{value.microseconds:06d}S"
    return None if value is None else _text(argument, value, "a timedelta, or text such as P30D")


def properties(given: object, settings: Mapping[str, object]) -> dict[str, str]:
    """With those settings that are not None."""
    if not isinstance(given, Mapping):
        raise _misfit("properties", given, "a dict of texts")
    stated = {name: value for name, value in settings.items() if value is not None}
    if twice := stated.keys() & given.keys():
        raise BadRequestError(f"The setting '{min(twice)}' is given by its argument, and among the properties too.")
    return {
        _text("properties", name, "keyed by names"): _text(name, value, "text")
        for name, value in {**given, **stated}.items()
    }


def _text(argument: str, value: object, kind: str) -> str:
    if not isinstance(value, str):
        raise _misfit(argument, value, kind)
    try:
        value.encode()
    except UnicodeError:
        raise BadRequestError(f"'{argument}' holds half a character (an unpaired surrogate).") from None
    return value


def _misfit(argument: str, value: object, kind: str) -> BadRequestError:
    return BadRequestError(f"'{argument}' must be {kind}, not {type(value).__name__}.")
