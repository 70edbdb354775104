"""Sorts rows and cuts them into the files of one run. format/parquet/README.md defines the keys."""

import bisect
import functools
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from typing import Any

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

from ._annotations import Annotations
from ._bounds import float_form, mark_of_conversion, packed_bounds, unscaled
from ._columns import TEXTS, Columns, is_unusual_json, is_view, parts_of, retyped, schema_of, stores
from ._converting import LARGE_BYTES, cast, check_values, converted
from ._describing import notes_of
from ._errors import BadDataError
from ._int96 import Mixed
from ._kernels import taken, without_unused_categories
from ._mending import without_misleading_statistics
from ._schemas import Fit
from ._seal import sealed

_MAX_KEY_BYTES = 4096
_ROW_GROUP_BYTES = 32 << 20
_ROW_GROUP_ROWS = 1 << 20
# A merge reads no larger page.
_MAX_CHUNK_BYTES = 1 << 30
_CODECS = {"COMPRESSION_NONE": "none", "COMPRESSION_SNAPPY": "snappy"}
_SAMPLE_ROWS = 10_000
_SIGN = 1 << 63
_WITHOUT_VIEWS = {pa.string_view(): pa.large_string(), pa.binary_view(): pa.large_binary()}


@dataclass(frozen=True)
class Part:
    data: pa.Buffer
    rows: int
    min_key: bytes
    max_key: bytes
    bounds: bytes


def sort_types(columns: Columns, sort_by: Sequence[str]) -> list[pa.DataType]:
    """Returns the types in which the sort columns are stored."""
    kinds = []
    for name in sort_by:
        if name not in columns:
            raise BadDataError(f"sort column {name!r} is missing")
        kind = schema_of({name: columns[name]})[0].type
        if kind.num_fields or kind in (pa.null(), pa.float16()):
            raise BadDataError(f"column {name!r} is {columns[name]}, by which a table cannot be sorted")
        kinds.append(kind)
    return kinds


def sort_keys(rows: pa.Table, columns: Columns, sort_by: Sequence[str]) -> list[pa.ChunkedArray]:
    return [_as_stored(rows[name], kind) for name, kind in zip(sort_by, sort_types(columns, sort_by), strict=True)]


def _order(keys: Sequence[pa.ChunkedArray]) -> pa.Array:
    """The sort is stable."""
    names = [str(i) for i in range(len(keys))]
    return pc.sort_indices(pa.table(list(map(_quick_to_compare, keys)), names), [(n, "ascending") for n in names])


def winners(keys: Sequence[pa.ChunkedArray], versions: pa.ChunkedArray | None) -> pa.Array:
    """Returns the position of one row for each key, in key order: the last of those with the highest version."""
    # A null version is the lowest, and a sort puts nulls last.
    order = _order([*keys, *([] if versions is None else [versions.is_valid(), versions])])
    same = pa.repeat(True, len(order) - 1)
    for key in keys:
        ordered = key.take(order).combine_chunks()
        before, after = ordered[:-1], ordered[1:]
        equal = pc.equal(before, after)
        if pa.types.is_floating(key.type):
            equal = pc.or_(equal, pc.and_(before.is_nan(), after.is_nan()))
        same = pc.and_(same, pc.coalesce(equal, pc.and_(before.is_null(), after.is_null())))
    return order.filter(pa.concat_arrays([pc.invert(same), pa.array([True])]))


class SortedRows:
    def __init__(self, rows: pa.Table, fit: Fit) -> None:
        options, rows = fit.options, reorderable(rows)
        deciding = converted(rows, pa.schema(map(fit.schema.field, filter(None, [*options.sort_by, options.version]))))
        self.keys = sort_keys(deciding, options.columns, options.sort_by)
        self._declared = [options.columns[name] for name in options.sort_by]
        if self.keys and (longest := _longest_key(self.keys, self._declared)) > _MAX_KEY_BYTES:
            raise BadDataError(f"the sort columns of a row take {longest} bytes, and the limit is {_MAX_KEY_BYTES}")
        versions = deciding[options.version] if options.version else None
        self._rows, self._settings = rows, fit.settings
        if self.keys:
            self._order = winners(self.keys, versions) if options.newest_wins else _order(self.keys)
            self._rows = taken(rows, self._order)
        # A column with no type is left out, and so reads as null whatever type it gets later.
        typed = [field for field in fit.schema if not pa.types.is_null(field.type)]
        self._schema = pa.schema(typed, notes_of(rows.schema) | (fit.schema.metadata or {}))
        self._layout = fit.spec.get("policy", {}).get("layout") or {}
        self._is_published = fit.spec.get("iceberg") is not None
        has_int96 = any("INT96" in options.columns[field.name] for field in typed)
        is_mixed = has_int96 and not fit.settings["use_deprecated_int96_timestamps"]
        self._mixed = Mixed(self._schema, options.columns) if is_mixed else None
        self._annotations = Annotations(self._schema, options.columns)
        bounded = {name: options.columns[name] for name in fit.bounded}
        self._bounded = schema_of({name: text for name, text in bounded.items() if not text.startswith("INT96")})

    def _bounds(self, rows: pa.Table) -> bytes:
        written = converted(rows, pa.schema(field for field in self._schema if field.name in self._bounded.names))
        columns = {name: _as_stored(written[name], self._bounded.field(name).type) for name in written.column_names}
        absent = pa.chunked_array([pa.nulls(rows.num_rows)])
        packed = packed_bounds({name: columns.get(name, absent) for name in self._bounded.names}, self._bounded)
        return packed + mark_of_conversion(rows.num_rows)

    def _key(self, row: int) -> bytes:
        if not self.keys:
            return b""
        at = self._order[row].as_py()
        return b"".join(map(_encode_stored, (column[at] for column in self.keys), self._declared))

    def _written(self, start: int, end: int) -> pa.Table:
        """A file must not have the categories of another's rows, where no deletion of those would find them."""
        columns = list(map(without_unused_categories, converted(self._rows[start:end], self._schema).columns))
        for name, column in zip(self._schema.names, columns, strict=True):
            check_values(name, column)
            self._annotations.check(name, column)
        rows = pa.Table.from_arrays(columns, schema=self._schema)
        return cast(rows, self._mixed.schema) if self._mixed else rows

    def parts(self, target_bytes: int) -> Iterator[Part]:
        count = self._rows.num_rows
        most = max(1, count * min(target_bytes, _ROW_GROUP_BYTES) // max(1, _decoded_bytes(self._rows)))
        # A table's size of row groups is as they are stored, which only writing one shows.
        block_bytes = int(self._layout.get("block_bytes") or 0)
        step = max(1, min(most, most * block_bytes // min(target_bytes, _ROW_GROUP_BYTES))) if block_bytes else most
        codec = _CODECS.get(self._layout.get("compression", ""), "zstd")
        level = (self._layout.get("compression_level") or None) if codec == "zstd" else None
        bounded = _leaves_with_true_bounds(self._rows, self._schema)
        end = 0
        while end < count:
            start, sink = end, pa.BufferOutputStream()
            with pq.ParquetWriter(
                sink,
                self._mixed.schema if self._mixed else self._schema,
                compression=codec,
                compression_level=level,
                write_page_checksum=True,
                write_page_index=True,
                write_statistics=bounded,
                **self._settings,
            ) as writer:
                while end == start or (end < count and sink.tell() < target_bytes):
                    group, end = end, min(end + step, count)
                    if self.keys:
                        # Not every table lets the files of a run share a key.
                        end = bisect.bisect_right(range(count), self._key(end - 1), lo=end, key=self._key)
                    # A few more rows of one key stay in the group, but many could be more than pyarrow reads back.
                    writer.write_table(self._written(group, end), min(2 * step, _ROW_GROUP_ROWS))
                    if block_bytes:
                        step = max(1, min(most, (end - start) * block_bytes // sink.tell()))
            data = self._mixed.relabelled(sink.getvalue()) if self._mixed else sink.getvalue()
            data = self._annotations.given(data)
            data = without_misleading_statistics(data) if self._is_published else data
            # The writer's own way to give the footer would hide the error of a failed write behind another.
            footer = pq.read_metadata(pa.BufferReader(data))
            _check_chunks(footer)
            keys = self._key(start), self._key(end - 1)
            yield Part(sealed(data, footer), end - start, *keys, self._bounds(self._rows[start:end]))


def reorderable(rows: pa.Table) -> pa.Table:
    """Arrow joins a column's chunks to reorder it, so a large one needs long offsets."""
    rows = without_views(rows)
    if all(column.num_chunks < 2 for column in rows.columns):
        return rows
    pairs = zip(rows.schema, rows.columns, strict=True)
    fields = [retyped(field, _with_long_offsets) if column.nbytes >= LARGE_BYTES else field for field, column in pairs]
    return cast(rows, pa.schema(fields, rows.schema.metadata))


def _with_long_offsets(kind: pa.DataType) -> pa.DataType:
    if pa.types.is_list(kind):
        return pa.large_list(kind.value_field)
    return (
        pa.large_string() if kind in (pa.string(), pa.json_()) else pa.large_binary() if kind == pa.binary() else kind
    )


def without_views(rows: pa.Table) -> pa.Table:
    """Arrow cannot reorder views, or read other JSON as its usual kind."""
    for i, field in enumerate(rows.schema):
        if is_unusual_json(field.type):
            texts = rows[i].cast(field.type.storage_type).cast(pa.string())
            rows = rows.set_column(i, field.with_type(pa.json_()), texts.cast(pa.json_()))
    fields = [retyped(field, _without_view) if stores(field.type, is_view) else field for field in rows.schema]
    return rows if fields == list(rows.schema) else cast(rows, pa.schema(fields, rows.schema.metadata))


def _decoded_bytes(rows: pa.Table) -> int:
    """Counts a category's text in each row that has it, as a reader of strings must hold it."""
    total = int(rows.nbytes)
    for column, values in zip(rows.schema, rows.columns, strict=True):
        for field, chunks in parts_of(column, values.chunks):
            if pa.types.is_dictionary(field.type) and field.type.value_type in TEXTS:
                total += sum(pc.sum(pc.binary_length(c.dictionary).take(c.indices)).as_py() or 0 for c in chunks)
    return total


def _check_chunks(footer: pq.FileMetaData) -> None:
    for group in map(footer.row_group, range(footer.num_row_groups)):
        for chunk in map(group.column, range(group.num_columns)):
            if chunk.total_uncompressed_size > _MAX_CHUNK_BYTES:
                raise BadDataError(f"a few rows take over 1 GiB in column {chunk.path_in_schema!r}, which is the limit")


def _leaves_with_true_bounds(rows: pa.Table, schema: pa.Schema) -> list[str] | bool:
    """Parquet's minimum and maximum leave NaN out, and readers that trust them would skip its rows."""
    unbounded = {name for name in rows.column_names if _has_nan(rows[name])}
    if not unbounded:
        return True
    empty = pa.BufferOutputStream()
    pq.write_table(pa.Table.from_batches([], pa.schema(f for f in schema if f.name not in unbounded)), empty)
    return [leaf.path for leaf in pq.read_metadata(pa.BufferReader(empty.getvalue())).schema]


def _has_nan(column: pa.ChunkedArray) -> bool:
    """It does not look inside nested or coded floats, and takes them to have some."""
    if column.type in (pa.float32(), pa.float64()):
        return bool(pc.any(pc.is_nan(column)).as_py())
    return stores(column.type, pa.types.is_floating)


def _without_view(kind: pa.DataType) -> pa.DataType:
    if pa.types.is_list_view(kind) or pa.types.is_large_list_view(kind):
        return pa.large_list(kind.value_field)
    return _WITHOUT_VIEWS[kind] if is_view(kind) else kind


def _as_stored(column: pa.ChunkedArray, kind: pa.DataType) -> pa.ChunkedArray:
    """Returns booleans, numbers or bytes, in Parquet's unit."""
    if isinstance(column.type, pa.BaseExtensionType):
        column = column.cast(column.type.storage_type)
    if pa.types.is_dictionary(column.type):
        column = column.cast(column.type.value_type)
    if isinstance(kind, pa.BaseExtensionType):
        kind = kind.storage_type
    if kind in (pa.string(), pa.binary()) or pa.types.is_fixed_size_binary(kind):
        return column.cast(pa.large_binary())
    column = column.cast(kind)
    return column.cast(f"int{kind.bit_width}") if pa.types.is_temporal(kind) else column


def _quick_to_compare(column: pa.ChunkedArray) -> pa.ChunkedArray:
    """Replaces strings by their ranks if few are distinct, which halves the sort. With many it would double it."""
    if column.type != pa.large_binary() or len(column) < _SAMPLE_ROWS:
        return column
    if len(column.slice(0, _SAMPLE_ROWS).unique()) > _SAMPLE_ROWS // 4:
        return column
    encoded = column.combine_chunks().dictionary_encode()
    return pa.chunked_array([pc.rank(encoded.dictionary).take(encoded.indices)])


def _longest_key(keys: Sequence[pa.ChunkedArray], declared: Sequence[str]) -> int:
    def lengths(column: pa.ChunkedArray, text: str) -> Any:
        if column.type == pa.large_binary():
            return pc.add(pc.add(pc.binary_length(column), pc.count_substring(column, "\0")), 3).fill_null(1)
        width = (
            33
            if pa.types.is_decimal(column.type) and not text.startswith("INT")
            else 2
            if column.type == pa.bool_()
            else 9
        )
        return pc.if_else(column.is_valid(), width, 1)

    return int(pc.max(functools.reduce(pc.add, map(lengths, keys, declared))).as_py())


def encode_value(value: pa.Scalar, declared: str) -> bytes:
    """Returns the part of a key for a sort column that has that type text."""
    return _encode_stored(_as_stored(pa.chunked_array([pa.repeat(value, 1)]), value.type)[0], declared)


def _encode_stored(value: pa.Scalar, declared: str) -> bytes:
    if pa.types.is_decimal(value.type) and declared.startswith("INT") and value.is_valid:
        return _encode(unscaled(value.as_py(), value.type), pa.int64())
    return _encode(value.as_py(), value.type)


def _encode(value: Any, kind: pa.DataType) -> bytes:
    if value is None:
        return b"\1"
    if isinstance(value, bytes):
        return b"\0" + value.replace(b"\0", b"\0\xff") + b"\0\0"
    if isinstance(value, bool):
        return bytes([0, value])
    if isinstance(value, int):
        return b"\0" + (value if pa.types.is_unsigned_integer(kind) else value + _SIGN).to_bytes(8)
    if isinstance(value, float):
        return b"\0" + float_form(value)
    return b"\0" + (unscaled(value, kind) + (1 << 255)).to_bytes(32)
