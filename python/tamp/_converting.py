"""Gives values a table's types, or refuses them if that would change one."""

from collections.abc import Iterator

import pyarrow as pa
import pyarrow.compute as pc

from ._bounds import scale_of
from ._columns import INT96_BYTES, holds, items_of, plain, retyped, stores
from ._describing import categories_of
from ._errors import BadDataError
from ._kernels import without_nulls

# A column of this size may need offsets of 64 bits.
LARGE_BYTES = 2**31 - 2
_LARGE_TEXTS = pa.large_string(), pa.large_binary()


def converted(rows: pa.Table, schema: pa.Schema) -> pa.Table:
    """The cluster has said that the rows' types fit. A column that they lack is null."""
    present = set(rows.column_names)
    columns = [
        column_as(rows[f.name] if f.name in present else pa.chunked_array([pa.nulls(len(rows))]), f) for f in schema
    ]
    return pa.Table.from_arrays(columns, schema=schema)


def column_as(column: pa.ChunkedArray, field: pa.Field) -> pa.ChunkedArray:
    chunks = [_as(piece, field, field.name) for chunk in column.chunks for piece in _pieces(chunk)]
    for chunk in chunks:
        _check_required(field.name, field, chunk)
    return pa.chunked_array(chunks, field.type)


def _pieces(values: pa.Array) -> Iterator[pa.Array]:
    """Offsets of 32 bits reach 2 GiB, and a slice keeps those of the whole."""
    if values.get_total_buffer_size() < LARGE_BYTES or not stores(values.type, _LARGE_TEXTS.__contains__):
        yield values
    elif len(values) < 2 or holds(values.type, pa.types.is_dictionary) or values.nbytes < LARGE_BYTES:
        yield pa.concat_arrays([values])
    else:
        for half in values[: len(values) // 2], values[len(values) // 2 :]:
            yield from _pieces(half)


def cast(rows: pa.Table, schema: pa.Schema) -> pa.Table:
    """Stands for Table.cast, which is wrong where is_miscast says."""
    pairs = zip(rows.columns, schema, strict=True)
    columns = [
        column if column.type == f.type else pa.chunked_array([_as(c, f, f.name) for c in column.chunks], f.type)
        for column, f in pairs
    ]
    return pa.Table.from_arrays(columns, schema=schema)


def is_miscast(own: pa.DataType, wanted: pa.DataType) -> bool:
    """Where pyarrow's cast leaves a nested part as it is, it gives any array of the type null in there a wrong length."""
    if own == wanted or not own.num_fields or not wanted.num_fields:
        return False
    if pa.types.is_struct(own) and pa.types.is_struct(wanted):
        pairs = [(m.type, wanted.field(m.name).type) for m in own if wanted.get_field_index(m.name) >= 0]
    elif pa.types.is_map(own) and pa.types.is_map(wanted):
        pairs = [(own.key_type, wanted.key_type), (own.item_type, wanted.item_type)]
    else:
        pairs = [(own.field(0).type, wanted.field(0).type)]
    return any(has_nested_nulls(a) if a == b else is_miscast(a, b) for a, b in pairs)


def has_nested_nulls(kind: pa.DataType) -> bool:
    return bool(kind.num_fields) and holds(kind, pa.types.is_null)


def _as(values: pa.Array, field: pa.Field, path: str) -> pa.Array:
    """Arrow's own cast lacks many pairs of nested types."""
    kind = field.type
    if kind == pa.date64() and values.type == kind:
        values = _as(values, field.with_type(pa.date32()), path)  # Parquet has only its days.
    if values.type == kind and not holds(kind, pa.types.is_date64):
        return values
    if isinstance(values.type, pa.BaseExtensionType):
        values = values.storage
    if isinstance(kind, pa.BaseExtensionType):
        return pa.ExtensionArray.from_storage(kind, _as(values, field.with_type(kind.storage_type), path))
    if pa.types.is_dictionary(kind):
        return _coded(values, field, path)
    if pa.types.is_dictionary(values.type):
        return _as(values.dictionary_decode(), field, path)
    if pa.types.is_struct(kind):
        return _struct(values, kind, path)
    if kind.num_fields:
        return _lists(values, kind, path)
    if kind == INT96_BYTES and pa.types.is_timestamp(values.type):
        return _int96(values)
    try:
        return values.cast(kind)
    except pa.ArrowInvalid as error:
        what = "time" if pa.types.is_temporal(kind) else "value"
        raise BadDataError(f'column "{path}" has a {what} that {kind} cannot hold exactly: {error}') from error


def _int96(times: pa.Array) -> pa.Array:
    """Returns the nanosecond of each one's day, and then its Julian day."""
    digits, ticks = scale_of(times.type), times.cast(pa.int64())
    days = floor_divided(ticks, per_day := 86_400 * 10**digits)
    nanos = pc.multiply(pc.subtract(ticks, pc.multiply(days, per_day)), 10 ** (9 - digits))
    parts = nanos.view(pa.binary(8)), pc.add(days, 2_440_588).cast(pa.int32()).view(pa.binary(4))
    return pc.binary_join_element_wise(*(part.cast(pa.binary()) for part in parts), b"").cast(INT96_BYTES)


def floor_divided(numbers: pa.Array, divisor: int) -> pa.Array:
    """Arrow divides towards zero, which would put a time before 1970 in the next day or window."""
    quotient = pc.divide(numbers, divisor)
    return pc.subtract(quotient, pc.less(numbers, pc.multiply(quotient, divisor)).cast(pa.int64()))


def _coded(values: pa.Array, field: pa.Field, path: str) -> pa.Array:
    kind = field.type
    value_field = pa.field("", kind.value_type)
    if not pa.types.is_dictionary(values.type):
        values = _as(values, value_field, path).dictionary_encode()
    codes, dictionary = values.indices, _as(values.dictionary, value_field, path)
    if (categories := categories_of(field)) is not None:
        codes, dictionary = pc.index_in(dictionary, categories).take(codes), categories
        if codes.null_count != values.null_count:
            raise BadDataError(f'column "{path}" has a value that is not among its categories')
    return pa.DictionaryArray.from_arrays(codes.cast(kind.index_type), dictionary, ordered=kind.ordered)


def _struct(values: pa.Array, kind: pa.DataType, path: str) -> pa.Array:
    if pa.types.is_null(values.type):
        # pyarrow's writer wants a value in a required field even so, and its builder makes one up.
        required = pa.struct(retyped(member, _stored) for member in kind if not member.nullable)
        values = pa.array([None] * len(values), required)
    # What lies under a null need not convert, so it is made null too where that is allowed.
    own, nullable = {}, {member.name for member in kind if member.nullable}
    for i, (member, masked) in enumerate(zip(values.type, values.flatten(), strict=True)):
        own[member.name] = masked if member.name in nullable else values.field(i)
    members = [_as(own.get(f.name, pa.nulls(len(values))), f, f"{path}.{f.name}") for f in kind]
    return pa.StructArray.from_arrays(members, fields=list(kind), mask=values.is_null() if values.null_count else None)


def _stored(kind: pa.DataType) -> pa.DataType:
    return retyped(pa.field("", plain(kind)), _stored).type if plain(kind) != kind else kind


def _lists(values: pa.Array, kind: pa.DataType, path: str) -> pa.Array:
    if pa.types.is_null(values.type):
        values = pa.nulls(len(values), kind if pa.types.is_map(kind) else pa.list_(pa.null()))
    values = _flattenable(values)
    items, mask = items_of(values), values.is_null() if values.null_count else None
    if pa.types.is_fixed_size_list(kind):
        if pa.types.is_fixed_size_list(values.type):  # A null has its items too.
            items = values.values.slice(values.offset * kind.list_size, len(values) * kind.list_size)
        return pa.FixedSizeListArray.from_arrays(_as(items, kind.value_field, path), type=kind, mask=mask)
    lengths = pa.concat_arrays([pa.array([0]), values.value_lengths().fill_null(0).cast(pa.int64())])
    offsets = pc.cumulative_sum(lengths).cast(pa.int64() if pa.types.is_large_list(kind) else pa.int32())
    if pa.types.is_map(kind):
        parts = [_as(items.field(0), kind.key_field, path), _as(items.field(1), kind.item_field, path)]
    else:
        parts = [_as(items, kind.value_field, path)]
    made = {pa.MapType: pa.MapArray, pa.LargeListType: pa.LargeListArray}.get(type(kind), pa.ListArray)
    return made.from_arrays(offsets, *parts, type=kind, mask=mask)


def _flattenable(values: pa.Array) -> pa.Array:
    """Shows a map as a list of its entries."""
    if not pa.types.is_map(values.type):
        return values
    kind = pa.list_(values.type.field(0))
    return pa.Array.from_buffers(
        kind, len(values), values.buffers()[:2], offset=values.offset, children=[values.values]
    )


def leaves_of(values: pa.Array) -> Iterator[pa.Array]:
    """Yields the values of each leaf, or its categories, without those that lie under a null or beyond a slice."""
    if isinstance(values.type, pa.BaseExtensionType):
        values = values.storage
    if not values.type.num_fields:
        yield values.dictionary if pa.types.is_dictionary(values.type) else values
        return
    for part in values.flatten() if pa.types.is_struct(values.type) else [items_of(_flattenable(values))]:
        yield from leaves_of(part)


def check_values(name: str, column: pa.ChunkedArray) -> None:
    """Refuses text that is not UTF-8, and a decimal of more digits than its type has. Readers fail at those, or miss them."""
    for leaf in (leaf for chunk in column.chunks for leaf in leaves_of(chunk)):
        if pa.types.is_decimal(leaf.type) or leaf.type in (pa.string(), pa.large_string()):
            try:
                leaf.validate(full=True)
            except pa.ArrowInvalid as error:
                raise BadDataError(f'column "{name}" has a value that is no {leaf.type}: {error}') from error


def _check_required(column: str, field: pa.Field, values: pa.Array) -> None:
    """pyarrow's writer checks only leaves, and makes up values for a required struct or list that is null."""
    if isinstance(values.type, pa.BaseExtensionType):
        values = values.storage
    kind = values.type
    if not kind.num_fields:
        return
    if values.null_count and not field.nullable:
        raise BadDataError(f"column {column!r} has a null in a {kind} that is not nullable")
    if not holds(kind, _has_required_group):
        return
    parts = without_nulls(values).flatten() if pa.types.is_struct(kind) else [items_of(_flattenable(values))]
    for i, part in enumerate(parts):
        _check_required(column, kind.field(i), part)


def _has_required_group(kind: pa.DataType) -> bool:
    kind = plain(kind)
    return any(not kind.field(i).nullable and plain(kind.field(i).type).num_fields for i in range(kind.num_fields))
