"""Hides from pyarrow the Arrow types that a file names, where it could not read the file in them."""

import io
from typing import Any

import pyarrow as pa
import pyarrow.parquet as pq

from ._columns import holds, is_view, plain

# A key of a footer's metadata after its length, and another of that length that means nothing.
_ARROW_KEY, _UNKNOWN_KEY = b"\x0cARROW:schema", b"\x0cunused:types"


def misleads(footer: pq.FileMetaData, is_sealed: bool) -> bool:
    """Finds views, which pyarrow cannot filter, JSON in large strings, categories in a delta encoding, and lists of fixed size that may be null."""
    first = 0
    for field in footer.schema.to_arrow_schema():
        leaves = range(first, first := first + _count_leaves(field.type))
        if holds(field.type, is_view) or holds(field.type, _is_unusual_json):
            return True
        # The writers that seal their files do neither of these.
        categories = not is_sealed and holds(field.type, pa.types.is_dictionary)
        vectors = not is_sealed and holds(field.type, lambda kind: pa.types.is_fixed_size_list(plain(kind)))
        groups = map(footer.row_group, range(footer.num_row_groups if categories or vectors else 0))
        for chunk in (group.column(leaf) for group in groups for leaf in leaves):
            if categories and {"DELTA_LENGTH_BYTE_ARRAY", "DELTA_BYTE_ARRAY"} & set(chunk.encodings):
                return True
            if vectors and (chunk.statistics is None or chunk.statistics.null_count != 0):
                return True
    return False


def _is_unusual_json(kind: pa.DataType) -> bool:
    return isinstance(kind, pa.JsonType) and kind.storage_type != pa.string()


def _count_leaves(kind: pa.DataType) -> int:
    kind = plain(kind)
    return sum(_count_leaves(kind.field(i).type) for i in range(kind.num_fields)) or 1


def without_arrow_types(source: pa.NativeFile, size: int, tail: bytes) -> pa.NativeFile:
    """tail is the file's last bytes, with its footer."""
    before, _, after = tail.rpartition(_ARROW_KEY)
    return pa.PythonFile(_WithTail(source, size, before + _UNKNOWN_KEY + after), mode="r")


class _WithTail(io.RawIOBase):
    """A stored file, with other bytes in place of its last."""

    def __init__(self, source: pa.NativeFile, size: int, tail: bytes) -> None:
        self._source, self._size, self._tail, self._at = source, size, tail, 0

    def readable(self) -> bool:
        return True

    def seekable(self) -> bool:
        return True

    def seek(self, offset: int, whence: int = io.SEEK_SET) -> int:
        self._at = offset + (0, self._at, self._size)[whence]
        return self._at

    def read(self, size: Any = -1) -> bytes:
        start, tail_at = self._at, self._size - len(self._tail)
        end = self._at = self._size if size is None or size < 0 else min(start + size, self._size)
        stored = self._source.read_at(min(end, tail_at) - start, start) if start < tail_at else b""
        return bytes(stored) + self._tail[max(start - tail_at, 0) : max(end - tail_at, 0)]

    def close(self) -> None:
        """pyarrow opens a fragment many times, and gets this one file each time."""
