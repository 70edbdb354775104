"""Draws batches of rows that one table must take, though their columns and Arrow types differ."""

import random
import uuid
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from decimal import Decimal
from typing import Any

import pyarrow as pa

_PER_SECOND = {"s": 1, "ms": 10**3, "us": 10**6, "ns": 10**9}
_UNITS = list(_PER_SECOND)


@dataclass(frozen=True)
class Family:
    """Types that can share a column."""

    draw: Callable[[], pa.DataType]
    # polars and DuckDB write it as a type of the same family.
    is_common: bool = True


def _decimals(scale: int) -> list[pa.DataType]:
    return [pa.decimal32(7, scale), pa.decimal64(15, scale), *(pa.decimal128(p, scale) for p in (9, 18, 19, 38))]


_SIGNED = [pa.int8(), pa.int16(), pa.int32(), pa.int64(), pa.uint8(), pa.uint16(), pa.uint32()]
_TEXTS = [pa.string(), pa.large_string(), pa.string_view(), *(pa.dictionary(i, pa.string()) for i in _SIGNED[:3])]
_ZONED = [pa.timestamp(unit, zone) for unit in _UNITS for zone in ("UTC", "Asia/Tokyo")]
KEYS = [
    _SIGNED[:4],
    [pa.uint8(), pa.uint32(), pa.uint64()],
    [pa.float32(), pa.float64()],
    _TEXTS,
    [pa.binary(), pa.large_binary(), pa.binary_view()],
    [pa.date32()],
    [pa.timestamp(unit) for unit in _UNITS],
    _ZONED,
    [pa.decimal128(precision, 2) for precision in (5, 9, 18)],
]
_COMMON = [*KEYS, _SIGNED, _decimals(0), _decimals(3), [pa.bool_()]]
_RARE = [
    [pa.float16(), pa.float32(), pa.float64()],
    [pa.date32(), pa.date64()],
    [pa.time32("s"), pa.time32("ms"), pa.time64("us"), pa.time64("ns")],
    [pa.duration(unit) for unit in _UNITS],
    [pa.decimal128(20, 1), pa.decimal256(30, 1)],
    [pa.decimal256(40, 1), pa.decimal256(60, 1)],
    [pa.binary(3)],
    [pa.uuid()],
    [pa.json_()],
]
_NAMES = ["a", "b c", "d.e", "é", 'f"', "G", "0", "item", "element", "index"]


class Drawer:
    def __init__(self, seed: int) -> None:
        self.pick = random.Random(seed)
        keys = self.pick.choice(KEYS)
        self.key = Family(lambda: self.pick.choice(keys))
        self.columns = {name: self._family(2) for name in self.pick.sample(_NAMES, self.pick.randint(3, 7))}
        self._rows = 0

    def _family(self, depth: int) -> Family:
        pick = self.pick
        shape = pick.choice(["leaf", "leaf", "leaf", "list", "struct", "map"]) if depth else "leaf"
        if shape == "leaf":
            kinds = pick.choice(2 * _COMMON + _RARE)
            return Family(lambda: pick.choice(kinds), kinds in _COMMON)
        inner = self._family(depth - 1)
        if shape == "map":
            return Family(lambda: pa.map_(pa.string(), inner.draw()), is_common=False)
        if shape == "list":
            lists: list[Callable[..., Any]] = [pa.list_, pa.list_, pa.large_list, lambda kind: pa.list_(kind, 2)]
            return Family(lambda: pick.choice(lists)(inner.draw()), inner.is_common)
        members = {"x": inner} | {name: self._family(depth - 1) for name in pick.sample(_NAMES, 2)}
        return Family(
            lambda: pa.struct((name, members[name].draw()) for name in self._some(list(members))),
            all(member.is_common for member in members.values()),
        )

    def _some(self, names: Sequence[str]) -> list[str]:
        return self.pick.sample(names, self.pick.randint(max(len(names) - 2, 1), len(names)))

    def batch(self, *, only_common: bool) -> pa.Table:
        """Is sorted by the columns "key" and "id". No two rows have one id."""
        count = self.pick.randint(1, 12)
        ids, self._rows = range(self._rows, self._rows + count), self._rows + count
        columns = {"id": pa.array(ids), "key": self._array(self.key.draw(), count)}
        for name in self._some(list(self.columns)):
            if self.columns[name].is_common or not only_common:
                is_untyped = not only_common and self.pick.random() < 0.1
                columns[name] = pa.nulls(count) if is_untyped else self._array(self.columns[name].draw(), count)
        keys = columns["key"].to_pylist()
        order = sorted(
            range(count),
            key=lambda i: (
                keys[i] is None,
                keys[i] != keys[i],
                keys[i] if keys[i] == keys[i] and keys[i] is not None else 0,
            ),
        )
        # Arrow cannot take rows of views.
        return pa.concat_tables(pa.table(columns)[i : i + 1] for i in order).combine_chunks()

    def _array(self, kind: pa.DataType, count: int) -> pa.Array:
        nulls = self.pick.choice([0, 0, 0.3])
        stored = pa.array([self._value(kind, nulls, is_nested=False) for _ in range(count)], _buildable(kind))
        return stored if stored.type == kind else stored.cast(kind)

    def _value(self, kind: pa.DataType, nulls: float, *, is_nested: bool = True) -> Any:
        pick, types = self.pick, pa.types
        if pick.random() < nulls:
            return None
        if types.is_struct(kind):
            return {member.name: self._value(member.type, nulls) for member in kind}
        if types.is_map(kind):
            return [(key, self._value(kind.item_type, nulls)) for key in "xyz"[: pick.randrange(4)]]
        if kind.num_fields:
            return [self._value(kind.value_type, nulls) for _ in range(getattr(kind, "list_size", pick.randrange(4)))]
        if types.is_integer(kind):
            # Files with larger ones that are nested would stay unmerged beside a null.
            bits = min(kind.bit_width, 52) if is_nested else kind.bit_width
            least = -(1 << bits - 1) if types.is_signed_integer(kind) else 0
            return least + pick.choice([0, (1 << bits) - 1, pick.getrandbits(bits)])
        if types.is_floating(kind):
            return pick.choice([-0.0, float("nan"), float("inf"), 0.1, pick.uniform(-9, 9)])
        if types.is_decimal(kind):
            return Decimal(f"{pick.randrange(1 - 10**kind.precision, 10**kind.precision)}e-{kind.scale}")
        if types.is_date(kind):
            return pick.randrange(-20_000, 20_000) * (86_400_000 if kind == pa.date64() else 1)
        if types.is_temporal(kind):
            # Every unit holds whole seconds.
            seconds = pick.randrange(86_400) if types.is_time(kind) else pick.randrange(-(2**31), 2**31)
            return seconds * _PER_SECOND[kind.unit]
        if kind == pa.uuid():
            return uuid.UUID(int=pick.getrandbits(128)).bytes
        if kind in (pa.binary(3), pa.binary(), pa.large_binary(), pa.binary_view()):
            return pick.randbytes(3)
        if kind == pa.json_():
            return f'{{"n":{pick.randrange(9)}}}'
        return pick.random() < 0.5 if kind == pa.bool_() else "".join(pick.choices("ab\0é𝄞", k=pick.randrange(15)))


def _buildable(kind: pa.DataType) -> pa.DataType:
    """Arrow makes no nested extension of Python's values."""
    if isinstance(kind, pa.BaseExtensionType):
        return kind.storage_type
    if pa.types.is_struct(kind):
        return pa.struct((member.name, _buildable(member.type)) for member in kind)
    if pa.types.is_map(kind):
        return pa.map_(kind.key_type, _buildable(kind.item_type))
    if pa.types.is_large_list(kind):
        return pa.large_list(_buildable(kind.value_type))
    return pa.list_(_buildable(kind.value_type), getattr(kind, "list_size", -1)) if kind.num_fields else kind
