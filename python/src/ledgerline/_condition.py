"""Parses a condition of docs/conditions.md into a test of rows and of bounds. Any other form is refused by name."""

import functools
import re
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from decimal import Decimal
from typing import Any

import pyarrow as pa
import pyarrow.compute as pc

from ._schema import Column, find
from ._terms import UNKNOWN, Comparand, Literal, ValueList, date_micros, like_regex
from ._values import micros_of
from .errors import BadRequestError

type Bounds = Callable[..., tuple[pa.Array, pa.Array] | None]
"""For the steps of a path, the least and greatest value in each of some groups of rows, as far as they are known."""

_TOKEN = re.compile(
    r"""[xX]?'(?:[^']|'')*' | "(?:[^"]|"")*" | `(?:[^`]|``)*`
    | (?:\d+\.?\d*|\.\d+)(?:[eE][+-]?\d+)?(?!\w) | \w+ | <> | != | <= | >= | -- | /\* | :: | \S""",
    re.VERBOSE,
)
_NUMBER = re.compile(r"(?:\d+\.?\d*|\.\d+)(?:[eE][+-]?\d+)?")
MIRRORED = {"=": "=", "<>": "<>", "<": ">", "<=": ">=", ">": "<", ">=": "<="}
_OPPOSITE = {"=": "<>", "<>": "=", "<": ">=", "<=": ">", ">": "<=", ">=": "<"}
_CONSTANTS: dict[str, Literal] = {"null": None, "true": True, "false": False}


@dataclass(frozen=True)
class _Test:
    """Each part gives a boolean array, or a scalar that holds for all. Of bounds, only false says anything."""

    of_rows: Callable[[pa.Table], Any]
    may_be_true: Callable[[Bounds], Any] = lambda bounds: UNKNOWN
    may_be_false: Callable[[Bounds], Any] = lambda bounds: UNKNOWN
    is_look_up: bool = False


_NEVER_KNOWN = _Test(lambda rows: UNKNOWN)


@dataclass(frozen=True)
class _Reference:
    path: list[str]
    kind: pa.DataType

    def values(self, rows: pa.Table) -> pa.ChunkedArray:
        return pc.struct_field(rows[self.path[0]], self.path[1:]) if self.path[1:] else rows[self.path[0]]

    def by_bounds(self, test: Callable[[pa.Array, pa.Array], pa.Array]) -> Callable[[Bounds], Any]:
        return lambda bounds: UNKNOWN if (known := bounds(*self.path)) is None else test(*known)


class Condition:
    def __init__(self, sql: str, columns: Sequence[Column]) -> None:
        self.column_names: set[str] = set()
        self._columns = columns
        self._tokens = ["", *reversed(["<>" if each == "!=" else each for each in _TOKEN.findall(sql)])]
        try:
            self._test = self._any()
            self._expect("")
        except (ValueError, ArithmeticError) as form:
            raise BadRequestError(
                f"The Python package cannot apply this part of the condition to rows: {form}."
                " Write it as the table in docs/conditions.md does, without casts or comments."
            ) from None

    def matches(self, rows: pa.Table) -> pa.ChunkedArray:
        """True, false or null for each row."""
        return _for_each(self._test.of_rows(rows), rows.num_rows)

    def may_match(self, bounds: Bounds, groups: int) -> list[int]:
        """The groups of rows that their bounds do not rule out."""
        verdicts = _for_each(self._test.may_be_true(bounds), groups).to_pylist()
        return [group for group, verdict in enumerate(verdicts) if verdict is not False]

    @property
    def is_look_up(self) -> bool:
        """Whether it asks for single values of a column, which most groups of rows are likely to lack."""
        return self._test.is_look_up

    def _any(self) -> _Test:
        tests = [self._all()]
        while self._take("or"):
            tests.append(self._all())
        return _either(tests)

    def _all(self) -> _Test:
        tests = [self._factor()]
        while self._take("and"):
            tests.append(self._factor())
        return _both(tests)

    def _factor(self) -> _Test:
        if self._take("not"):
            return _negated(self._factor())
        if self._take("("):
            test = self._any()
            self._expect(")")
            return test
        subject = self._operand()
        if self._tokens[-1] in MIRRORED:
            return _comparison(subject, self._tokens.pop(), self._operand())
        is_test = self._take("is")
        negated = self._take("not")
        test = self._is(_reference(subject)) if is_test else self._predicate(subject)
        return _negated(test) if negated else test

    def _is(self, column: _Reference) -> _Test:
        if self._take("distinct"):
            self._expect("from")
            return _negated(_same(column, self._literal()))
        return _same(column, self._literal())

    def _predicate(self, subject: _Reference | Literal) -> _Test:
        if self._take("between"):
            lower = _comparison(subject, ">=", self._operand())
            self._expect("and")
            return _both([lower, _comparison(subject, "<=", self._operand())])
        if self._take("in"):
            return self._in(_reference(subject))
        if self._take("like"):
            return self._like(_reference(subject))
        if self._tokens[-1].lower() not in ("", ")", "and", "or"):
            raise ValueError(self._tokens[-1])
        if isinstance(subject, _Reference) and subject.kind != pa.bool_():
            raise ValueError(f"'{'.'.join(subject.path)}' by itself, or in parentheses")
        return _comparison(subject, "=", True)

    def _in(self, column: _Reference) -> _Test:
        self._expect("(")
        literals = [self._literal()]
        while self._take(","):
            literals.append(self._literal())
        self._expect(")")
        listed = ValueList(literals, column.kind)
        return _Test(lambda rows: listed.holds(column.values(rows)), column.by_bounds(listed.may_hold), is_look_up=True)

    def _like(self, column: _Reference) -> _Test:
        pattern = self._literal()
        escape = self._literal() if self._take("escape") else ""
        if not isinstance(pattern, str) or not isinstance(escape, str):
            return _NEVER_KNOWN
        if column.kind != pa.string():
            raise ValueError("LIKE on a column that is not a string")
        regex = like_regex(pattern, escape)
        return _Test(lambda rows: pc.match_substring_regex(column.values(rows), regex))

    def _operand(self) -> _Reference | Literal:
        token = self._tokens[-1]
        is_name = re.fullmatch(r"(?s)[\"`].+|\w+", token) and not _NUMBER.fullmatch(token)
        if not is_name or token.lower() in _CONSTANTS or self._tokens[-2].startswith("'"):
            return self._literal()
        if self._tokens[-2] == "(":
            raise ValueError(f"{token}(")
        steps = [find(self._columns, _name(self._tokens.pop()))]
        while self._take("."):
            steps.append(find(steps[-1].children, _name(self._tokens.pop())))
        self.column_names.add(steps[0].name)
        return _Reference([step.name for step in steps], steps[-1].arrow_type())

    def _literal(self) -> Literal:
        token = self._tokens.pop()
        word = token.lower()
        if word in _CONSTANTS:
            return _CONSTANTS[word]
        if token in ("+", "-") and _NUMBER.fullmatch(self._tokens[-1]):
            return Decimal(token + self._tokens.pop())
        if _NUMBER.fullmatch(token):
            return Decimal(token)
        if token.startswith("'"):
            return _unquoted(token)
        if word.startswith("x'"):
            return bytes.fromhex(token[2:-1])
        if word in ("date", "timestamp", "timestamptz", "timestamp_ntz") and self._tokens[-1].startswith("'"):
            return (date_micros if word == "date" else micros_of)(_unquoted(self._tokens.pop()))
        raise ValueError(token or "its end")

    def _take(self, word: str) -> bool:
        found = self._tokens[-1].lower() == word
        if found:
            self._tokens.pop()
        return found

    def _expect(self, word: str) -> None:
        if not self._take(word):
            raise ValueError(self._tokens[-1] or "its end")


def _unquoted(token: str) -> str:
    return token[1:-1].replace(2 * token[0], token[0])


def _name(token: str) -> str:
    return _unquoted(token) if token.startswith(('"', "`")) else token


def _reference(operand: _Reference | Literal) -> _Reference:
    if not isinstance(operand, _Reference):
        raise ValueError(f"{operand!s} in place of a column")
    return operand


def _for_each(result: Any, count: int) -> Any:
    return pa.repeat(result, count) if isinstance(result, pa.Scalar) else result


def _joined[T](operator: Callable[[Any, Any], Any], parts: Sequence[Callable[[T], Any]]) -> Callable[[T], Any]:
    return lambda given: functools.reduce(operator, (part(given) for part in parts))


def _both(tests: Sequence[_Test]) -> _Test:
    return _combined(tests, pc.and_kleene, pc.or_kleene, any(test.is_look_up for test in tests))


def _either(tests: Sequence[_Test]) -> _Test:
    return _combined(tests, pc.or_kleene, pc.and_kleene, all(test.is_look_up for test in tests))


def _combined(tests: Sequence[_Test], operator: Any, its_dual: Any, is_look_up: bool) -> _Test:
    if len(tests) == 1:
        return tests[0]
    return _Test(
        _joined(operator, [test.of_rows for test in tests]),
        _joined(operator, [test.may_be_true for test in tests]),
        _joined(its_dual, [test.may_be_false for test in tests]),
        is_look_up,
    )


def _negated(test: _Test) -> _Test:
    return _Test(lambda rows: pc.invert(test.of_rows(rows)), test.may_be_false, test.may_be_true)


def _same(column: _Reference, literal: Literal) -> _Test:
    """Equality that is never unknown."""
    if literal is None:
        return _Test(lambda rows: pc.is_null(column.values(rows)))
    equal = _comparison(column, "=", literal)
    return _Test(lambda rows: pc.coalesce(equal.of_rows(rows), False), equal.may_be_true, is_look_up=equal.is_look_up)


def _comparison(left: _Reference | Literal, operator: str, right: _Reference | Literal) -> _Test:
    if isinstance(right, _Reference):
        if isinstance(left, _Reference):
            raise ValueError("a comparison of two columns")
        return _comparison(right, MIRRORED[operator], left)
    if left is None or right is None:
        return _NEVER_KNOWN
    if isinstance(left, _Reference):
        comparand = Comparand(right, left.kind)
        return _Test(
            lambda rows: comparand.compare(left.values(rows), operator),
            left.by_bounds(functools.partial(comparand.may_compare, operator=operator)),
            left.by_bounds(functools.partial(comparand.may_compare, operator=_OPPOSITE[operator])),
            operator == "=",
        )
    if not isinstance(left, Decimal | bool) or not isinstance(right, Decimal | bool):
        raise ValueError(f"{left!s} without a column")
    holds = pa.scalar(("<" if left < right else ">" if left > right else "=") in operator)
    return _Test(lambda rows: holds)
