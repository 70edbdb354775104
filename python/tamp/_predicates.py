"""Typed predicates, as the API takes them. Values never pass through the text of a query."""

import base64
import contextlib
import decimal
import math
from collections.abc import Iterable, Mapping
from dataclasses import dataclass
from typing import NoReturn

import pyarrow as pa

from ._arguments import instance, name
from ._columns import plain, schema_of
from ._errors import RefusedError
from ._literals import Time, Value, check_time, value_of
from ._nodes import Message
from ._options import Options
from ._schemas import Schemas


@dataclass(frozen=True)
class Predicate:
    """Chooses rows. Make one with tamp.column, and join several with & and |. As in SQL, a null passes no comparison."""

    _message: Message
    # Each time that it has, after the name of its column.
    _times: tuple[tuple[str, Time], ...] = ()

    def __and__(self, other: "Predicate") -> "Predicate":
        return self._joined("OPERATOR_AND", other)

    def __or__(self, other: "Predicate") -> "Predicate":
        return self._joined("OPERATOR_OR", other)

    def __bool__(self) -> NoReturn:
        raise TypeError('"and", "or", "not" and "a < b < c" would lose a part of the predicate. Use & and |')

    def _joined(self, operator: str, other: "Predicate") -> "Predicate":
        parts = self._message, instance("the other side", other, Predicate, "a predicate, in brackets")._message
        operands = [leaf for part in parts for leaf in (part["operands"] if part["operator"] == operator else [part])]
        return Predicate({"operator": operator, "operands": operands}, self._times + other._times)

    def _message_for(self, spec: Message, schemas: Schemas) -> Message:
        """The cluster judges all but times."""
        columns = Options.of_table(spec).columns if self._times else {}
        schema = schema_of({tested: columns[tested] for tested, _ in self._times if tested in columns})
        if any(columns[tested].startswith("INT96") for tested in schema.names):  # Its plain type has no zone.
            schema = schemas.whole(spec)
        for field, time in ((schema.field(tested), time) for tested, time in self._times if tested in columns):
            try:
                check_time(time, plain(field.type))
            except (TypeError, ValueError) as error:
                raise RefusedError("BAD_REQUEST", f'column "{field.name}" is {field.type}: {error}') from None
        return self._message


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
        if isinstance(values, str | bytes | bytearray | memoryview):
            raise TypeError("isin takes a list of values, and not one value")
        if isinstance(values, Mapping) or len(getattr(values, "shape", ())) > 1:  # It may yield its labels.
            raise TypeError(f"isin takes a list of values or one column, and not a whole {type(values).__name__}")
        if hasattr(values, "__arrow_c_stream__") and str(getattr(values, "dtype", "")).lower() != "object":
            # A series gives its times as Python's, with no nanoseconds.
            with contextlib.suppress(pa.ArrowException):
                values = own if pa.types.is_temporal((own := pa.chunked_array(values)).type) else values
        return self._test("IN", values)

    def is_null(self) -> Predicate:
        return self._test("IS_NULL", [])

    def is_not_null(self) -> Predicate:
        return self._test("IS_NOT_NULL", [])

    def _test(self, operator: str, values: Iterable[object]) -> Predicate:
        meant = list(map(value_of, values))
        message = {"operator": f"OPERATOR_{operator}", "column": self.name, "values": list(map(_encoded, meant))}
        return Predicate(message, tuple((self.name, value) for value in meant if isinstance(value, Time)))


def column(column_name: str) -> Column:
    """Names a top-level column, as in tamp.column("user") == "u3"."""
    return Column(name("the column", column_name))


def _encoded(value: Value) -> Message:
    match value:
        case bool():
            return {"boolean": value}
        case float() if not math.isfinite(value):
            return {"real": "NaN" if math.isnan(value) else "Infinity" if value > 0 else "-Infinity"}
        case float() if 2**53 <= abs(value) < 1e80:
            return {"decimal": str(int(value))}  # Its shortest digits are those of another integer.
        case float():
            return {"decimal": repr(float(value))}  # So 0.1 finds itself among floats of 32 bits too.
        case int() | decimal.Decimal():
            return {"decimal": str(value)}
        case bytes():
            return {"binary": base64.b64encode(value).decode()}
        case Time():
            seconds, nanos = divmod(value.nanos, 10**9)
            return {"text": value.text} if value.text else {"time": {"seconds": seconds, "nanos": nanos}}
    return {"text": value if isinstance(value, str) else str(value)}
