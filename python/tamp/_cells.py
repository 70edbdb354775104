"""Divides an append's rows among cells."""

import datetime as dt
from collections.abc import Iterator, Mapping, Sequence
from collections.abc import Set as AbstractSet
from typing import Any, TypeAlias

import pyarrow as pa
import pyarrow.compute as pc

from ._arguments import WINDOWS, instance, text, whole_number
from ._columns import plain
from ._converting import column_as, floor_divided
from ._errors import BadDataError
from ._kernels import taken
from ._run import reorderable
from ._schemas import Fit
from ._sources import for_arrow

# One for all the rows, or one for each.
Partitions: TypeAlias = "str | Sequence[str] | pa.Array | pa.ChunkedArray"
Windows: TypeAlias = "int | Sequence[int] | pa.Array | pa.ChunkedArray"

_MAX_PARTITION_BYTES = 256
_PER_SECOND = {"s": 1, "ms": 10**3, "us": 10**6, "ns": 10**9}


def windows_of(times: "pa.Array | pa.ChunkedArray", length: dt.timedelta) -> "pa.Array | pa.ChunkedArray":
    """Returns the window of each timestamp: its start, in Unix seconds. Windows are counted from 1970, in UTC."""
    seconds = seconds_in("length", length)
    if not isinstance(times, pa.Array | pa.ChunkedArray):
        times = _arrow("time", times)
    if not pa.types.is_timestamp(times.type):
        raise BadDataError(f"the times are {times.type}, and must be timestamps")
    ticks, step = times.cast(pa.int64()), seconds * _PER_SECOND[times.type.unit]
    return pc.multiply(floor_divided(ticks, step), seconds)


def seconds_in(what: str, length: dt.timedelta) -> int:
    seconds, rest = divmod(instance(what, length, dt.timedelta, "a datetime.timedelta"), dt.timedelta(seconds=1))
    if seconds < 1 or rest:
        raise ValueError(f"{what} is {length}, and must be a whole number of seconds, above 0")
    return seconds


def tied(
    rows: pa.Table, fit: Fit, partition: "Partitions | None", window: "Windows | None"
) -> tuple[Partitions, Windows]:
    """Takes each half of the rows' cells from their own column, if the table names one."""

    def values(name: str, what: str) -> pa.ChunkedArray:
        column = column_as(rows[name], fit.schema.field(name))
        if (column := column.cast(plain(column.type))).null_count:
            raise BadDataError(f'column "{name}" gives each row its {what}, so it cannot be null')
        return column

    def agreed(name: str, what: str, found: pa.ChunkedArray, given: Any) -> pa.ChunkedArray:
        if given is not None:
            other = given if isinstance(given, str | int) else _column(what, given, len(rows), found.type)
            if (row := pc.index(pc.equal(found, other), False).as_py()) >= 0:
                raise BadDataError(
                    f'column "{name}" puts row {row} in {what} {found[row].as_py()!r}, and another was given; give no {what}'
                )
        return found

    if name := fit.options.partition_by:
        labels = values(name, "partition").cast(pa.string())
        if (longest := pc.max(pc.binary_length(labels)).as_py()) > _MAX_PARTITION_BYTES:
            raise BadDataError(
                f'column "{name}" gives a partition of {longest} bytes, and the limit is {_MAX_PARTITION_BYTES}'
            )
        partition = agreed(name, "partition", labels, partition)
    if name := fit.options.window_by:
        times = values(name, "window")
        times = times if pa.types.is_timestamp(times.type) else times.cast(pa.timestamp("s"))
        window = agreed(name, "window", windows_of(times, dt.timedelta(seconds=fit.options.window_seconds)), window)
    return "" if partition is None else partition, 0 if window is None else window


def by_cell(rows: pa.Table, partition: Partitions, window: Windows) -> Iterator[tuple[str, int, pa.Table]]:
    """Yields each cell that has rows, with its rows in the order in which they were given. It takes what checked_cell returns."""
    if not rows.num_rows:
        return
    if isinstance(partition, str) and isinstance(window, int):
        yield partition, window, rows
        return
    partitions = pa.repeat(partition, len(rows)) if isinstance(partition, str) else partition
    windows = pa.repeat(window, len(rows)) if isinstance(window, int) else window
    cells = pa.table(
        {
            "partition": _column("partition", partitions, len(rows), pa.string()),
            "window": _column("window", windows, len(rows), pa.int64()),
            "row": pa.arange(0, len(rows)),
        }
    )
    groups = cells.group_by(["partition", "window"], use_threads=False).aggregate([("row", "list")])
    # One take for all the cells, since each take joins a table's chunks first.
    rows, start = taken(reorderable(rows), pc.list_flatten(groups["row_list"])), 0
    for name, number, members in zip(groups["partition"], groups["window"], groups["row_list"], strict=True):
        yield name.as_py(), number.as_py(), rows.slice(start, len(members))
        start += len(members)


def checked_cell(partition: Any, window: Any) -> "tuple[Partitions | None, Windows | None]":
    """Returns each that is given as one plain value, or as an Arrow column."""
    if partition is not None:
        is_column = hasattr(partition, "__len__") and not isinstance(partition, str | bytes)
        partition = _arrow("partition", partition) if is_column else text("the partition", partition)
    if window is not None:
        window = _arrow("window", window) if hasattr(window, "__len__") else whole_number("the window", window, WINDOWS)
    return partition, window


def _arrow(what: str, values: Any) -> pa.ChunkedArray:
    if isinstance(values, AbstractSet | Mapping | str | bytes):
        raise BadDataError(f"give a {what} for each row, in the rows' order, and not a {type(values).__name__}")
    try:
        values = for_arrow(what, values)
        return values if isinstance(values, pa.ChunkedArray) else pa.chunked_array([pa.array(values)])
    except (pa.ArrowException, TypeError, ValueError, OverflowError) as error:
        raise BadDataError(f"give one {what}, or one for each row: {error}") from error


def _column(what: str, values: Any, count: int, kind: pa.DataType) -> pa.ChunkedArray:
    column = _arrow(what, values)
    found = column.type.value_type if pa.types.is_dictionary(column.type) else column.type
    is_text = found in (pa.string(), pa.large_string(), pa.string_view())
    # A timestamp would cast to its own unit, which need not be seconds.
    if not (is_text if kind == pa.string() else pa.types.is_integer(found)):
        raise BadDataError(f"each {what} must be {kind}, and these are {found}; windows_of makes windows of times")
    # Only then does a null among categories count.
    column = column.cast(kind)
    if len(column) != count or column.null_count:
        raise BadDataError(f"there are {count} rows, and {len(column) - column.null_count} {what}s that are not null")
    return column
