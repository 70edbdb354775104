"""Regular expressions for the usual forms of Parquet's page headers and column chunks, in Thrift's compact protocol.

A wide file has tens of thousands of each, and a match is about ten times as quick as reading the fields one by one.
Each byte that starts a field has the step from the last field's number in its high half, and the type in its low half.
What does not match, such as a bound of over 64 bytes, is left to _thrift, which must give the same result.
"""

import functools
import re

from ._thrift import BINARY, FALSE, I32, I64, LIST, STRUCT, TRUE

_NUMBER = rb"[\x80-\xff]{0,9}+[\x00-\x7f]"
_BYTES = b"(?>" + b"|".join(rb"\x%02x.{%d}" % (length, length) for length in range(65)) + b")"


def _start(*kinds: int) -> bytes:
    """Matches the start of any field of these types."""
    return b"[" + b"".join(rb"\x%02x" % (step << 4 | kind) for step in range(1, 16) for kind in kinds) + b"]"


def _list(kind: int, element: bytes, longest: int) -> bytes:
    lengths = (rb"\x%02x(?:%b){%d}" % (count << 4 | kind, element, count) for count in range(longest + 1))
    return b"(?>" + b"|".join(lengths) + b")"


def _fields(*others: bytes) -> bytes:
    """Matches the rest of a struct that has numbers, booleans and these other fields."""
    return b"(?:" + b"|".join([_start(I32, I64) + _NUMBER, *others, _start(TRUE, FALSE)]) + rb")*+\x00"


_STATISTICS = _start(STRUCT) + _fields(_start(BINARY) + _BYTES)


@functools.cache
def page_header() -> re.Pattern[bytes]:
    """Its groups are the stored length and the count of a data page of each version, and a dictionary's length."""

    def of_type(kind: int, field: int, count: bytes) -> bytes:
        # The type, the length, the stored length, perhaps a checksum, and then the header for that type.
        own = rb"(?:\x%02x|\x15%b\x%02x)" % ((field - 3) << 4 | STRUCT, _NUMBER, (field - 4) << 4 | STRUCT)
        return rb"\x%02x\x15%b\x15(%b)%b\x15%b" % (2 * kind, _NUMBER, _NUMBER, own, count)

    count = b"(" + _NUMBER + b")"
    types = b"|".join([of_type(0, 5, count), of_type(3, 8, count), of_type(2, 7, _NUMBER)])
    return re.compile(rb"\x15(?:%b)%b\x00" % (types, _fields(_STATISTICS)), re.DOTALL)


@functools.cache
def column_chunk() -> re.Pattern[bytes]:
    """Its groups are what comes before the statistics, and the place of the offset index."""
    counts = _start(STRUCT) + _fields(_start(LIST) + _list(I64, _NUMBER, 6))
    encodings = _start(LIST) + _list(STRUCT, _fields(), 4)
    parts = {
        b"n": _NUMBER,
        b"encodings": _list(I32, _NUMBER, 5),
        b"path": _list(BINARY, _BYTES, 5),
        b"hints": _fields(_STATISTICS, encodings, counts),
    }
    pattern = (
        # The chunk's offset, and in its metadata the fields from the type to the offset of the first data page.
        rb"(\x26%(n)b\x1c\x15%(n)b\x19%(encodings)b\x19%(path)b\x15%(n)b\x16%(n)b\x16%(n)b\x16%(n)b\x26%(n)b"
        # The offset of the dictionary, if any. The fields after it are the statistics and other hints.
        rb"(?:\x26%(n)b|(?![\x10-\x2f])))%(hints)b"
        # The offset index, and then the column index.
        rb"(\x16%(n)b\x15%(n)b|(?=\x00))(?:\x16%(n)b\x15%(n)b)?\x00"
    )
    return re.compile(pattern % parts, re.DOTALL)
