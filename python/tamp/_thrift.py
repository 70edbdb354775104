"""Reads and writes Thrift's compact protocol, as far as Parquet's metadata uses it.

A struct is a dict from each field's number to its type and value, so that what is read can be written back unchanged.
A list is the type of its elements and the elements.
"""

import re
from typing import Any, NamedTuple

import pyarrow as pa
import pyarrow.parquet as pq

# It begins and ends a Parquet file.
MAGIC = b"PAR1"

Struct = dict[int, tuple[int, Any]]
# By a field's number, None to leave it out, or the cuts to make in its struct or in each of its list of structs.
Cuts = dict[int, "Cuts | Shortcut | None"]
_KEPT: Cuts = {}

TRUE, FALSE, BYTE, I16, I32, I64, DOUBLE, BINARY, LIST = range(1, 10)
STRUCT = 12
# A list of this many elements or more gives its length in a number of its own.
_LONG_LIST = 15


class Shortcut(NamedTuple):
    """Cuts with a quicker way to make them. What is left of a struct that matches is each group, with a stop after it."""

    cuts: Cuts
    usual: re.Pattern[bytes]


class Reader:
    """Raises IndexError or ValueError for bytes that do not decode."""

    def __init__(self, data: bytes | memoryview, at: int = 0) -> None:
        self._data = data
        self.at = at

    def struct(self) -> Struct:
        fields: Struct = {}
        number = 0
        while header := self._byte():
            step, kind = header >> 4, header & 15
            number = number + step if step else self.integer()
            # A boolean field's value is its type.
            fields[number] = kind, None if kind in (TRUE, FALSE) else self._value(kind)
        return fields

    def _value(self, kind: int) -> Any:
        if kind in (I16, I32, I64):
            return self.integer()
        if kind in (TRUE, FALSE, BYTE):
            return self._byte()
        if kind in (BINARY, DOUBLE):
            length = self.varint() if kind == BINARY else 8
            self.at += length
            return self._data[self.at - length : self.at]
        if kind == LIST:
            count, element = divmod(self._byte(), 16)
            return element, [self._value(element) for _ in range(self.varint() if count == _LONG_LIST else count)]
        if kind == STRUCT:
            return self.struct()
        raise ValueError(f"Parquet uses no Thrift type {kind}")

    def _byte(self) -> int:
        self.at += 1
        return self._data[self.at - 1]

    def varint(self) -> int:
        value = 0
        for shift in range(0, 70, 7):
            byte = self._byte()
            value |= (byte & 127) << shift
            if byte < 128:
                return value
        raise ValueError("a number has over 64 bits")

    def integer(self) -> int:
        zigzag = self.varint()
        return (zigzag >> 1) ^ -(zigzag & 1)


def bytes_of_footer(footer: pq.FileMetaData) -> bytes:
    file = pa.BufferOutputStream()
    footer.write_metadata_file(file)
    return bytes(file.getvalue()[len(MAGIC) : -4 - len(MAGIC)].to_pybytes())


def of_footer(footer: pq.FileMetaData) -> Struct:
    return Reader(bytes_of_footer(footer)).struct()


def without(struct: bytes, cuts: Cuts) -> bytes:
    """Leaves fields out of a sound struct. It builds no values, so it is several times faster than a Reader and encode."""
    _copy(struct, 0, cuts, out := bytearray())
    return bytes(out)


def _copy(data: bytes, at: int, cuts: Cuts, out: bytearray) -> int:
    number = last = 0
    while header := data[at]:
        kind, start = header & 15, at + 1
        if header > 15:
            number += header >> 4
        else:
            reader = Reader(data, start)
            number, start = reader.integer(), reader.at
        if (inner := cuts.get(number, _KEPT)) is None:
            at = _end_of(data, start, kind)
            continue
        if 0 < number - last < 16:
            out.append((number - last) << 4 | kind)
        else:
            out += bytes([kind]) + _encode(I16, number)
        last = number
        if inner is _KEPT:
            at = _end_of(data, start, kind)
            out += data[start:at]
            continue
        count, at = _length_of_list(data, start) if kind == LIST else (1, start)
        out += data[start:at]
        inner, usual = inner if isinstance(inner, Shortcut) else (inner, None)
        for _ in range(count):
            if usual and (match := usual.match(data, at)):
                out += b"\0".join(match.groups()) + b"\0"
                at = match.end()
            else:
                at = _copy(data, at, inner, out)
    out.append(0)
    return at + 1


def _length_of_list(data: bytes, at: int) -> tuple[int, int]:
    """Also returns where the elements start."""
    if data[at] >> 4 < _LONG_LIST:
        return data[at] >> 4, at + 1
    reader = Reader(data, at + 1)
    return reader.varint(), reader.at


def _end_of(data: bytes, at: int, kind: int) -> int:
    """Takes the start of a field's value."""
    if I16 <= kind <= I64:
        while data[at] > 127:
            at += 1
        return at + 1
    if kind == STRUCT:
        while header := data[at]:
            at = _end_of(data, at + 1 if header > 15 else _end_of(data, at + 1, I16), header & 15)
        return at + 1
    if kind == BINARY:
        if data[at] < 128:
            return at + 1 + data[at]
        reader = Reader(data, at)
        return reader.varint() + reader.at
    if kind == LIST:
        element = max(data[at] & 15, BYTE)  # In a list, a boolean takes a byte.
        count, at = _length_of_list(data, at)
        for _ in range(count):
            at = _end_of(data, at, element)
        return at
    return at + {TRUE: 0, FALSE: 0, BYTE: 1, DOUBLE: 8}[kind]


def as_footer(metadata: Struct | bytes) -> bytes:
    """Returns the end of a file."""
    footer = metadata if isinstance(metadata, bytes) else encode(metadata)
    return footer + len(footer).to_bytes(4, "little") + MAGIC


def encode(fields: Struct) -> bytes:
    out, last = bytearray(), 0
    for number, (kind, value) in sorted(fields.items()):
        out += bytes([(number - last) << 4 | kind]) if number - last < 16 else bytes([kind]) + _encode(I16, number)
        if kind not in (TRUE, FALSE):
            out += _encode(kind, value)
        last = number
    return bytes(out) + b"\0"


def _encode(kind: int, value: Any) -> bytes:
    if kind in (I16, I32, I64):
        return _varint((value << 1) ^ (value >> 63))
    if kind in (TRUE, FALSE, BYTE):
        return bytes([value])
    if kind in (BINARY, DOUBLE):
        return (_varint(len(value)) if kind == BINARY else b"") + bytes(value)
    if kind == LIST:
        element, items = value
        header = bytes([min(len(items), _LONG_LIST) << 4 | element])
        length = _varint(len(items)) if len(items) >= _LONG_LIST else b""
        return header + length + b"".join(_encode(element, item) for item in items)
    return encode(value)


def _varint(value: int) -> bytes:
    out = bytearray()
    while value >= 128:
        out.append(value & 127 | 128)
        value >>= 7
    return bytes([*out, value])
