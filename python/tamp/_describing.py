"""Says what only the values of some rows can tell of their schema."""

import contextlib
import json
import re
from collections.abc import Sequence

import pyarrow as pa

from ._columns import EXTENSION_KEY, TEXTS, holds, items_of, members_of, retyped, stores, with_members
from ._errors import BadDataError

_CATEGORIES = b"tamp.categories"
_LENGTH = re.compile(rb"(\d+);")


def described(rows: pa.Table) -> pa.Schema:
    """Is the same for batches that are alike, so that the cluster's answer can be kept."""
    fields = [
        _without_null_vectors(_with_categories(field, values.chunks, field.name), values.chunks)
        for field, values in zip(rows.schema, rows.columns, strict=True)
    ]
    return pa.schema(fields, readers_metadata(rows.schema))


def readers_metadata(schema: pa.Schema) -> dict[bytes, bytes]:
    """Leaves out what changes with each batch: the range that numbers a frame's rows."""
    metadata = {key: value for key, value in (schema.metadata or {}).items() if _is_readers(key)}
    with contextlib.suppress(AttributeError, TypeError, ValueError):  # It has none that pandas could read.
        frame = {key: schema.pandas_metadata.get(key) or [] for key in ("columns", "column_indexes", "index_columns")}
        frame["index_columns"] = [index for index in frame["index_columns"] if isinstance(index, str)]
        metadata[b"pandas"] = json.dumps(frame).encode()
    return metadata


def notes_of(schema: pa.Schema) -> dict[bytes, bytes]:
    """Returns the metadata that is no part of a table's schema."""
    return {key: value for key, value in (schema.metadata or {}).items() if not _is_readers(key)}


def _is_readers(key: bytes) -> bool:
    return key in (b"pandas", b"geo", b"ARROW:schema") or key.startswith(b"org.apache.spark.")


def _is_ordered(kind: pa.DataType) -> bool:
    return bool(pa.types.is_dictionary(kind) and kind.ordered and kind.value_type in TEXTS)


def _with_categories(field: pa.Field, chunks: Sequence[pa.Array], path: str) -> pa.Field:
    if not holds(field.type, _is_ordered):
        return field
    if not _is_ordered(field.type):
        members = (
            _with_categories(member, parts, f"{path}.{member.name}") for member, parts in members_of(field, chunks)
        )
        return field.with_type(with_members(field.type, list(members)))
    if any(key.startswith(b"_PL_ENUM_VALUES") for key in field.metadata or {}):
        return field
    if any(not chunk.dictionary.equals(chunks[0].dictionary) for chunk in chunks):
        raise BadDataError(f"the chunks of column {path!r} have different ordered categories; give them the same")
    categories = chunks[0].dictionary.cast(pa.large_binary()).to_pylist()
    if len(set(categories) - {None}) < len(categories):
        raise BadDataError(f"the ordered categories of column {path!r} have a null, or a value twice; give each once")
    text = b"".join(b"%d;%s" % (len(category), category) for category in categories)
    return field.with_metadata((field.metadata or {}) | {_CATEGORIES: text})


def categories_of(field: pa.Field) -> pa.Array | None:
    """Returns the ordered categories of a table's field, if it has any."""
    metadata = field.metadata or {}
    text = metadata.get(_CATEGORIES, metadata.get(b"_PL_ENUM_VALUES2", metadata.get(b"_PL_ENUM_VALUES")))
    if text is None or not pa.types.is_dictionary(field.type):
        return None
    categories, at = [], 0
    while length := _LENGTH.match(text, at):
        categories.append(text[length.end() : (at := length.end() + int(length[1]))])
    return pa.array(categories, pa.large_binary()).cast(field.type.value_type)


def _without_null_vectors(field: pa.Field, chunks: Sequence[pa.Array]) -> pa.Field:
    """pyarrow cannot read back a null in a list of fixed size, so such a column is stored in lists of any size."""
    if not _has_vectors(field.type) or not any(map(_has_null_vector, chunks)):
        return field
    loose = retyped(field, lambda kind: pa.list_(kind.value_field) if pa.types.is_fixed_size_list(kind) else kind)
    if _has_vectors(loose.type) or EXTENSION_KEY in (field.metadata or {}):
        raise BadDataError(f"column {field.name!r} must be a list of fixed size, which cannot be null")
    return loose


def _has_vectors(kind: pa.DataType) -> bool:
    return stores(kind, pa.types.is_fixed_size_list)


def _has_null_vector(values: pa.Array) -> bool:
    if isinstance(values.type, pa.BaseExtensionType):
        values = values.storage
    if pa.types.is_fixed_size_list(values.type) and values.null_count:
        return True
    if pa.types.is_struct(values.type):
        # A field is then null where its struct is.
        return any(map(_has_null_vector, values.flatten()))
    if pa.types.is_map(values.type):
        return _has_null_vector(values.values)
    return bool(values.type.num_fields) and _has_null_vector(items_of(values))
