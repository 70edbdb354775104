"""Finds what gives a column's stored values their meaning beyond their type. format/parquet/README.md defines these marks."""

import hashlib
import json
from collections.abc import Iterator, Sequence
from typing import Any

import pyarrow as pa

from ._errors import BadDataError

_MAX_MARK_LENGTH = 120
_SPARK = b"org.apache.spark."
TEXTS = (pa.string(), pa.large_string(), pa.binary(), pa.large_binary())

# A column or a part of one: its path, its field, and its values in each chunk.
Part = tuple[str, pa.Field, Sequence[pa.Array]]


def parts_of(field: pa.Field, chunks: Sequence[pa.Array], path: str) -> Iterator[Part]:
    yield path, field, chunks
    kind = field.type
    if isinstance(kind, pa.BaseExtensionType):
        kind, chunks = kind.storage_type, [chunk.storage for chunk in chunks]
    if pa.types.is_map(kind):
        yield from parts_of(kind.key_field, [chunk.keys for chunk in chunks], path + ".key")
        yield from parts_of(kind.item_field, [chunk.items for chunk in chunks], path + ".value")
    elif pa.types.is_struct(kind):
        for i, member in enumerate(kind):
            yield from parts_of(member, [chunk.field(i) for chunk in chunks], f"{path}.{member.name}")
    elif kind.num_fields:
        yield from parts_of(kind.value_field, [chunk.values for chunk in chunks], path + ".element")


def field_ids_of(schema: pa.Schema) -> dict[str, int]:
    parts = (part for field in schema for part in parts_of(field, [], field.name))
    texts = {path: (field.metadata or {}).get(b"PARQUET:field_id", b"") for path, field, _ in parts}
    return {path: int(text) for path, text in texts.items() if text.isdigit()}


def marks_of(rows: pa.Table) -> dict[str, str]:
    metadata = rows.schema.metadata or {}
    _refuse_spark_marks(rows.schema, metadata)
    geometries = _json(metadata.get(b"geo")).get("columns") or {}
    marks = {}
    for column, values in zip(rows.schema, rows.columns, strict=True):
        found = [
            mark if path == column.name else path.encode() + b": " + mark
            for path, field, chunks in parts_of(column, values.chunks, column.name)
            for mark in (_extension_mark(field), _categories_mark(path, field, chunks))
            if mark
        ]
        if column.name in geometries:
            found.append(_geo_mark(geometries[column.name]).encode())
        if found:
            marks[column.name] = _shorten(b"; ".join(found))
    return marks


def has_categories_in_data(column: pa.Field) -> bool:
    """Reports whether a column's mark depends on its values, and so cannot be told from a schema."""
    return any(_is_ordered(field) and not _enum_values(field) for _, field, _ in parts_of(column, [], ""))


def _extension_mark(field: pa.Field) -> bytes:
    metadata = field.metadata or {}
    if isinstance(field.type, pa.BaseExtensionType):
        # Only the stored form shows the parameters of an extension that pyarrow has built in. Under a name that is
        # not registered, they are read back as metadata.
        name = field.type.extension_name.encode()
        stored = pa.schema([pa.field("", field.type)]).serialize().to_pybytes().replace(name, b"?" * len(name))
        metadata = pa.ipc.read_schema(pa.py_buffer(stored))[0].metadata | {b"ARROW:extension:name": name}
    name = metadata.get(b"ARROW:extension:name", b"")
    if name in (b"arrow.uuid", b"arrow.json"):
        return b""
    return bytes(name + b" " + metadata.get(b"ARROW:extension:metadata", b"")).removesuffix(b" ")


def _enum_values(field: pa.Field) -> bytes:
    metadata = field.metadata or {}
    return bytes(metadata.get(b"_PL_ENUM_VALUES2") or metadata.get(b"_PL_ENUM_VALUES", b""))


def _is_ordered(field: pa.Field) -> bool:
    return bool(pa.types.is_dictionary(field.type) and field.type.ordered and field.type.value_type in TEXTS)


def _categories_mark(path: str, field: pa.Field, chunks: Sequence[pa.Array]) -> bytes:
    if values := _enum_values(field):
        return b"enum " + values
    if not _is_ordered(field):
        return b""
    if any(not chunk.dictionary.equals(chunks[0].dictionary) for chunk in chunks):
        raise BadDataError(f"the chunks of column {path!r} have different ordered categories; give them the same")
    categories = chunks[0].dictionary.cast(pa.large_binary()).to_pylist() if chunks else []
    if len(set(categories) - {None}) < len(categories):
        raise BadDataError(f"the ordered categories of column {path!r} have a null, or a value twice; give each once")
    return b"ordered " + b"".join(b"%d;%s" % (len(category), category) for category in categories)


def _geo_mark(column: dict[str, Any]) -> str:
    system = _json_text(column["crs"]) if "crs" in column else "OGC:CRS84"
    if isinstance(column.get("crs"), dict) and (code := column["crs"].get("id")):
        system = f"{code['authority']}:{code['code']}"
    epoch = "" if column.get("epoch") is None else " " + _json_text(column["epoch"])
    return f"geo {column.get('encoding')} {system} {column.get('edges') or 'planar'}{epoch}"


def _refuse_spark_marks(schema: pa.Schema, metadata: dict[bytes, bytes]) -> None:
    """pyarrow passes on the metadata of a file that it read, but not always the types that the metadata speaks of."""
    version = metadata.get(_SPARK + b"version")
    julian = version is not None and (version < b"3.0.0" or _SPARK + b"legacyDateTime" in metadata)
    kinds = [part.type for field in schema for _, part, _ in parts_of(field, [], "")]
    has_days = any(pa.types.is_date(kind) or pa.types.is_timestamp(kind) for kind in kinds)
    types = _json_text(_json(metadata.get(_SPARK + b"sql.parquet.row.metadata")))
    if (julian and has_days) or '"type":"udt"' in types or '"interval ' in types:
        raise BadDataError(
            "the rows have Spark's metadata for its older calendar or its own types, which changes how Spark reads "
            'them; add their file as it is with "tamp put", or drop that with replace_schema_metadata()'
        )


def _json(text: bytes | None) -> dict[str, Any]:
    try:
        decoded = json.loads(text or "{}")
    except ValueError:
        return {}
    return decoded if isinstance(decoded, dict) else {}


def _json_text(value: object) -> str:
    return json.dumps(value, ensure_ascii=False, separators=(",", ":"), sort_keys=True)


def _shorten(mark: bytes) -> str:
    # Each byte that is not UTF-8 becomes one replacement character.
    text = "".join("\ufffd" if "\udc80" <= c <= "\udcff" else c for c in mark.decode(errors="surrogateescape"))
    if len(text) <= _MAX_MARK_LENGTH and text.encode() == mark:
        return text
    return f"{text[: _MAX_MARK_LENGTH // 2]}#{hashlib.sha256(mark).hexdigest()[:16]}"
