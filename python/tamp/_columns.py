"""Turns Arrow types into a table's declared columns and back. format/parquet/README.md defines the type text."""

import json
import re
from collections.abc import Callable, Iterator, Mapping

import pyarrow as pa
import pyarrow.parquet as pq

from ._errors import BadDataError, Error
from ._widen import widen

Columns = dict[str, str]

# The type of a column that has had only nulls. It gives way to the first real type that a writer brings.
UNTYPED = "INT32/NULL"

# pyarrow adds columns of these names to every dataset, and cannot scan one that has its own.
RESERVED_NAMES = ("__filename", "__fragment_index", "__batch_index", "__last_in_fragment")
# In Parquet's levels, of which a list or a map takes two.
_MAX_DEPTH = 100

_UNITS = {"MILLIS": "ms", "MICROS": "us", "NANOS": "ns"}
_JSON_UNITS = {"milliseconds": "MILLIS", "microseconds": "MICROS", "nanoseconds": "NANOS"}
# By annotation, and for a leaf with none of these by physical type.
_ARROW_TYPES = {
    "BOOLEAN": pa.bool_(),
    "BYTE_ARRAY": pa.binary(),
    "DATE": pa.date32(),
    "DOUBLE": pa.float64(),
    "FLOAT": pa.float32(),
    "FLOAT16": pa.float16(),
    # In nanoseconds, a date outside 1677 to 2262 would wrap round. Spark and DuckDB read microseconds too.
    "INT96": pa.timestamp("us"),
    "JSON": pa.json_(),
    "NULL": pa.null(),
    "STRING": pa.string(),
    "UUID": pa.uuid(),
} | {f"{sign}INT{bits}": pa.type_for_alias(f"{sign}int{bits}") for sign in ("", "U") for bits in (8, 16, 32, 64)}


def columns_of(schema: pa.Schema) -> Columns:
    """Returns the type text of each column, as pyarrow would store it."""
    for field in schema:
        if len(schema.get_all_field_indices(field.name)) > 1:
            raise BadDataError(f"two columns are named {field.name!r}; rename one")
        if field.name in RESERVED_NAMES:
            raise BadDataError(f"pyarrow cannot query a table that has a column named {field.name!r}; rename it")
        _check_nesting(field.name, field.type, 1)
    empty = pa.BufferOutputStream()
    try:
        pq.ParquetWriter(empty, schema).close()
    except pa.ArrowException as error:
        raise BadDataError(f"Parquet cannot store the schema: {error}") from error
    return _columns(schema, pq.read_metadata(pa.BufferReader(empty.getvalue())).schema)


def _check_nesting(column: str, kind: pa.DataType, depth: int) -> None:
    if pa.types.is_dictionary(kind) and plain(kind.value_type).num_fields:
        raise BadDataError(
            f"column {column!r} has categories of type {kind.value_type}, which pyarrow cannot write to Parquet. "
            "Make them text, as with the labels of pandas.cut"
        )
    kind = plain(kind)
    if depth > _MAX_DEPTH:
        raise BadDataError(f"column {column!r} is nested over {_MAX_DEPTH} levels deep, of which each list takes two")
    if pa.types.is_fixed_size_list(kind) and not kind.list_size:
        raise BadDataError(f"column {column!r} has a list of fixed size 0, which cannot be read back")
    members = [kind.field(i) for i in range(kind.num_fields)]
    if len({member.name for member in members}) < len(members):
        raise BadDataError(f"column {column!r} has a struct with two fields of one name; rename one")
    for member in members:
        _check_nesting(column, member.type, depth + (1 if pa.types.is_struct(kind) or pa.types.is_map(kind) else 2))


def plain(kind: pa.DataType) -> pa.DataType:
    """Returns what an extension or a dictionary stores."""
    if isinstance(kind, pa.BaseExtensionType):
        kind = kind.storage_type
    return kind.value_type if pa.types.is_dictionary(kind) else kind


def columns_in(footer: pq.FileMetaData) -> Columns:
    """Returns the type text of each column of a file."""
    return _columns(footer.schema.to_arrow_schema(), footer.schema)


def _columns(schema: pa.Schema, stored: pq.ParquetSchema) -> Columns:
    leaves = (stored.column(i) for i in range(len(stored)))
    return {field.name: _text(field, leaves) for field in schema}


def _text(field: pa.Field, leaves: Iterator[pq.ColumnSchema]) -> str:
    kind = plain(field.type)
    if pa.types.is_map(kind):
        text = f"MAP<{_text(kind.key_field, leaves)}, {_text(kind.item_field, leaves)}>"
    elif pa.types.is_struct(kind):
        members = ('"{}" {}'.format(member.name.replace('"', '""'), _text(member, leaves)) for member in kind)
        text = f"STRUCT<{', '.join(members)}>"
    elif kind.num_fields:
        size = f"({kind.list_size})" if pa.types.is_fixed_size_list(kind) else ""
        text = f"LIST{size}<{_text(kind.value_field, leaves)}>"
    else:
        leaf = next(leaves)
        text = f"FIXED({leaf.length})" if leaf.physical_type == "FIXED_LEN_BYTE_ARRAY" else leaf.physical_type
        if annotation := _annotation(leaf, kind):
            text += "/" + annotation
    return text if field.nullable else text + " NOT NULL"


def _annotation(leaf: pq.ColumnSchema, kind: pa.DataType) -> str:
    if pa.types.is_duration(kind):
        return f"DURATION({kind.unit})"
    logical = json.loads(leaf.logical_type.to_json())
    match name := str(logical["Type"]).upper():
        case "NONE":
            return ""
        case "INT" if logical["isSigned"]:
            return f"INT{logical['bitWidth']}" if logical["bitWidth"] < 32 else ""
        case "INT":
            return f"UINT{logical['bitWidth']}"
        case "DECIMAL":
            return f"DECIMAL({logical['precision']},{logical['scale']})"
        case "TIME" | "TIMESTAMP":
            zone = "," + (getattr(kind, "tz", None) or "UTC") if logical["isAdjustedToUTC"] else ""
            return f"{name}({_JSON_UNITS[logical['timeUnit']]}{zone})"
    return name


def _nullable(text: str) -> bool:
    return not text.endswith((" NOT NULL", " REPEATED"))


def admit(declared: Columns, columns: Columns) -> Columns:
    """Returns the table's columns widened, and with any new ones added, unless the two could not be merged."""
    for name, text in declared.items():
        if name not in columns and not _nullable(text):
            raise BadDataError(f"column {name!r} is missing, and is {text} in the table")
    admitted = dict(declared)
    for name, text in columns.items():
        wider = widen(declared.get(name, text), text)
        if wider is None:
            wanted = _Parser(declared[name]).field(name).type
            raise BadDataError(f"column {name!r} is {text}, but the table's is {declared[name]}; cast it to {wanted}")
        if declared and name not in declared and not _nullable(text):
            raise BadDataError(
                f"new column {name!r} is {text}, but earlier rows have no value for it; make it nullable"
            )
        admitted[name] = wider
    _check_new_names(declared, admitted)
    return admitted


def _check_new_names(declared: Columns, admitted: Columns) -> None:
    """SQL engines ignore case, so a query on the older name could get the newer column."""
    first: dict[bytes, str] = {}
    for name in admitted:
        older = first.setdefault(name.encode().lower(), name)
        if older != name and name not in declared:
            raise BadDataError(f"column {name!r} differs only in case from {older!r}, which SQL cannot tell apart")


def holds(kind: pa.DataType, test: Callable[[pa.DataType], bool]) -> bool:
    """Reports whether a type, or any type inside it, passes a test."""
    return bool(test(kind)) or any(holds(kind.field(i).type, test) for i in range(kind.num_fields))


def stores(kind: pa.DataType, test: Callable[[pa.DataType], bool]) -> bool:
    """Is holds, but for what dictionaries and extensions store."""
    kind = plain(kind)
    return bool(test(kind)) or any(stores(kind.field(i).type, test) for i in range(kind.num_fields))


def is_view(kind: pa.DataType) -> bool:
    return bool(pa.types.is_string_view(kind) or pa.types.is_binary_view(kind))


def is_unusual_json(kind: pa.DataType) -> bool:
    """pyarrow casts no other JSON to the usual."""
    return isinstance(kind, pa.JsonType) and kind.storage_type != pa.string()


def retyped(field: pa.Field, change: Callable[[pa.DataType], pa.DataType]) -> pa.Field:
    """Changes a field's type, and each type inside it."""
    kind = field.type
    if pa.types.is_map(kind):
        kind = pa.map_(retyped(kind.key_field, change), retyped(kind.item_field, change), kind.keys_sorted)
    elif pa.types.is_struct(kind):
        kind = pa.struct(retyped(member, change) for member in kind)
    elif pa.types.is_dictionary(kind):
        kind = pa.dictionary(kind.index_type, change(kind.value_type), kind.ordered)
    elif pa.types.is_large_list(kind):
        kind = pa.large_list(retyped(kind.value_field, change))
    elif pa.types.is_list(kind) or pa.types.is_fixed_size_list(kind):
        kind = pa.list_(retyped(kind.value_field, change), getattr(kind, "list_size", -1))
    return field.with_type(change(kind))


def schema_of(columns: Mapping[str, str]) -> pa.Schema:
    """Returns the one schema to which every file with these columns, or some of them, can be cast."""
    return pa.schema(_Parser(text).field(name) for name, text in columns.items())


class _Parser:
    def __init__(self, text: str) -> None:
        self._text = text
        self._at = 0

    def _take(self, pattern: str) -> re.Match[str] | None:
        if match := re.compile(pattern).match(self._text, self._at):
            self._at = match.end()
        return match

    def _need(self, pattern: str) -> re.Match[str]:
        if match := self._take(pattern):
            return match
        raise Error(f"the table declares the type {self._text}, which this package cannot read at {self._at}")

    def field(self, name: str) -> pa.Field:
        kind = self._type()
        if self._take(" REPEATED"):
            return pa.field(name, pa.list_(pa.field(name, kind, nullable=False)), nullable=False)
        return pa.field(name, kind, nullable=not self._take(" NOT NULL"))

    def _type(self) -> pa.DataType:
        if match := self._take(r"LIST(?:\((\d+)\))?<"):
            kind = pa.list_(self.field("item"), int(match[1] or -1))
        elif self._take("MAP<"):
            key = self.field("key")
            self._need(", ")
            kind = pa.map_(key, self.field("value"))
        elif match := self._take(r"STRUCT(?:/([^<]*))?<"):
            members = []
            while member := self._take(r'(?:, )?"((?:[^"]|"")*)" '):
                members.append(self.field(member[1].replace('""', '"')))
            # A list in the older layout of two levels.
            kind = members[0].type if match[1] == "LIST" and len(members) == 1 else pa.struct(members)
        else:
            return self._leaf()
        self._need(">")
        return kind

    def _leaf(self) -> pa.DataType:
        leaf = self._need(r"(BOOLEAN|INT(?:32|64|96)|FLOAT|DOUBLE|BYTE_ARRAY|FIXED\((\d+)\))(?:/(\w+)(?:\((.*?)\))?)?")
        physical, length, annotation, arguments = leaf.groups("")
        first, _, second = arguments.partition(",")
        match annotation:
            case "DECIMAL":
                return (pa.decimal128 if int(first) <= 38 else pa.decimal256)(int(first), int(second))
            case "DURATION":
                return pa.duration(first)
            case "TIME":
                return (pa.time32 if physical == "INT32" else pa.time64)(_UNITS[first])
            case "TIMESTAMP":
                return pa.timestamp(_UNITS[first], second or None)
        if annotation in _ARROW_TYPES:
            return _ARROW_TYPES[annotation]
        return pa.binary(int(length)) if length else _ARROW_TYPES[physical]
