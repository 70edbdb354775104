"""Turns the condition that comes with a filtered listing into a filter of rows."""

import base64
import functools
import itertools
import math
import operator
from collections.abc import Callable, Iterator, Sequence
from decimal import Decimal
from typing import Any

import pyarrow as pa
import pyarrow.compute as pc

from ._bounds import float_of, integer_of, scale_of
from ._columns import plain
from ._nodes import Message

_MOST_KINDS = 32
# Arrow takes quadratic time over many ranges, and then overflows its stack. So beyond this many, the short ones join a set.
_FEW_RANGES, _SHORT_RANGE = 32, 256


def filter_of(condition: Message, stored: pa.Schema, shown: pa.Schema) -> pc.Expression:
    """The condition is for the table's own types, and the filter for those in which it is read."""
    if condition["all"]:
        return functools.reduce(operator.and_, (filter_of(part, stored, shown) for part in condition["all"]))
    if condition["any"]:
        return _any([filter_of(part, stored, shown) for part in condition["any"]])
    name, edges = condition["column"], list(map(base64.b64decode, condition["edges"]))
    column, kind = pc.field(name), _compared_as(plain(stored.field(name).type), edges)
    if condition["null"]:
        return column.is_null()
    if is_inverse := edges[:1] == [b""]:
        del edges[0]
    compared = column if shown.field(name).type == kind else column.cast(kind)
    if kind == pa.float64():
        passes = _float_in(compared, edges)
    elif kind in (pa.string(), pa.binary()):
        passes = _text_in(compared, kind, edges)
    else:
        passes = _integer_in(compared, kind, edges, 10 ** (condition["scale"] - scale_of(kind)))
    return column.is_valid() & (~passes if is_inverse else passes)


def outside_of(condition: Message, stored: pa.Schema) -> list[pc.Expression]:
    """Describes the kinds of row that fail a condition, each as pyarrow would a partition. Too many become one that has every row."""
    kinds: Iterator[pc.Expression]
    parts = (outside_of(part, stored) for part in condition["all"] or condition["any"])
    if condition["all"]:
        kinds = itertools.chain.from_iterable(parts)
    elif condition["any"]:
        kinds = (_joined(operator.and_, each) for each in itertools.product(*parts))
    else:
        kinds = _failing(condition, plain(stored.field(condition["column"]).type))
    # Each kind of a long OR is long itself.
    most = max(1, _MOST_KINDS // max(1, len(condition["any"]) // 4))
    first = list(itertools.islice(kinds, most + 1))
    return first if len(first) <= most else [pc.scalar(True)]


def _failing(test: Message, kind: pa.DataType) -> Iterator[pc.Expression]:
    """Never yields is_valid, with which pyarrow crashes on a filter that calls a function of no arguments."""
    column, edges = pc.field(test["column"]), list(map(base64.b64decode, test["edges"]))
    if not test["null"]:
        yield column.is_null()
    if kind != _compared_as(kind, edges) or kind in (pa.float64(), pa.null()):
        yield pc.scalar(True)
        return
    gaps = edges[1:] if edges[:1] == [b""] else [b"", *edges]
    if kind not in (pa.string(), pa.binary()):
        for numbers in _integer_ranges(kind, gaps, 10 ** (test["scale"] - scale_of(kind))):
            first, last = _values(kind, [numbers[0], numbers[-1]])
            yield column == first if first == last else (column >= first) & (column <= last)
        return
    for low, high in _ranges(gaps):
        first = pa.scalar(low, kind)
        below = True if high is None else column < pa.scalar(high, kind)
        yield column == first if high == low + b"\0" else (column >= first) & below


def _compared_as(kind: pa.DataType, edges: Sequence[bytes]) -> pa.DataType:
    has_bytes = kind == pa.string() and any(edge.decode(errors="ignore").encode() != edge for edge in edges)
    if has_bytes or pa.types.is_fixed_size_binary(kind):
        return pa.binary()
    return pa.float64() if pa.types.is_floating(kind) else pa.int8() if kind == pa.bool_() else kind


def _ranges(edges: Sequence[bytes]) -> list[tuple[bytes, bytes | None]]:
    """Each is from one edge up to another, or has no end."""
    return list(zip(edges[::2], [*edges[1::2], None], strict=False))


def _joined(by: Callable[[Any, Any], pc.Expression], tests: Sequence[pc.Expression]) -> pc.Expression:
    """Halving keeps a long list from overflowing Arrow's stack."""
    half = len(tests) // 2
    return by(_joined(by, tests[:half]), _joined(by, tests[half:])) if half else tests[0]


def _any(tests: Sequence[pc.Expression]) -> pc.Expression:
    return _joined(operator.or_, tests) if tests else pc.scalar(False)


def _float_from(column: pc.Expression, edge: bytes | None) -> pc.Expression:
    """An edge that is just above a float has a ninth byte. NaN is the greatest."""
    if edge is None or (math.isnan(value := float_of(edge[:8])) and len(edge) > 8):
        return pc.scalar(False)
    return column.is_nan() | (column > value if len(edge) > 8 else column >= value)


def _float_in(column: pc.Expression, edges: Sequence[bytes]) -> pc.Expression:
    points, tests = [], []
    for low, high in _ranges(edges):
        # A set goes by a float's bits, of which zero and NaN have several.
        if len(low) == 8 and high == low + b"\0" and abs(value := float_of(low)) > 0:
            points.append(value)
        else:
            tests.append(_float_from(column, low) & ~_float_from(column, high))
    return _any([*tests, column.isin(pa.array(points, pa.float64()))] if points else tests)


def _text_in(column: pc.Expression, kind: pa.DataType, edges: Sequence[bytes]) -> pc.Expression:
    points, tests = [], []
    for low, high in _ranges(edges):
        if high == low + b"\0":
            points.append(low)
        else:
            tests.append((column >= pa.scalar(low, kind)) & (True if high is None else column < pa.scalar(high, kind)))
    return _any([*tests, column.isin(pa.array(points, kind))] if points else tests)


def _integer_in(column: pc.Expression, kind: pa.DataType, edges: Sequence[bytes], coarser: int) -> pc.Expression:
    ranges = list(_integer_ranges(kind, edges, coarser))
    longest = 1 if len(ranges) <= _FEW_RANGES else _SHORT_RANGE
    points = [number for numbers in ranges if not numbers[longest:] for number in numbers]
    ends = (_values(kind, [numbers[0], numbers[-1]]) for numbers in ranges if numbers[longest:])
    tests = [(column >= first) & (column <= last) for first, last in ends]
    return _any([*tests, column.isin(_values(kind, points))] if points else tests)


def _values(kind: pa.DataType, numbers: Sequence[int]) -> pa.Array:
    return pa.array([Decimal(f"{n}e-{kind.scale}") for n in numbers] if pa.types.is_decimal(kind) else numbers, kind)


def _integer_ranges(kind: pa.DataType, edges: Sequence[bytes], coarser: int) -> Iterator[range]:
    """INT96 is read in a coarser unit than its edges have."""
    if pa.types.is_decimal(kind):
        held = range(1 - 10**kind.precision, 10**kind.precision)
    else:
        start = 0 if pa.types.is_unsigned_integer(kind) else -(1 << kind.bit_width - 1)
        held = range(start, start + (1 << kind.bit_width))

    def number_at(edge: bytes | None) -> int:
        if not edge:
            return held.stop if edge is None else held.start
        return min(max(-(-integer_of(edge) // coarser), held.start), held.stop)

    return filter(None, (range(number_at(low), number_at(high)) for low, high in _ranges(edges)))
