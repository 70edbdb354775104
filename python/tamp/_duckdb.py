"""Shows a dataset to DuckDB, so that a query on it gives what the same query gives on a copy of its rows."""

import datetime as dt
from typing import TYPE_CHECKING

import pyarrow as pa
import pyarrow.dataset as ds

from ._columns import retyped
from ._errors import Error

if TYPE_CHECKING:
    import duckdb


def duckdb_schema(schema: pa.Schema) -> pa.Schema:
    """One column of a type that DuckDB lacks would fail every query, so it is read as a type that holds its values."""
    return pa.schema(retyped(field, _readable) for field in schema)


def _readable(kind: pa.DataType) -> pa.DataType:
    if kind == pa.float16():
        return pa.float32()
    if pa.types.is_decimal256(kind):
        return pa.string()
    # DuckDB's intervals, and its timestamps that have a zone, count microseconds.
    if pa.types.is_timestamp(kind) and kind.unit == "ns":
        return pa.timestamp("ns")
    # DuckDB would make the same of it, and can then hand on its filters.
    if pa.types.is_timestamp(kind) and kind.tz:
        return pa.timestamp("us", kind.tz)
    return pa.int64() if kind == pa.duration("ns") else kind


def add_view(connection: "duckdb.DuckDBPyConnection", table: str, stored: pa.Schema, dataset: ds.Dataset) -> None:
    """DuckDB hands filters on bare columns to pyarrow, and applies those on expressions itself.

    The view is made in SQL. A relation holds its connection, so a connection that held one would never be freed.
    """
    for (other,) in connection.execute("SELECT view_name FROM duckdb_views() WHERE database_name = 'temp'").fetchall():
        if other != table and other.encode().lower() == table.encode().lower():
            raise Error(
                f"DuckDB would take table {table!r} for the connection's view {other!r}. "
                "Give it another name, with tamp.union([snapshot], table=...)"
            )
    columns, taken = [], set[bytes]()
    # DuckDB has changed a name that is empty, or that differs only in case from an earlier one, maybe to another column's.
    named = {name.encode().lower() for name in dataset.schema.names}
    for field, known_as in zip(stored, connection.from_arrow(dataset).columns, strict=True):
        shown = field.name if field.name and field.name.encode().lower() not in taken else known_as
        while shown != field.name and shown.encode().lower() in named | taken:
            shown += "_"
        taken.add(shown.encode().lower())
        name = _quoted(known_as)
        bare = known_as == field.name and _filters_alike(field.type) and not has_far_times(dataset, field)
        columns.append(f"{name if bare else f'struct_pack(v := {name}).v'} AS {_quoted(shown)}")
    files = f"files of {table}"
    connection.register(files, dataset)
    # The join drops no row. It stops the filters that DuckDB makes while a query runs, of which it hands on only a part.
    source = f"{_quoted(files)} ANTI JOIN (SELECT NULL FROM range(0)) ON true"
    connection.execute(f"CREATE OR REPLACE TEMP VIEW {_quoted(table)} AS SELECT {', '.join(columns)} FROM {source}")


def has_far_times(dataset: ds.Dataset, field: pa.Field) -> bool:
    """DuckDB hands on a list of times as Python's, which cannot be infinite. The files' bounds usually settle this."""
    if not pa.types.is_temporal(field.type):
        return False
    first, last = (pa.scalar(day).cast(field.type) for day in (dt.date(1, 1, 2), dt.date(9999, 12, 30)))
    far = (ds.field(field.name) < first) | (ds.field(field.name) > last)
    return bool(dataset.count_rows(filter=far))


def _quoted(name: str) -> str:
    return '"' + name.replace('"', '""') + '"'


def _filters_alike(kind: pa.DataType) -> bool:
    """Only types that are known to be safe.

    NaN is above every number in DuckDB but not in pyarrow. A time reaches pyarrow in microseconds, and is cut to
    the column's unit. An integer above 2^63 fails the query.
    """
    if pa.types.is_timestamp(kind):
        return bool(kind.unit == "us" or (kind.unit == "ms" and kind.tz))
    if pa.types.is_integer(kind):
        return bool(kind != pa.uint64())
    return kind in (pa.bool_(), pa.string(), pa.binary(), pa.date32())
