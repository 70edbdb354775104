"""Turns the filter that DuckDB hands to pyarrow into a predicate, which chooses at least the same rows."""

import base64
import itertools
import struct
from collections.abc import Iterator
from dataclasses import dataclass

import pyarrow as pa
import pyarrow.compute as pc

from ._bounds import scale_of
from ._columns import retyped
from ._nodes import Message

_JOINS = {"and_kleene": "AND", "or_kleene": "OR"}
_TESTS = {
    "equal": "EQUAL",
    "not_equal": "NOT_EQUAL",
    "less": "LESS",
    "less_equal": "LESS_OR_EQUAL",
    "greater": "GREATER",
    "greater_equal": "GREATER_OR_EQUAL",
    "is_in": "IN",
    "is_null": "IS_NULL",
    "is_valid": "IS_NOT_NULL",
}


@dataclass(frozen=True)
class _Call:
    name: str
    # A string names a column.
    arguments: list["_Call | str | pa.Scalar"]
    options: pa.StructScalar | None


def _pickled(expression: pc.Expression) -> pa.RecordBatch:
    """Only so does pyarrow show an expression's parts. Each literal is a column, and the metadata lists the parts in order."""
    return pa.ipc.open_file(expression.__reduce__()[1][0]).get_batch(0)


def in_zones_of(schema: pa.Schema, expression: pc.Expression) -> pc.Expression:
    """Gives each time its column's zone. pyarrow cannot compare one with bounds that differ in both zone and unit."""
    batch = _pickled(expression)
    for (key, name), (next_key, place) in itertools.pairwise(_metadata_of(batch.schema)):
        if key == "field_ref" and next_key in ("literal", "options") and getattr(schema.field(name).type, "tz", None):
            batch = batch.set_column(int(place), "", _times_as(batch[int(place)], schema.field(name).type))
    sink = pa.BufferOutputStream()
    with pa.ipc.new_file(sink, batch.schema) as writer:
        writer.write_batch(batch)
    return expression.__reduce__()[0](sink.getvalue())


def _times_as(values: pa.Array, kind: pa.DataType) -> pa.Array:
    return values.cast(retyped(pa.field("", values.type), lambda own: kind if pa.types.is_timestamp(own) else own).type)


def predicate_of(expression: pc.Expression) -> Message | None:
    """Returns None if it knows of no row that the filter leaves out."""
    batch = _pickled(expression)
    parts = _metadata_of(batch.schema)

    def read(key: str, value: str) -> _Call | str | pa.Scalar:
        if key in ("field_ref", "literal"):
            return value if key == "field_ref" else batch.column(int(value))[0]
        if key != "call":
            raise NotImplementedError(key)
        arguments, options = [], None
        while (part := next(parts))[0] != "end":
            if part[0] == "options":
                options = read("literal", part[1])
            else:
                arguments.append(read(*part))
        return _Call(value, arguments, options)

    try:
        return _predicate(read(*next(parts)))
    except (NotImplementedError, RecursionError):  # DuckDB nests a long OR one level for each term.
        return None


def _metadata_of(schema: pa.Schema) -> Iterator[tuple[str, str]]:
    """Schema.metadata keeps only the first entry of each key, so this reads the flatbuffer."""
    data = schema.serialize().to_pybytes()[8:]

    def number(layout: str, at: int) -> int:
        return int(struct.unpack_from(layout, data, at)[0])

    def target(at: int) -> int:
        return at + number("<I", at)

    def member(table: int, index: int) -> int:
        return target(table + number("<H", table - number("<i", table) + 4 + 2 * index))

    def text(at: int) -> str:
        return str(data[at + 4 : target(at) + 4].decode())

    # A message's third member is its schema, and that one's third is its metadata.
    entries = member(member(target(0), 2), 2)
    for entry in (target(entries + 4 + 4 * i) for i in range(number("<I", entries))):
        yield text(member(entry, 0)), text(member(entry, 1))


def _predicate(call: _Call | str | pa.Scalar) -> Message | None:
    if not isinstance(call, _Call):
        return None
    if call.name in _JOINS:
        known = [operand for operand in map(_predicate, call.arguments) if operand]
        enough = 1 if call.name == "and_kleene" else len(call.arguments)
        return {"operator": f"OPERATOR_{_JOINS[call.name]}", "operands": known} if len(known) >= enough else None
    if call.name not in _TESTS or not isinstance(column := call.arguments[0], str):
        return None
    literals = call.options["value_set"].values if call.name == "is_in" and call.options else call.arguments[1:]
    values = list(map(_value, literals))
    return None if None in values else {"operator": f"OPERATOR_{_TESTS[call.name]}", "column": column, "values": values}


def _value(literal: object) -> Message | None:
    """Has no floats, which pyarrow compares otherwise."""
    if not isinstance(literal, pa.Scalar) or not literal.is_valid:
        return None
    kind = literal.type
    if pa.types.is_timestamp(kind):
        seconds, nanos = divmod(literal.value * 10 ** (9 - scale_of(kind)), 10**9)
        return {"time": {"seconds": seconds, "nanos": nanos}}
    if kind == pa.date32():
        return {"time": {"seconds": literal.value * 86400}}
    if kind in (pa.string(), pa.binary()):
        return {"binary": base64.b64encode(literal.as_buffer()).decode()}
    if kind == pa.bool_():
        return {"boolean": literal.as_py()}
    return {"decimal": str(literal.as_py())} if pa.types.is_integer(kind) else None
