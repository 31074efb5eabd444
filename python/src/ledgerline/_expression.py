"""Takes an expression of pyarrow apart, and finds a condition that it implies."""

import re
from dataclasses import dataclass

import pyarrow as pa
import pyarrow.dataset as ds

from ._filters import UNKNOWN, Field, Filter, both, either

OPERATORS = {"equal": "=", "not_equal": "<>", "less": "<", "less_equal": "<=", "greater": ">", "greater_equal": ">="}
_STEP = re.compile(r"^(\w+): '(.*?)'$", re.MULTILINE | re.DOTALL)


@dataclass(frozen=True)
class Reference:
    path: tuple[str, ...]
    field: Field


@dataclass(frozen=True)
class Call:
    function: str
    arguments: list["Node"]
    """The function's options, if it has any, are the last."""


type Node = Call | Reference | pa.Scalar


def parse(expression: ds.Expression, schema: pa.Schema) -> Node | None:
    """None if it is not understood.

    Arrow shows an expression only as it pickles it: the steps are a schema's metadata, and the literals its columns.
    """
    try:
        [saved] = expression.__reduce__()[1]
        literals = pa.ipc.open_file(saved).get_batch(0)
        # Only the text has a key more than once. In it, a quote before a line break ends a step.
        if not any("'\n" in str(field) for field in schema):
            text = literals.schema.to_string(truncate_metadata=False).partition("-- schema metadata --")[2]
            return _Steps(_STEP.findall(text), literals, schema).next()
    except (pa.ArrowException, ValueError, LookupError, RecursionError):
        pass
    return None


class _Steps:
    def __init__(self, steps: list[tuple[str, str]], literals: pa.RecordBatch, schema: pa.Schema) -> None:
        self._steps, self._literals, self._schema = steps[::-1], literals, schema

    def next(self) -> Node:
        match self._steps.pop():
            case "literal" | "options", column:
                return self._literals.column(int(column))[0]
            case "field_ref", name:
                return self._reference([name])
            case "nested_field_ref", count:
                return self._reference([self._steps.pop()[1] for _ in range(int(count))])
            case "call", function:
                arguments: list[Node] = []
                while self._steps[-1][0] != "end":
                    match argument := self.next():
                        case Call("and_kleene" | "or_kleene" as inner, chain) if inner == function:
                            arguments += chain
                        case _:
                            arguments.append(argument)
                self._steps.pop()
                return Call(function, arguments)
        raise ValueError("an unknown step")

    def _reference(self, path: list[str]) -> Reference:
        field = Field.named(path[0], self._schema)
        for name in path[1:]:
            field = field and field.member(name)
        if field is None:
            raise LookupError(path)
        return Reference(tuple(path), field)


def columns_in(node: Node) -> list[str]:
    if isinstance(node, Call):
        return [name for each in node.arguments for name in columns_in(each)]
    return [node.path[0]] if isinstance(node, Reference) else []


def implied_by(node: Node) -> Filter:
    """It holds whether NaN is the greatest number, as in SQL, or fails every comparison, as in Arrow."""
    match node:
        case Reference(_, field):
            return field.compared("=", pa.scalar(True))
        case Call("and_kleene", sides):
            return both([implied_by(each) for each in sides])
        case Call("or_kleene", sides):
            return either([implied_by(each) for each in sides])
        case Call("invert", [inner]):
            return ~implied_by(inner)
        case Call(function, [Reference(_, field), pa.Scalar() as value]) if function in OPERATORS:
            return field.compared(OPERATORS[function], value)
        case Call("is_valid", [Reference(_, field)]):
            return ~field.is_null()
        case Call("is_null", [Reference(_, field), pa.Scalar() as options]) if not options["nan_is_null"].as_py():
            return field.is_null()
        case Call("is_in", [Reference(_, field), pa.Scalar() as options]):
            return field.among(options["value_set"].values)
    return UNKNOWN
