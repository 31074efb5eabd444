"""Parses a condition of docs/conditions.md into a test of rows. Any other form is refused by name."""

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

# Gives a boolean array, or a scalar that holds for all rows.
type _Test = Callable[[pa.Table], Any]

_TOKEN = re.compile(
    r"""[xX]?'(?:[^']|'')*' | "(?:[^"]|"")*" | `(?:[^`]|``)*`
    | (?:\d+\.?\d*|\.\d+)(?:[eE][+-]?\d+)?(?!\w) | \w+ | <> | != | <= | >= | -- | /\* | :: | \S""",
    re.VERBOSE,
)
_NUMBER = re.compile(r"(?:\d+\.?\d*|\.\d+)(?:[eE][+-]?\d+)?")
_MIRRORED = {"=": "=", "<>": "<>", "<": ">", "<=": ">=", ">": "<", ">=": "<="}
_CONSTANTS: dict[str, Literal] = {"null": None, "true": True, "false": False}


@dataclass(frozen=True)
class _Reference:
    path: list[str]
    kind: pa.DataType

    def values(self, rows: pa.Table) -> pa.ChunkedArray:
        return pc.struct_field(rows[self.path[0]], self.path[1:]) if self.path[1:] else rows[self.path[0]]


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
        result = self._test(rows)
        return pa.repeat(result, rows.num_rows) if isinstance(result, pa.Scalar) else result

    def _any(self) -> _Test:
        tests = [self._all()]
        while self._take("or"):
            tests.append(self._all())
        return _joined(pc.or_kleene, tests)

    def _all(self) -> _Test:
        tests = [self._factor()]
        while self._take("and"):
            tests.append(self._factor())
        return _joined(pc.and_kleene, tests)

    def _factor(self) -> _Test:
        if self._take("not"):
            return _negated(self._factor())
        if self._take("("):
            test = self._any()
            self._expect(")")
            return test
        subject = self._operand()
        if self._tokens[-1] in _MIRRORED:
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
            return _joined(pc.and_kleene, [lower, _comparison(subject, "<=", self._operand())])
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
        return lambda rows: listed.holds(column.values(rows))

    def _like(self, column: _Reference) -> _Test:
        pattern = self._literal()
        escape = self._literal() if self._take("escape") else ""
        if not isinstance(pattern, str) or not isinstance(escape, str):
            return lambda rows: UNKNOWN
        if column.kind != pa.string():
            raise ValueError("LIKE on a column that is not a string")
        regex = like_regex(pattern, escape)
        return lambda rows: pc.match_substring_regex(column.values(rows), regex)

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


def _joined(operator: Callable[[Any, Any], Any], tests: Sequence[_Test]) -> _Test:
    if len(tests) == 1:
        return tests[0]
    return lambda rows: functools.reduce(operator, (test(rows) for test in tests))


def _negated(test: _Test) -> _Test:
    return lambda rows: pc.invert(test(rows))


def _same(column: _Reference, literal: Literal) -> _Test:
    """Equality that is never unknown."""
    if literal is None:
        return lambda rows: pc.is_null(column.values(rows))
    equal = _comparison(column, "=", literal)
    return lambda rows: pc.coalesce(equal(rows), False)


def _comparison(left: _Reference | Literal, operator: str, right: _Reference | Literal) -> _Test:
    if isinstance(right, _Reference):
        if isinstance(left, _Reference):
            raise ValueError("a comparison of two columns")
        return _comparison(right, _MIRRORED[operator], left)
    if left is None or right is None:
        return lambda rows: UNKNOWN
    if isinstance(left, _Reference):
        comparand = Comparand(right, left.kind)
        return lambda rows: comparand.compare(left.values(rows), operator)
    if not isinstance(left, Decimal | bool) or not isinstance(right, Decimal | bool):
        raise ValueError(f"{left!s} without a column")
    holds = pa.scalar(("<" if left < right else ">" if left > right else "=") in operator)
    return lambda rows: holds
