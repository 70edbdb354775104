"""What a value means in a key or a predicate: just what the caller gave, or else it is refused."""

import datetime as dt
import decimal
import numbers
import uuid
from dataclasses import dataclass
from typing import Any, Literal, TypeAlias

import pyarrow as pa

from ._bounds import scale_of
from ._sources import for_arrow

_SECOND = 10**9
_DAY = 86_400 * _SECOND
_EPOCH = dt.date(1970, 1, 1)
_UTC = None, "UTC", "Etc/UTC", "+00:00"

_Sort = Literal["date or timestamp", "time of day", "duration"]


@dataclass(frozen=True)
class Time:
    sort: _Sort
    nanos: int
    # From UTC, if it has a zone.
    offset: dt.timedelta | None = None
    # In ISO 8601, if it came as one of Python's.
    text: str = ""


Value: TypeAlias = bool | int | float | decimal.Decimal | str | bytes | uuid.UUID | Time


def value_of(given: Any) -> Value:
    if isinstance(given, pa.DictionaryScalar) and given.is_valid:
        given = given.value
    if getattr(getattr(given, "dtype", None), "kind", "") in ("b", "f", "m", "M"):  # NumPy's.
        given = pa.array(for_arrow("value", given.reshape(1)))[0]
    if isinstance(given, pa.Scalar):
        if given.is_valid and (sort := _sort_of(given.type)):
            zone = getattr(given.type, "tz", None)
            offset = pa.scalar(0, pa.timestamp("s", zone)).as_py().utcoffset()
            return Time(sort, given.value * _nanos_per_tick(given.type), offset)
        given = given.as_py()
    match given:
        case bool() | float() | decimal.Decimal() | str() | uuid.UUID():
            return given
        case numbers.Integral():
            return int(given)
        case bytes() | bytearray() | memoryview():
            return bytes(given)
        case dt.date() | dt.time() if (text := given.isoformat()) != "NaT":
            return _time_of(given, text)
        case dt.timedelta():
            return Time("duration", _nanos_in(given))
    raise TypeError(f"a {type(given).__name__} is no value to compare with. To find nulls, use is_null()")


def _time_of(given: dt.date | dt.time, text: str) -> Time:
    nanos, offset = 0, None
    if isinstance(given, dt.datetime | dt.time):
        nanos = ((given.hour * 60 + given.minute) * 60 + given.second) * _SECOND + given.microsecond * 1000
        nanos += getattr(given, "nanosecond", 0) - _nanos_in((offset := given.utcoffset()) or dt.timedelta())
    if isinstance(given, dt.time):
        return Time("time of day", nanos, offset, text)
    return Time("date or timestamp", nanos + (given.toordinal() - _EPOCH.toordinal()) * _DAY, offset, text)


def _nanos_in(span: dt.timedelta) -> int:
    return span.days * _DAY + span.seconds * _SECOND + span.microseconds * 1000 + int(getattr(span, "nanoseconds", 0))


def _sort_of(kind: pa.DataType) -> _Sort | None:
    if pa.types.is_date(kind) or pa.types.is_timestamp(kind):
        return "date or timestamp"
    return "time of day" if pa.types.is_time(kind) else "duration" if pa.types.is_duration(kind) else None


def _nanos_per_tick(kind: pa.DataType) -> int:
    return _DAY if kind == pa.date32() else 10**6 if kind == pa.date64() else int(10 ** (9 - scale_of(kind)))


def check_time(time: Time, kind: pa.DataType) -> None:
    """The cluster sees only a count of seconds or a text, and so cannot tell a duration from a time since 1970."""
    zone = getattr(kind, "tz", None)
    if time.sort != _sort_of(kind):
        raise TypeError(f"the value is a {time.sort}")
    if time.offset and not zone:
        raise ValueError("the column has no time zone, so give a time that has none")
    if time.offset is None and zone not in _UTC:
        raise ValueError("give a time that has a zone")


def scalar_of(value: Value, kind: pa.DataType) -> pa.Scalar:
    """Arrow would cut 1.5 to 1, and a time to the column's unit. An integer stands for a time in that unit."""
    if isinstance(value, Time):
        check_time(value, kind)
        value, rest = divmod(value.nanos, _nanos_per_tick(kind))
        if rest:
            raise ValueError("it would be cut")
    elif pa.types.is_temporal(kind) and type(value) is not int:
        raise TypeError("give a time")
    if isinstance(value, uuid.UUID):
        if kind == pa.binary():
            raise TypeError("it could mean its 16 bytes or its text, so give the bytes")
        value = str(value) if kind == pa.string() else value.bytes
    # This also refuses a value of another kind.
    scalar = pa.scalar(value, kind)
    if kind == pa.float32() and scalar.as_py() != value:
        raise ValueError("it would be rounded; give it as a float32, such as pyarrow.scalar(value, pyarrow.float32())")
    if pa.types.is_integer(kind) and scalar.as_py() != value:
        raise ValueError("it would be cut")
    return scalar
