"""Shows a dataset to DuckDB, so that a query on it gives what the same query gives on a copy of its rows."""

from typing import TYPE_CHECKING

import pyarrow as pa
import pyarrow.dataset as ds

if TYPE_CHECKING:
    import duckdb


def duckdb_schema(schema: pa.Schema) -> pa.Schema:
    """One column of a type that DuckDB lacks would fail every query, so it is read as a type that holds its values."""
    return pa.schema(_readable(field) for field in schema)


def _readable(field: pa.Field) -> pa.Field:
    kind = field.type
    if kind == pa.float16():
        kind = pa.float32()
    elif pa.types.is_decimal256(kind):
        kind = pa.string()
    elif pa.types.is_map(kind):
        kind = pa.map_(_readable(kind.key_field), _readable(kind.item_field))
    elif pa.types.is_struct(kind):
        kind = pa.struct(_readable(member) for member in kind)
    elif kind.num_fields:
        kind = pa.list_(_readable(kind.value_field), getattr(kind, "list_size", -1))
    return field.with_type(kind)


def duckdb_relation(connection: "duckdb.DuckDBPyConnection", dataset: ds.Dataset) -> "duckdb.DuckDBPyRelation":
    """DuckDB hands filters on bare columns to pyarrow, and applies those on expressions itself."""
    relation = connection.from_arrow(dataset)
    if not dataset.schema.names:
        return relation
    columns = []
    # Of two names that differ only in case, DuckDB has changed the later one.
    for field, known_as in zip(dataset.schema, relation.columns, strict=True):
        name = '"' + known_as.replace('"', '""') + '"'
        bare = known_as == field.name and _filters_alike(field.type)
        columns.append(name if bare else f"struct_pack(v := {name}).v AS {name}")
    return relation.project(", ".join(columns))


def _filters_alike(kind: pa.DataType) -> bool:
    """Only types that are known to be safe.

    NaN is above every number in DuckDB but not in pyarrow. A time reaches pyarrow in microseconds, and is cut to
    the column's unit. An integer above 2^63 fails the query.
    """
    if pa.types.is_timestamp(kind):
        return bool(kind.unit == "us")
    if pa.types.is_integer(kind):
        return bool(kind != pa.uint64())
    return kind in (pa.bool_(), pa.string(), pa.binary(), pa.date32())
