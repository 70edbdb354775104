"""Fetches only the pages of a file that can hold a range of keys.

pyarrow skips whole row groups, and never uses a page index. So this reads the index, and has pyarrow do the rest on small
files that it puts together in memory: one whose row groups are the key column's pages, to compare their bounds with the
range, and one of the pages that are wanted, to check and decode them. No value is compared or decoded here.
"""

import bisect
from collections import defaultdict
from dataclasses import dataclass
from typing import Any

import pyarrow as pa
import pyarrow.dataset as ds

from . import _thrift
from ._copies import in_memory
from ._errors import Error
from ._pool import REQUESTS_AT_ONCE, Pool
from ._ranges import read_range
from ._thrift import BINARY, I64, LIST, MAGIC, STRUCT, TRUE, Struct

# A smaller file or row group is not worth the further requests.
LEAST_BYTES = 1 << 20

# The numbers of fields in parquet.thrift, a line for each structure.
_FILE_ROWS, _FILE_GROUPS = 3, 4
_GROUP_CHUNKS, _GROUP_BYTES, _GROUP_ROWS = 1, 2, 3
_CHUNK_OFFSET, _CHUNK_METADATA, _OFFSET_INDEX, _COLUMN_INDEX = 2, 3, 4, 6  # Each index's length follows its offset.
_PATH, _VALUES, _STORED_BYTES, _DATA_PAGE, _DICTIONARY_PAGE, _STATISTICS = 3, 5, 7, 9, 11, 12
_NULL_COUNT, _MAX_VALUE, _MIN_VALUE = 3, 5, 6
_NULL_PAGES, _PAGE_MINIMUMS, _PAGE_MAXIMUMS, _PAGE_NULL_COUNTS = 1, 2, 3, 5
_PAGE_LOCATIONS = 1
_PAGE_OFFSET, _PAGE_BYTES, _PAGE_FIRST_ROW = 1, 2, 3
# Where each version of a data page has its own header, and where that has its encoding. Both start with the count of values.
_DATA_HEADERS = {5: 2, 8: 4}
_PAGE_VALUES = 1
_DICTIONARY_ENCODINGS = (2, 8)


def narrowed(
    file: ds.ParquetFileFragment, key_column: str, rows: ds.Expression, schema: pa.Schema
) -> list[ds.ParquetFileFragment]:
    """Returns fragments that have, in order, at least the rows of a sorted file that match a range of its keys."""
    groups = file.subset(rows, schema).row_groups
    fragments = [file.subset(row_group_ids=[group.id]) for group in groups]
    # Those between the first and the last lie wholly in the range.
    ends = {at for at in (0, len(groups) - 1) if groups and groups[at].total_byte_size >= LEAST_BYTES}
    if not ends:
        return fragments
    metadata = _thrift.of_footer(file.metadata)
    with file.open() as source:
        for at in sorted(ends, reverse=True):
            try:
                few = _RowGroup(file, source, metadata, groups[at].id).seek(key_column, rows, schema)
            except (IndexError, KeyError, ValueError) as error:
                raise Error(f"the page index of {file.path} is damaged: {error!r}") from error
            if few is not None:
                fragments[at : at + 1] = [in_memory(few, file.format)] if few.num_rows else []
    return fragments


@dataclass
class _Leaf:
    chunk: Struct
    # The name of the table's column that it is part of.
    column: str
    # Where each page starts, in the file and among the row group's rows. Each ends with where the last page ends.
    offsets: list[int]
    first_rows: list[int]


class _RowGroup:
    def __init__(self, file: ds.ParquetFileFragment, source: pa.NativeFile, metadata: Struct, number: int) -> None:
        self._file, self._metadata = file, metadata
        # Asking a Python file for its size moves its position, which would disturb reads on other threads.
        self._size: int = source.size()
        group = _items(metadata, _FILE_GROUPS)[number]
        self._chunks: list[Struct] = _items(group, _GROUP_CHUNKS)
        self._rows: int = group[_GROUP_ROWS][1]

    def seek(self, key_column: str, rows: ds.Expression, schema: pa.Schema) -> pa.Table | None:
        """Returns the rows of the pages that can match, or None if the whole group is the better way."""
        key = [_column_of(chunk) for chunk in self._chunks].index(key_column)
        if _COLUMN_INDEX not in self._chunks[key] or not all(_OFFSET_INDEX in chunk for chunk in self._chunks):
            return None
        leaves = self._read_offset_indexes()
        pages = self._matching_pages(key, leaves[key], rows, schema)
        if not pages:
            return self._file.physical_schema.empty_table()
        start, end = leaves[key].first_rows[pages[0]], leaves[key].first_rows[pages[-1] + 1]
        # These pages are fetched at once and for every column, whichever the reader will ask for.
        return None if 4 * (end - start) > self._rows else self._read_rows(leaves, start, end)

    def _read_offset_indexes(self) -> list[_Leaf]:
        """Writers put them side by side, so one request has all."""
        start = min(chunk[_OFFSET_INDEX][1] for chunk in self._chunks)
        end = max(chunk[_OFFSET_INDEX][1] + chunk[_OFFSET_INDEX + 1][1] for chunk in self._chunks)
        data, leaves = self._read(start, end), []
        for chunk in self._chunks:
            pages = _items(_thrift.Reader(data, chunk[_OFFSET_INDEX][1] - start).struct(), _PAGE_LOCATIONS)
            offsets = [page[_PAGE_OFFSET][1] for page in pages]
            offsets.append(offsets[-1] + pages[-1][_PAGE_BYTES][1])
            first_rows = [*(page[_PAGE_FIRST_ROW][1] for page in pages), self._rows]
            leaves.append(_Leaf(chunk, _column_of(chunk), offsets, first_rows))
        return leaves

    def _matching_pages(self, key: int, leaf: _Leaf, rows: ds.Expression, schema: pa.Schema) -> list[int]:
        start = leaf.chunk[_COLUMN_INDEX][1]
        index = _thrift.Reader(self._read(start, start + leaf.chunk[_COLUMN_INDEX + 1][1])).struct()
        others, groups = [_chunk_like(chunk, {}) for chunk in self._chunks], []
        for page, only_nulls in enumerate(_items(index, _NULL_PAGES)):
            count = leaf.first_rows[page + 1] - leaf.first_rows[page]
            bounds: Struct = {}
            if _PAGE_NULL_COUNTS in index:
                bounds[_NULL_COUNT] = I64, _items(index, _PAGE_NULL_COUNTS)[page]
            if only_nulls != TRUE:
                bounds[_MIN_VALUE] = BINARY, _items(index, _PAGE_MINIMUMS)[page]
                bounds[_MAX_VALUE] = BINARY, _items(index, _PAGE_MAXIMUMS)[page]
            bounded = _chunk_like(leaf.chunk, {_VALUES: (I64, count), _STATISTICS: (STRUCT, bounds)})
            groups.append(_group([*others[:key], bounded, *others[key + 1 :]], count))
        return [group.id for group in self._assemble(MAGIC, groups).subset(rows, schema).row_groups]

    def _read_rows(self, leaves: list[_Leaf], start: int, end: int) -> pa.Table:
        """Each column's pages end at rows of their own, so each is read over a span of its own, and then cut."""
        boundaries: dict[str, set[int]] = {}
        for leaf in leaves:
            boundaries[leaf.column] = boundaries.get(leaf.column, set(leaf.first_rows)) & set(leaf.first_rows)
        spans = {
            column: (max(row for row in shared if row <= start), min(row for row in shared if row >= end))
            for column, shared in boundaries.items()
        }
        with Pool(REQUESTS_AT_ONCE) as pool:
            fetched = list(pool.map(lambda leaf: self._read_pages(leaf, *spans[leaf.column]), leaves))
        body, chunks = bytearray(MAGIC), []
        for leaf, (dictionary, pages, values) in zip(leaves, fetched, strict=True):
            placed = {
                _VALUES: values,
                _STORED_BYTES: len(dictionary) + len(pages),
                _DATA_PAGE: len(body) + len(dictionary),
            }
            if dictionary:
                placed[_DICTIONARY_PAGE] = len(body)
            chunks.append(_chunk_like(leaf.chunk, {field: (I64, value) for field, value in placed.items()}))
            body += dictionary + pages

        by_span = defaultdict(list)
        for column, span in spans.items():
            by_span[span].append(column)
        # Each span is a row group. pyarrow may take its length from a column that it does not read, so all must agree.
        groups = []
        for first, last in by_span:
            unread = {_VALUES: (I64, last - first)}
            own = [spans[leaf.column] == (first, last) for leaf in leaves]
            agreeing = [chunk if read else _chunk_like(chunk, unread) for chunk, read in zip(chunks, own, strict=True)]
            groups.append(_group(agreeing, last - first))
        whole = self._assemble(bytes(body), groups)
        cut: dict[str, pa.ChunkedArray] = {}
        for number, ((first, last), columns) in enumerate(by_span.items()):
            table = whole.subset(row_group_ids=[number]).to_table(columns={name: ds.field(name) for name in columns})
            if table.num_rows != last - first:
                raise ValueError(f"pages have {table.num_rows} rows, not {last - first}")
            cut |= {name: table[name][start - first : end - first] for name in columns}
        schema = self._file.physical_schema
        return pa.Table.from_arrays([cut[name] for name in schema.names], schema=schema)

    def _read_pages(self, leaf: _Leaf, start: int, end: int) -> tuple[bytes, bytes, int]:
        """Returns the dictionary if the pages of these rows use it, the pages, and their count of values."""
        offsets = leaf.offsets[
            bisect.bisect_left(leaf.first_rows, start) : bisect.bisect_left(leaf.first_rows, end) + 1
        ]
        pages, values, coded = self._read(offsets[0], offsets[-1]), 0, False
        for offset in offsets[:-1]:
            header = _thrift.Reader(pages, offset - offsets[0]).struct()
            (version,) = _DATA_HEADERS.keys() & header.keys()
            values += header[version][1][_PAGE_VALUES][1]
            coded |= header[version][1][_DATA_HEADERS[version]][1] in _DICTIONARY_ENCODINGS
        if not coded:
            return b"", pages, values
        # Some writers give a dictionary's offset as that of the first data page.
        metadata = leaf.chunk[_CHUNK_METADATA][1]
        first = metadata.get(_DICTIONARY_PAGE, (I64, 0))[1] or metadata[_DATA_PAGE][1]
        return self._read(first, leaf.offsets[0]), pages, values

    def _read(self, start: int, end: int) -> bytes:
        if not 0 <= start <= end <= self._size:
            raise ValueError(f"bytes {start} to {end} are not in the file")
        with self._file.open() as source:
            return read_range(source, start, end - start)

    def _assemble(self, body: bytes, groups: list[Struct]) -> ds.ParquetFileFragment:
        rows = sum(group[_GROUP_ROWS][1] for group in groups)
        footer = _thrift.as_footer(self._metadata | {_FILE_ROWS: (I64, rows), _FILE_GROUPS: (LIST, (STRUCT, groups))})
        return self._file.format.make_fragment(pa.py_buffer(body + footer))


def _items(struct: Struct, field: int) -> list[Any]:
    items: list[Any] = struct[field][1][1]
    return items


def _column_of(chunk: Struct) -> str:
    return str(_items(chunk[_CHUNK_METADATA][1], _PATH)[0].decode())


def _chunk_like(chunk: Struct, changes: Struct) -> Struct:
    """Keeps only what a chunk's metadata must have. The rest describes pages or indexes that are left behind."""
    required = {field: value for field, value in chunk[_CHUNK_METADATA][1].items() if field <= _DATA_PAGE}
    return {_CHUNK_OFFSET: (I64, 0), _CHUNK_METADATA: (STRUCT, required | changes)}


def _group(chunks: list[Struct], rows: int) -> Struct:
    return {_GROUP_CHUNKS: (LIST, (STRUCT, chunks)), _GROUP_BYTES: (I64, 0), _GROUP_ROWS: (I64, rows)}
