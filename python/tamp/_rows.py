"""Takes the caller's rows in, so that what is stored is what they held."""

import sys
from typing import Any

import pyarrow as pa

from ._columns import is_view, stores
from ._errors import BadDataError
from ._kernels import copied, without_unused_categories
from ._run import without_views
from ._sources import (
    check_aligned,
    check_duckdb,
    check_objects,
    check_polars,
    for_arrow,
    frame_for_arrow,
    may_change_objects,
)


def as_table(rows: Any) -> pa.Table:
    try:
        return _with_index(rows)
    except BadDataError:
        raise
    except Exception as error:
        raise BadDataError(f"the rows cannot be made an Arrow table: {error}") from error


def detached(values: Any) -> Any:
    """Copies a table or a column, since Arrow's may be a view of memory that the caller goes on to change."""
    try:
        if isinstance(values, pa.Table):
            columns = [copied(without_unused_categories(column)) for column in values.columns]
            return pa.Table.from_arrays(columns, schema=values.schema) if columns else values
        return copied(values) if isinstance(values, pa.ChunkedArray) else values
    except pa.ArrowException as error:
        raise BadDataError(f"the rows cannot be copied: {error}") from error


def _with_index(rows: Any) -> pa.Table:
    """pandas holds an evenly spaced index as a range, which Arrow would keep only as metadata."""
    pandas = sys.modules.get("pandas")
    if pandas and isinstance(rows, pandas.DataFrame):
        rows = frame_for_arrow(rows)
        if all(name is None for name in rows.index.names):
            return _uncut(rows, pa.Table.from_pandas(rows))
        # An index that repeats a column, as set_index(drop=False) makes, needs no second copy.
        repeats = [_repeats_column(rows, level) for level in range(rows.index.nlevels)]
        return _uncut(rows, pa.Table.from_pandas(rows, preserve_index=not all(repeats)))
    table = rows if isinstance(rows, pa.Table) else _exported(rows)
    # A relation of DuckDB's has a length, but may be a query of a stream.
    is_held = isinstance(rows, pa.Table | pa.RecordBatch | pa.ChunkedArray | pa.Array | dict | list) or hasattr(
        rows, "height"
    )
    if not table.num_rows and not is_held:
        # Taken for an empty batch, it would use up a sequence, or erase the cells that it replaces.
        raise BadDataError(
            "the stream or query gave no rows, and may have been read already, as by an earlier try; "
            "pass a table, from its read_all() or DuckDB's to_arrow_table()"
        )
    # A polars frame's categories are views, which Arrow cannot reorder or write.
    if any(stores(field.type, is_view) for field in table.schema):
        table = without_views(table)
    for index in (table.schema.pandas_metadata or {}).get("index_columns", []):
        # The range cannot be made a column here, since the table may have been filtered or sorted since.
        if isinstance(index, dict) and index["name"] is not None and not _is_among(table, index):
            raise BadDataError(
                f"the index {index['name']!r} is only in the table's pandas metadata, and would be lost; "
                "append the DataFrame itself, or convert it with preserve_index=True"
            )
    return table


def _uncut(frame: Any, table: pa.Table) -> pa.Table:
    """The table has the frame's columns, and then any levels of its index."""
    for i, field in enumerate(table.schema):
        if may_change_objects(field.type):
            level = i - len(frame.columns)
            check_objects(field, frame.iloc[:, i] if level < 0 else frame.index.get_level_values(level))
    return table


def _exported(rows: Any) -> pa.Table:
    if not isinstance(rows, dict):
        check_polars(rows)
        check_duckdb(rows, table := pa.table(rows))
        return table
    check_aligned(rows)
    table = pa.table(columns := {name: for_arrow(name, values) for name, values in rows.items()})
    for field, values in zip(table.schema, columns.values(), strict=True):
        check_objects(field, values)
    return table


def _is_among(table: pa.Table, index: dict[str, Any]) -> bool:
    """Reports whether a column of a range's name can have come from it."""
    if index["name"] not in table.column_names:
        return False
    values = range(index["start"], index["stop"], index["step"])
    return all(isinstance(value, int) and value in values for value in table[index["name"]].to_pylist())


def _repeats_column(frame: Any, level: int) -> bool:
    name = frame.index.names[level]
    if name is None or name not in frame.columns:
        return False
    values = frame.index.get_level_values(level).to_series(index=frame.index)
    # An index may have a wider type than its column.
    if not values.equals(frame[name]) and values.tolist() != frame[name].tolist():
        raise BadDataError(
            f"the index {name!r} has other values than the column of that name; rename or drop one of them"
        )
    return True
