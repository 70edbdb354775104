"""Typed predicates, as the API takes them. Values never pass through the text of a query."""

import base64
import datetime as dt
import decimal
import math
import numbers
import uuid
from collections.abc import Iterable
from dataclasses import dataclass
from typing import NoReturn

import pyarrow as pa

from ._arguments import instance, name
from ._nodes import Message


@dataclass(frozen=True)
class Predicate:
    """Chooses rows. Make one with tamp.column, and join several with & and |. As in SQL, a null passes no comparison."""

    _message: Message

    def __and__(self, other: "Predicate") -> "Predicate":
        return self._joined("OPERATOR_AND", other)

    def __or__(self, other: "Predicate") -> "Predicate":
        return self._joined("OPERATOR_OR", other)

    def __bool__(self) -> NoReturn:
        raise TypeError('"and", "or", "not" and "a < b < c" would lose a part of the predicate. Use & and |')

    def _joined(self, operator: str, other: "Predicate") -> "Predicate":
        parts = self._message, instance("the other side", other, Predicate, "a predicate, in brackets")._message
        operands = [leaf for part in parts for leaf in (part["operands"] if part["operator"] == operator else [part])]
        return Predicate({"operator": operator, "operands": operands})


@dataclass(frozen=True, eq=False)
class Column:
    """Comparing it with a value gives a Predicate."""

    name: str

    def __eq__(self, value: object) -> Predicate:  # type: ignore[override]
        return self._test("EQUAL", [value])

    def __ne__(self, value: object) -> Predicate:  # type: ignore[override]
        return self._test("NOT_EQUAL", [value])

    def __lt__(self, value: object) -> Predicate:
        return self._test("LESS", [value])

    def __le__(self, value: object) -> Predicate:
        return self._test("LESS_OR_EQUAL", [value])

    def __gt__(self, value: object) -> Predicate:
        return self._test("GREATER", [value])

    def __ge__(self, value: object) -> Predicate:
        return self._test("GREATER_OR_EQUAL", [value])

    def __hash__(self) -> int:
        return hash(self.name)

    def isin(self, values: Iterable[object]) -> Predicate:
        if isinstance(values, str | bytes):
            raise TypeError("isin takes a list of values, and not one value")
        return self._test("IN", values)

    def is_null(self) -> Predicate:
        return self._test("IS_NULL", [])

    def is_not_null(self) -> Predicate:
        return self._test("IS_NOT_NULL", [])

    def _test(self, operator: str, values: Iterable[object]) -> Predicate:
        return Predicate({"operator": f"OPERATOR_{operator}", "column": self.name, "values": list(map(_value, values))})


def column(column_name: str) -> Column:
    """Names a top-level column, as in tamp.column("user") == "u3"."""
    return Column(name("the column", column_name))


def _value(value: object) -> Message:
    match value.as_py() if isinstance(value, pa.Scalar) else value:
        case bool() as truth:
            return {"boolean": truth}
        case numbers.Integral() | decimal.Decimal() as number:
            return {"decimal": str(number if isinstance(number, decimal.Decimal) else int(number))}
        case float() as real if math.isfinite(real):
            return {"decimal": repr(float(real))}  # So 0.1 finds itself among floats of 32 bits too.
        case float() as real:
            return {"real": "NaN" if math.isnan(real) else "Infinity" if real > 0 else "-Infinity"}
        case str() as text:
            return {"text": text}
        case uuid.UUID() as identifier:
            return {"text": str(identifier)}
        case bytes() as data:
            return {"binary": base64.b64encode(data).decode()}
        case dt.date() | dt.time() as time:
            return {"text": time.isoformat()}
        case dt.timedelta() as span:
            nanos = span.microseconds * 1000 + getattr(span, "nanoseconds", 0)
            return {"time": {"seconds": span.days * 86_400 + span.seconds, "nanos": nanos}}
    raise TypeError(f"a predicate cannot have a {type(value).__name__}. To find nulls, use is_null()")
