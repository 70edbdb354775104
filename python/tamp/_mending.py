"""Hides from pyarrow what a file's footer says, where that would make it fail or lose rows."""

import tempfile
from collections.abc import Callable, Iterable, Iterator, Mapping

import pyarrow as pa
import pyarrow.parquet as pq

from . import _seal, _thrift, _usual
from ._columns import holds, is_unusual_json, is_view, plain, stores

# The numbers of fields in parquet.thrift.
_FILE_GROUPS, _FILE_ENTRIES, _ENTRY_KEY, _GROUP_CHUNKS, _CHUNK_METADATA, _STATISTICS = 4, 5, 1, 1, 3, 12
_FILE_ROWS, _COLUMN_INDEX = 3, 6  # The index's length follows its offset.
_TYPE, _VALUES, _NULL_COUNT = 1, 5, 3
_MAX_VALUE, _MIN_VALUE = 5, 6
_FLOAT_TYPES = 4, 5
# In a chunk's metadata, the statistics are followed by those of encodings, sizes and shapes, and by the Bloom filter.
_LAST_HINT = 17
_HINTS: _thrift.Cuts = {
    _CHUNK_METADATA: dict.fromkeys(range(_STATISTICS, _LAST_HINT + 1)),
    _COLUMN_INDEX: None,
    _COLUMN_INDEX + 1: None,
}


def has_unreadable_types(footer: pq.FileMetaData, is_sealed: bool) -> bool:
    """Finds views, JSON in large strings, categories in a delta encoding, and lists of fixed size that may be null."""
    if b"ARROW:schema" not in (footer.metadata or {}):
        return False
    for field, chunks in _columns(footer):
        if stores(field.type, is_view) or holds(field.type, is_unusual_json):
            return True
        # The writers that seal their files do neither of these.
        categories = not is_sealed and holds(field.type, pa.types.is_dictionary)
        vectors = not is_sealed and holds(field.type, lambda kind: pa.types.is_fixed_size_list(plain(kind)))
        for chunk in chunks if categories or vectors else ():
            if categories and {"DELTA_LENGTH_BYTE_ARRAY", "DELTA_BYTE_ARRAY"} & set(chunk.encodings):
                return True
            if vectors and (chunk.statistics is None or chunk.statistics.null_count != 0):
                return True
    return False


def _columns(footer: pq.FileMetaData) -> Iterator[tuple[pa.Field, Iterator[pq.ColumnChunkMetaData]]]:
    def chunks(leaves: range) -> Iterator[pq.ColumnChunkMetaData]:
        return (group.column(leaf) for group in map(footer.row_group, range(footer.num_row_groups)) for leaf in leaves)

    first = 0
    for field in footer.schema.to_arrow_schema():
        yield field, chunks(range(first, first := first + _count_leaves(field.type)))


def _count_leaves(kind: pa.DataType) -> int:
    kind = plain(kind)
    return sum(_count_leaves(kind.field(i).type) for i in range(kind.num_fields)) or 1


def has_true_statistics(footer: pq.FileMetaData, is_sealed: bool) -> bool:
    """Only Tamp's own are believed. Other writers leave NaN out of bounds, take them in another order, or miscount nulls."""
    return is_sealed or bool(footer.created_by.startswith("tamp "))


def rows_in(footer: pq.FileMetaData) -> int:
    """Some writers give a wrong total, which pyarrow would take for a count."""
    return sum(footer.row_group(group).num_rows for group in range(footer.num_row_groups))


def mended_footer(
    footer: pq.FileMetaData,
    *,
    types: bool,
    statistics: bool = False,
    rows: int | None = None,
    counts: Mapping[tuple[int, int], int] | None = None,
) -> bytes:
    """Returns the end of a file, with a footer that lacks the Arrow types, or the statistics and page indexes.

    counts has other counts of values for some chunks, by row group and leaf.
    """
    encoded, rows = _thrift.bytes_of_footer(footer), rows_in(footer) if rows is None else rows
    if statistics:
        in_chunk = _thrift.Shortcut(_HINTS, _usual.column_chunk())
        encoded = _thrift.without(encoded, {_FILE_GROUPS: {_GROUP_CHUNKS: in_chunk}})
    if rows == footer.num_rows and not types and not counts:
        return _thrift.as_footer(encoded)
    metadata = _thrift.Reader(encoded).struct()
    metadata[_FILE_ROWS] = _thrift.I64, rows
    if types and _FILE_ENTRIES in metadata:
        entries = metadata[_FILE_ENTRIES][1][1]
        entries[:] = [entry for entry in entries if entry[_ENTRY_KEY][1] != b"ARROW:schema"]
    groups = metadata[_FILE_GROUPS][1][1]
    for (group, leaf), count in (counts or {}).items():
        groups[group][_GROUP_CHUNKS][1][1][leaf][_CHUNK_METADATA][1][_VALUES] = _thrift.I64, count
    return _thrift.as_footer(metadata)


def without_misleading_statistics(file: pa.Buffer) -> pa.Buffer:
    """Leaves out the statistics that would make an Iceberg engine skip rows which pass its filter."""
    metadata, changed = _thrift.of_footer(pq.read_metadata(pa.BufferReader(file))), False
    for group in metadata[_FILE_GROUPS][1][1]:
        for chunk in (chunk[_CHUNK_METADATA][1] for chunk in group[_GROUP_CHUNKS][1][1]):
            if _STATISTICS in chunk and _misleads(chunk):
                del chunk[_STATISTICS]
                changed = True
    return with_footer(file, metadata) if changed else file


def _misleads(chunk: _thrift.Struct) -> bool:
    """iceberg-go 0.7 takes a chunk that is half null for all null. pyarrow's IN takes one of zeros for the constant -0."""
    statistics = chunk[_STATISTICS][1]
    if 2 * statistics.get(_NULL_COUNT, (0, 0))[1] == chunk[_VALUES][1]:
        return True
    bounds = [bytes(statistics[end][1]) for end in (_MIN_VALUE, _MAX_VALUE) if end in statistics]
    return (
        chunk[_TYPE][1] in _FLOAT_TYPES and bool(bounds) and all(not any(b[:-1]) and b[-1] in (0, 0x80) for b in bounds)
    )


def with_footer(file: pa.Buffer, metadata: _thrift.Struct) -> pa.Buffer:
    data = file.to_pybytes()
    return pa.py_buffer(data[: -_seal.footer_bytes(data)] + _thrift.as_footer(metadata))


def local_copy(pieces: Iterable[bytes]) -> pa.Buffer:
    def write(path: str) -> None:
        with open(path, "wb") as copy:
            copy.writelines(pieces)

    return local_file(write)


def local_file(write: Callable[[str], None]) -> pa.Buffer:
    """Returns what is written to a path, in a temporary file that lasts as long as the buffer."""
    with tempfile.NamedTemporaryFile() as copy:
        write(copy.name)
        with pa.memory_map(copy.name) as mapped:
            return mapped.read_buffer()
