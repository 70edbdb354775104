"""A range of a table's sort order, as a choice of files and as a filter of rows."""

import datetime as dt
import math
import numbers
import uuid
from collections.abc import Sequence
from typing import Any

import pyarrow as pa
import pyarrow.compute as pc

from ._columns import plain
from ._errors import BadDataError
from ._options import Options
from ._run import encode_value, sort_types

# One value, or a tuple of values, for the first of a table's sort columns.
Key = Any


class KeyRange:
    """Both ends are included. An end that gives only some of the columns covers every row that starts so.

    Its filter is for the sort columns in the types that they store, with no extension.
    """

    def __init__(self, options: Options, min_key: Key, max_key: Key) -> None:
        low, high = _scalars(options, min_key), _scalars(options, max_key)
        declared = [options.columns[name] for name in options.sort_by]
        self._min = b"".join(map(encode_value, low, declared))
        # The next column of a key starts with 00 or 01.
        self._max = b"".join(map(encode_value, high, declared)) + b"\xff"
        if self._min > self._max:
            raise ValueError(f"min_key is {min_key!r}, which is above max_key, {max_key!r}")
        self.filter = _bound(options.sort_by, low, at_least=True) & _bound(options.sort_by, high, at_least=False)

    def overlaps(self, first: bytes, last: bytes) -> bool:
        return last >= self._min and first <= self._max


def _scalars(options: Options, key: Key) -> list[pa.Scalar]:
    values = () if key is None else key if isinstance(key, tuple) else (key,)
    if key is not None and not values:
        raise ValueError("the key is an empty tuple")
    if len(values) > len(options.sort_by):
        raise ValueError(f"the key {key!r} has more values than the table has sort columns, {options.sort_by}")
    scalars = []
    for name, kind, value in zip(options.sort_by, sort_types(options.columns, options.sort_by), values, strict=False):
        if value is None or (isinstance(value, float) and math.isnan(value)):
            raise ValueError(f"a key cannot hold {value}; filter the dataset instead")
        try:
            scalars.append(_exactly(value, plain(kind)))
        except (pa.ArrowException, TypeError, ValueError, OverflowError) as error:
            raise BadDataError(f"sort column {name!r} is {kind}, which cannot hold {value!r}: {error}") from error
    return scalars


def _exactly(value: Any, kind: pa.DataType) -> pa.Scalar:
    """Arrow would cut 1.5 to 1, and a time to the column's unit, and so move the end of the range."""
    if isinstance(value, pa.Scalar) and not pa.types.is_temporal(value.type):
        value = value.as_py()
    if isinstance(value, uuid.UUID):
        value = value.bytes
    # This also refuses a value of another kind.
    scalar = value if isinstance(value, pa.Scalar) else pa.scalar(value, kind)
    if pa.types.is_temporal(kind) and not isinstance(value, numbers.Integral):
        given = value if isinstance(value, pa.Scalar) else _in_its_own_unit(value)
        scalar = given.cast(kind)
        exact = scalar.cast(given.type) == given
    elif kind == pa.float32() and scalar.as_py() != float(value) and not math.isnan(value):
        raise ValueError("it would be rounded; give it as a float32, such as pyarrow.scalar(value, pyarrow.float32())")
    else:
        exact = scalar.type == kind and (not pa.types.is_integer(kind) or scalar.as_py() == value)
    if not exact:
        raise ValueError("it would be cut")
    if not scalar.is_valid or (pa.types.is_floating(kind) and math.isnan(scalar.as_py())):
        raise ValueError("filter the dataset for nulls and NaN")
    return scalar


def _in_its_own_unit(time: Any) -> pa.Scalar:
    """Arrow takes the times of pandas for Python's, which have microseconds."""
    if getattr(time, "unit", None) != "ns":
        return pa.scalar(time)
    return pa.scalar(time, pa.duration("ns") if isinstance(time, dt.timedelta) else pa.timestamp("ns"))


def _bound(names: Sequence[str], values: Sequence[pa.Scalar], *, at_least: bool) -> pc.Expression:
    """Compares columns in turn, as a sort does. NaN and null sort after every value."""
    if not values:
        return pc.scalar(True)
    column, value = pc.field(names[0]), values[0]
    last = column.is_null(nan_is_null=pa.types.is_floating(value.type))
    beyond = (column > value) | last if at_least else column < value
    return beyond | ((column == value) & _bound(names[1:], values[1:], at_least=at_least))
