"""Finds what pyarrow, polars and DuckDB would change in silence as they make Arrow's columns of a caller's."""

import datetime as dt
import itertools
import math
import numbers
import re
from collections.abc import Callable, Iterable, Iterator, KeysView, Mapping
from collections.abc import Set as AbstractSet
from typing import Any

import pyarrow as pa
import pyarrow.compute as pc

from ._columns import plain
from ._converting import leaves_of
from ._errors import BadDataError

_UNIT_FACTOR = re.compile(r"\[\d+")


def _is_of(library: str, value: object) -> bool:
    return any(kind.__module__.lstrip("_").partition(".")[0] == library for kind in type(value).__mro__)


def _is_labelled(value: object) -> bool:
    return _is_of("pandas", value) and hasattr(value, "iloc")


def _is_padded(dtype: Any) -> bool:
    """Reports whether one of pandas' types is NumPy's bytes, which Arrow would end at their first zero."""
    dtype = dtype if hasattr(dtype, "pyarrow_dtype") else getattr(dtype, "numpy_dtype", dtype)
    return _is_of("numpy", dtype) and dtype.kind == "S"


def frame_for_arrow(frame: Any) -> Any:
    """Is for_arrow for each column of a pandas frame."""
    padded = {name: object for name, dtype in frame.dtypes.items() if _is_padded(dtype)}
    return frame.astype(padded) if padded and len(frame) else frame


def for_arrow(name: str, values: Any) -> Any:
    """Returns a column in a form that pyarrow takes whole."""
    if isinstance(values, KeysView):
        return list(values)
    # It would take the keys, any order, or one character for each row.
    if isinstance(values, Mapping | AbstractSet | str | bytes | bytearray):
        raise BadDataError(f"column {name!r} is a {type(values).__name__}; give its values as a list")
    if _is_of("polars", values) and hasattr(values, "to_frame"):
        check_polars(values.to_frame(str(name)))
        has_times = _polars_holds(values.dtype, lambda dtype: dtype.is_temporal())  # Python's have no nanoseconds.
        return pa.chunked_array([values.to_arrow()]) if has_times else values.to_list()
    if _is_of("pandas", values) and _is_padded(getattr(values, "dtype", None)):
        values = values.to_numpy()
    if _is_of("numpy", values) and values.ndim == 1:
        if values.dtype.kind in "SU":  # It would end each at its first zero.
            return pa.array(values.tolist(), pa.binary() if values.dtype.kind == "S" else pa.string())
        if values.dtype.kind in "mM":  # It would take a unit of 10 s for one of 1 s.
            return values.astype(_UNIT_FACTOR.sub("[", str(values.dtype)), copy=False)
    return list(values) if isinstance(values, Iterator) else values


def check_aligned(columns: Mapping[str, Any]) -> None:
    """pandas would pair the values of several series by their labels, and pyarrow does by their places."""
    series = {name: values for name, values in columns.items() if _is_labelled(values)}
    for (_, before), (name, values) in itertools.pairwise(series.items()):
        if not values.index.equals(before.index):
            raise BadDataError(f"column {name!r} has another index than the series before it; make them a DataFrame")


def check_in_order(rows: Any, **given: Any) -> None:
    """Refuses a series for a frame's rows that has their labels in another order, if that would give one another value.

    Nothing says whether its labels or its places are meant, unless it repeats the rows' own column of its name.
    """
    holders = rows.values() if isinstance(rows, dict) else [rows]
    index = next((each.index for each in holders if _is_labelled(each)), None)
    if index is None:
        return
    for what, values in given.items():
        if not _is_labelled(values) or values.index.equals(index):
            continue
        if len(values) != len(index) or not values.index.isin(index).all():
            continue
        by_place = values.set_axis(index)
        if values.ndim == 1 and by_place.equals(rows.get(values.name)):
            continue
        if not values.index.is_unique or not values.loc[index].equals(by_place):
            raise BadDataError(
                f"the {what}s have the rows' index in another order; "
                "give series.loc[rows.index] to pair them by label, or series.tolist() by place"
            )


def _polars_holds(dtype: Any, test: Callable[[Any], bool]) -> bool:
    parts = [dtype.inner] if hasattr(dtype, "inner") else [field.dtype for field in getattr(dtype, "fields", ())]
    return test(dtype) or any(_polars_holds(part, test) for part in parts)


def check_polars(rows: Any) -> None:
    """polars exports the addresses of objects."""
    if _is_of("polars", rows):
        for name, dtype in (rows.to_frame() if hasattr(rows, "to_frame") else rows).collect_schema().items():
            if _polars_holds(dtype, lambda part: part.is_object()):
                raise BadDataError(
                    f"column {name!r} is a polars Object, which Arrow cannot hold; make it text or bytes"
                )


def check_duckdb(rows: Any, table: pa.Table) -> None:
    """Takes a relation, and what it was exported as."""
    if not _is_of("duckdb", rows):
        return
    for name, column, kind in zip(table.column_names, table.columns, rows.types, strict=True):
        words = re.sub(r"'[^']*'|\"[^\"]*\"", "", str(kind))
        wide = (leaf for chunk in column.chunks for leaf in leaves_of(chunk) if leaf.type == pa.decimal128(38, 0))
        has_wrapped = "UHUGEINT" in words and any((pc.min(leaf).as_py() or 0) < 0 for leaf in wide)
        if has_wrapped or re.search(r"\b(TIME WITH TIME ZONE|BIT|BIGNUM|VARINT)($|[,)\[])", words):
            raise BadDataError(f"column {name!r} is {kind}, whose values DuckDB changes for Arrow; cast it to VARCHAR")


def check_objects(field: pa.Field, values: Any) -> None:
    """Arrow gives objects the type of the first, with microseconds at most, and cuts the rest to fit."""
    if isinstance(values, pa.Array | pa.ChunkedArray) or not may_change_objects(field.type):
        return
    values = getattr(getattr(values, "dtype", None), "categories", values)
    if isinstance(values, Iterable) and str(getattr(values, "dtype", "object")) == "object":
        _check_objects(field.name, plain(field.type), list(values))


def may_change_objects(kind: pa.DataType) -> bool:
    kind = plain(kind)
    return bool(kind.num_fields or pa.types.is_primitive(kind))


def _check_objects(name: str, kind: pa.DataType, values: list[Any]) -> None:
    classes = {each.__name__ for each in set(map(type, values))}
    if cut := classes & ({"longdouble"} if kind == pa.float16() else {"float16", "longdouble"}):
        raise BadDataError(
            f"column {name!r} has {min(cut)} beside other numbers, which Arrow would cut; give them one type"
        )
    if "MaskedArray" in classes and any(value.mask.any() for value in values if hasattr(value, "mask")):
        raise BadDataError(f"column {name!r} has masked arrays, whose masks Arrow would drop; give each one's tolist()")
    if pa.types.is_struct(kind):
        records = [value for value in values if isinstance(value, dict)]
        are_texts = {isinstance(key, str) for key in set(itertools.chain.from_iterable(records))}
        if len(are_texts) > 1:
            raise BadDataError(
                f"column {name!r} has both text and bytes as keys, and Arrow would lose values; use text"
            )
        for member in kind:
            key = member.name.encode() if False in are_texts else member.name
            _check_objects(name, member.type, [record.get(key) for record in records])
    elif kind.num_fields:
        lists = filter(_may_have_odd_items, values)
        _check_objects(name, kind.field(0).type, list(itertools.chain.from_iterable(lists)))
    elif pa.types.is_temporal(kind):
        for value in values:
            if _is_cut(value, kind):
                raise BadDataError(
                    f"column {name!r} has objects that Arrow would cut to {kind}, such as {value!r}; "
                    "give them one type, as by pandas.to_datetime or to_timedelta"
                )


def _may_have_odd_items(cell: Any) -> bool:
    """NumPy's arrays of usual numbers have none, and may be long."""
    return isinstance(cell, Iterable) and getattr(getattr(cell, "dtype", None), "char", "O") in "OmMeg"


def _is_cut(value: Any, kind: pa.DataType) -> bool:
    nanos = getattr(value, "nanosecond", 0) or getattr(value, "nanoseconds", 0)
    if isinstance(nanos, float):  # It is pandas' NaT.
        return False
    if getattr(getattr(value, "dtype", None), "kind", "") in ("m", "M"):  # A unit of 10 s would count as 1 s.
        return bool(_UNIT_FACTOR.search(str(value.dtype)))
    if isinstance(value, numbers.Real):  # It would count as that many of the type's units. NaN is pandas' null.
        return not math.isnan(value)
    if isinstance(value, dt.datetime | dt.time) and bool(value.tzinfo) != bool(getattr(kind, "tz", None)):
        return True
    has_time = pa.types.is_date(kind) and isinstance(value, dt.datetime) and value.time() != dt.time()
    return bool(has_time or (nanos and getattr(kind, "unit", "") != "ns"))
