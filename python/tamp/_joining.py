"""Cells that have the rows of several windows."""

import datetime as dt
from collections.abc import Iterable, Mapping
from dataclasses import dataclass
from typing import Self

import pyarrow as pa
import pyarrow.dataset as ds

from ._arguments import instance
from ._nodes import Message
from ._opening import File
from ._options import Options

_DAY = 86400


def joining(steps: Mapping[dt.timedelta, dt.timedelta]) -> Message:
    instance(
        "steps", steps, Mapping, "a dictionary of lengths and ages, such as {timedelta(days=1): timedelta(days=2)}"
    )
    pairs = sorted((_seconds("a length", length), _seconds("an age", age)) for length, age in steps.items())
    return {"steps": [{"seconds": length, "age_seconds": age} for length, age in pairs]}


def _seconds(what: str, time: dt.timedelta) -> int:
    seconds, rest = divmod(instance(what, time, dt.timedelta, "a datetime.timedelta"), dt.timedelta(seconds=1))
    if rest:
        raise ValueError(f"{what} is {time}, which is no whole number of seconds")
    return seconds


@dataclass(frozen=True)
class Times:
    """The rows that a range of windows has of the joined cells at its ends. It includes start and not end, in Unix seconds."""

    column: str
    start: int | None
    end: int | None

    @classmethod
    def of(cls, files: Iterable[File], options: Options, min_window: int | None, max_window: int | None) -> Self | None:
        """Returns None if the range has all of each cell."""
        start = end = None
        if not options.window_by:
            return None
        length = options.window_seconds
        for file in files:
            if min_window is not None and file.window < min_window:
                start = min_window
            if max_window is not None and file.window + file.window_seconds - length > max_window:
                end = max_window - max_window % length + length
        return None if start is None and end is None else cls(options.window_by, start, end)

    def filter(self, table: pa.Schema, read_as: pa.Schema) -> ds.Expression:
        column, kind, chosen = ds.field(self.column), table.field(self.column).type, ds.scalar(True)
        if read_as.field(self.column).type != kind:
            # pyarrow would fail to compare a time that has no zone with the files' bounds.
            column = column.cast(kind)
        if self.start is not None:
            chosen &= column >= _first_from(self.start, kind)
        if self.end is not None:
            chosen &= column < _first_from(self.end, kind)
        return chosen

    def outside(self, table: pa.Schema) -> list[ds.Expression]:
        column, kind = ds.field(self.column), table.field(self.column).type
        earlier = [] if self.start is None else [column < _first_from(self.start, kind)]
        return earlier if self.end is None else [*earlier, column >= _first_from(self.end, kind)]


def _first_from(seconds: int, kind: pa.DataType) -> pa.Scalar:
    """Returns the least value of a column that is not before a time."""
    if pa.types.is_date(kind):
        return pa.scalar(-(-seconds // _DAY), pa.date32()).cast(kind)
    return pa.scalar(seconds, pa.timestamp("s", kind.tz)).cast(kind)
