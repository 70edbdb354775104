"""The bounds that a file's record has of some columns. format/parquet/README.md defines how they are packed."""

import math
import struct
from collections.abc import Mapping
from decimal import Decimal

import pyarrow as pa
import pyarrow.compute as pc

_SIGN = 1 << 63
_ALL_BITS = 2**64 - 1
_MAX_TEXT_BYTES = 48
_MAX_NAME_BYTES = 100
_VALUES, _NULLS, _NAN, _CUT = 0x10, 0x20, 0x40, 0x80
_KINDS = {
    pa.types.is_boolean: 1,
    pa.types.is_integer: 2,
    pa.types.is_decimal: 2,
    pa.types.is_floating: 3,
    pa.types.is_date: 5,
    pa.types.is_time: 6,
    pa.types.is_timestamp: 7,
    pa.types.is_duration: 8,
}
_BYTES_KIND = 4


def scale_of(kind: pa.DataType) -> int:
    return (
        int(kind.scale) if pa.types.is_decimal(kind) else 3 * ["s", "ms", "us", "ns"].index(getattr(kind, "unit", "s"))
    )


def packed_bounds(columns: Mapping[str, pa.ChunkedArray], schema: pa.Schema) -> bytes:
    """Takes booleans, numbers and bytes as Parquet stores them, and their types in the table."""
    named = ((name.encode(), values, schema.field(name).type) for name, values in columns.items())
    return b"".join(
        _short(name) + _bounds(values, kind) for name, values, kind in named if len(name) <= _MAX_NAME_BYTES
    )


def mark_of_conversion(rows: int) -> bytes:
    """Says that a file has the table's types, so that a deletion need not search its plain text for categories."""
    return _short(b"\xff") + bytes([_NULLS, 0]) + _varint(rows)


def _bounds(values: pa.ChunkedArray, kind: pa.DataType) -> bytes:
    head, rest = next((number for test, number in _KINDS.items() if test(kind)), _BYTES_KIND), b""
    if values.null_count:
        head, rest = head | _NULLS, _varint(values.null_count)
    if values.null_count == len(values):
        return bytes([_NULLS, 0]) + rest
    if pa.types.is_floating(kind) and pc.any(pc.is_nan(values)).as_py():
        head |= _NAN
    else:
        least, most = (_form(end.as_py(), kind) for end in pc.min_max(values).values())
        head |= _VALUES | (_CUT if len(most) > _MAX_TEXT_BYTES else 0)
        rest += _short(_cut(least)) + _short(_cut(most))
    return bytes([head, scale_of(kind)]) + rest


def _varint(number: int) -> bytes:
    return bytes([number]) if number < 0x80 else bytes([number & 0x7F | 0x80]) + _varint(number >> 7)


def _short(text: bytes) -> bytes:
    return bytes([len(text)]) + text


def _cut(text: bytes) -> bytes:
    end = _MAX_TEXT_BYTES
    while _MAX_TEXT_BYTES - 3 < end < len(text) and text[end] & 0xC0 == 0x80:
        end -= 1
    return text[:end]


def _form(value: bytes | float | Decimal, kind: pa.DataType) -> bytes:
    if isinstance(value, bytes):
        return value
    if isinstance(value, float):
        return float_form(value)
    number = unscaled(value, kind) if isinstance(value, Decimal) else int(value)
    size = (max(number, ~number).bit_length() + 7) // 8
    return bytes([0x7F - size if number < 0 else 0x80 + size]) + (number % (1 << 8 * size)).to_bytes(size)


def integer_of(form: bytes) -> int:
    return int.from_bytes(form[1:]) - (1 << 8 * len(form[1:]) if form[0] < 0x80 else 0)


def float_form(value: float) -> bytes:
    bits = int.from_bytes(struct.pack(">d", value)) | _SIGN
    return (_ALL_BITS if math.isnan(value) else bits ^ _ALL_BITS if value < 0 else bits).to_bytes(8)


def float_of(form: bytes) -> float:
    bits = int.from_bytes(form)
    return float(struct.unpack(">d", (bits ^ (_SIGN if bits & _SIGN else _ALL_BITS)).to_bytes(8))[0])


def unscaled(value: Decimal, kind: pa.DataType) -> int:
    """Decimal's own arithmetic would round to 28 digits."""
    numerator, denominator = value.as_integer_ratio()
    return int(numerator * 10**kind.scale // denominator)
