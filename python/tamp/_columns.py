"""Turns Arrow types into a table's declared columns and back. format/parquet/README.md defines the type text."""

import json
import re
from collections.abc import Callable, Iterator, Mapping, Sequence

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

from ._errors import Error

Columns = dict[str, str]

# pyarrow adds columns of these names to every dataset, and cannot scan one that has its own.
RESERVED_NAMES = ("__filename", "__fragment_index", "__batch_index", "__last_in_fragment")
EXTENSION_KEY = b"ARROW:extension:name"
TEXTS = (pa.string(), pa.large_string(), pa.binary(), pa.large_binary())
INT96_BYTES = pa.binary(12)

# In nanoseconds, a date outside 1677 to 2262 would wrap round. Spark and DuckDB read microseconds too.
_INT96_TIMES = pa.timestamp("us")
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
    "JSON": pa.json_(),
    "NULL": pa.null(),
    "STRING": pa.string(),
    "UUID": pa.uuid(),
} | {f"{sign}INT{bits}": pa.type_for_alias(f"{sign}int{bits}") for sign in ("", "U") for bits in (8, 16, 32, 64)}


def plain(kind: pa.DataType) -> pa.DataType:
    """Returns what an extension or a dictionary stores."""
    if isinstance(kind, pa.BaseExtensionType):
        kind = kind.storage_type
    return kind.value_type if pa.types.is_dictionary(kind) else kind


def columns_in(footer: pq.FileMetaData) -> Columns:
    """Returns the type text of each column of a file."""
    leaves = map(footer.schema.column, range(footer.num_columns))
    return {field.name: _text(field, leaves) for field in footer.schema.to_arrow_schema()}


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
    """Changes a field's type, and each type inside it but for those of an extension."""
    kind = field.type
    if pa.types.is_dictionary(kind):
        kind = pa.dictionary(kind.index_type, change(kind.value_type), kind.ordered)
    elif kind.num_fields:
        kind = with_members(kind, [retyped(member, change) for member, _ in members_of(field, [])])
    return field.with_type(change(kind))


def members_of(field: pa.Field, chunks: Sequence[pa.Array]) -> list[tuple[pa.Field, list[pa.Array]]]:
    """Returns the fields of a struct, the key and value of a map, or the element of a list, with their arrays."""
    kind = field.type
    if pa.types.is_map(kind):
        return [(kind.key_field, [c.keys for c in chunks]), (kind.item_field, [c.items for c in chunks])]
    if pa.types.is_struct(kind):
        # What lies under a null may be anything, such as the code of no category.
        flat = [chunk.flatten() for chunk in chunks]
        return [(member, [arrays[i] for arrays in flat]) for i, member in enumerate(kind)]
    return [(kind.value_field, [c.values for c in chunks])] if kind.num_fields else []


def items_of(lists: pa.Array) -> pa.Array:
    """Arrow's flatten fails if there are none, and they are of an extension."""
    return lists.flatten() if pc.sum(lists.value_lengths()).as_py() else lists.values[:0]


def with_members(kind: pa.DataType, members: Sequence[pa.Field]) -> pa.DataType:
    """Takes them as members_of gives them."""
    if pa.types.is_map(kind):
        return pa.map_(*members, kind.keys_sorted)
    if pa.types.is_struct(kind):
        return pa.struct(members)
    if pa.types.is_fixed_size_list(kind):
        return pa.list_(members[0], kind.list_size)
    others = {pa.LargeListType: pa.large_list, pa.ListViewType: pa.list_view, pa.LargeListViewType: pa.large_list_view}
    return others.get(type(kind), pa.list_)(members[0])


def parts_of(field: pa.Field, chunks: Sequence[pa.Array]) -> Iterator[tuple[pa.Field, Sequence[pa.Array]]]:
    """Yields a column, and each part of it at any depth."""
    yield field, chunks
    if isinstance(field.type, pa.BaseExtensionType):
        field, chunks = field.with_type(field.type.storage_type), [chunk.storage for chunk in chunks]
    for member in members_of(field, chunks):
        yield from parts_of(*member)


def schema_of(columns: Mapping[str, str], int96: pa.DataType = _INT96_TIMES) -> pa.Schema:
    """Returns the one schema to which every file with these columns, or some of them, can be cast."""
    return pa.schema(_Parser(text, int96).field(name) for name, text in columns.items())


def annotations_of(text: str) -> list[str]:
    """Returns that of each leaf of a type text, with its arguments, or "" if it has none."""
    (parser := _Parser(text, _INT96_TIMES)).field("")
    return parser.annotations


class _Parser:
    def __init__(self, text: str, int96: pa.DataType) -> None:
        self._text, self._int96 = text, int96
        self._at = 0
        self.annotations: list[str] = []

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
            key = self.field("key").with_nullable(False)  # Earlier releases let a file declare it otherwise.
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
        self.annotations.append(leaf[0].partition("/")[2])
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
        if physical == "INT96":
            return self._int96
        return pa.binary(int(length)) if length else _ARROW_TYPES[physical]
