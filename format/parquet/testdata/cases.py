"""What a table admits. Go, Python's append and "tamp put" are all held to these cases.

Each is some writes to one table, which is sorted by "k". "write FOLDER" makes a folder of files for each case, and
"check FOLDER" compares the files that were stored for them.
"""

import datetime as dt
import json
import sys
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from decimal import Decimal
from pathlib import Path
from typing import Any

import pyarrow as pa  # type: ignore[import-untyped,unused-ignore]
import pyarrow.parquet as pq  # type: ignore[import-untyped,unused-ignore]


@dataclass(frozen=True)
class Case:
    writes: Sequence[Any]
    # The type in which pyarrow reads "v" from a merge of all that was taken.
    kind: Any = None
    # Words that the refusal of the last write must have, if it is refused.
    refusal: str = ""


def rows(values: Any, kind: Any = None, name: str = "v", **field: Any) -> Any:
    array = values if isinstance(values, pa.Array) else pa.array(values, kind)
    return pa.table({"k": range(len(array))}).append_column(pa.field(name, array.type, **field), [array])


def keys(value: Any, kind: Any) -> Any:
    return pa.table({"k": pa.array([value], kind)})


def ordered(*categories: str) -> Any:
    return rows(pa.DictionaryArray.from_arrays(pa.array([1, 0], pa.int8()), list(categories), ordered=True))


def tensors(*shape: int, values: Any = range(6)) -> Any:
    kind = pa.fixed_shape_tensor(pa.int32(), shape)
    return rows(kind.wrap_array(pa.array([values], kind.storage_type)))


def places(name: str, code: int) -> Any:
    crs = {"name": name, "id": {"authority": "EPSG", "code": code}}
    geo = {"version": "1.1.0", "primary_column": "v", "columns": {"v": {"encoding": "WKB", "crs": crs}}}
    extension = {"ARROW:extension:name": "geoarrow.wkb", "ARROW:extension:metadata": json.dumps({"crs": crs})}
    return rows([b"point"], metadata=extension).replace_schema_metadata({"geo": json.dumps(geo)})


def with_id(number: int, name: str = "v") -> Any:
    return rows([1], name=name, metadata={"PARQUET:field_id": str(number)})


ONLY_KEYS = keys(9, pa.int64())
DAY, NOON = dt.date(2027, 1, 2), dt.datetime(2027, 1, 2, 12, tzinfo=dt.UTC)
PAIR, CODES = pa.list_(pa.int64(), 2), pa.dictionary(pa.int32(), pa.string())

CASES = {
    "narrower-integer": Case([rows([2**40]), rows([-1], pa.int8()), rows([2**32 - 1], pa.uint32())], pa.int64()),
    "wider-integer": Case([rows([-1], pa.int32()), rows([2**31])], pa.int64()),
    "wider-unsigned": Case([rows([2**32 - 1], pa.uint32()), rows([2**64 - 1], pa.uint64())], pa.uint64()),
    "mixed-signs": Case([rows([2**32 - 1], pa.uint32()), rows([-1], pa.int32())], pa.int64()),
    "no-integer-holds-both": Case(
        [rows([-1]), rows([1], pa.uint64())], refusal='"v" is uint64, but the table\'s is int64'
    ),
    "wider-float": Case([rows([0.1, -0.0], pa.float32()), rows([1e40]), rows([0.5], pa.float32())], pa.float64()),
    "half-float": Case(
        [rows([-1.5, 6e-8, -0.0, 65504.0, float("-inf"), float("nan")], pa.float16()), rows([0.1], pa.float32())],
        pa.float32(),
    ),
    "wider-decimal": Case(
        [rows([Decimal("-1.25")], pa.decimal32(9, 2)), rows([Decimal(10**20)], pa.decimal128(30, 2))],
        pa.decimal128(30, 2),
    ),
    "long-decimal": Case(
        [rows([1], pa.decimal128(38, 0)), rows([1], pa.decimal256(39, 0))], refusal="cast it to decimal128(38, 0)"
    ),
    "other-scale": Case(
        [rows([1], pa.decimal128(9, 2)), rows([1], pa.decimal128(9, 3))], refusal="cast it to decimal128(9, 2)"
    ),
    "integer-for-float": Case([rows([0.5]), rows([1])], refusal='"v" is int64, but the table\'s is double; cast it'),
    "text-for-bytes": Case([rows([b"a"]), rows(["a"])], refusal="cast it to binary"),
    "wider-key": Case([keys(-1, pa.int16()), keys(2**40, pa.int64()), keys(7, pa.uint8())]),
    "key-of-another-sign": Case([keys(1, pa.uint8()), keys(-1, pa.int8())], refusal="cast it to uint8"),
    "no-key": Case([ONLY_KEYS, pa.table({"v": [1]})], refusal='sort column "k"'),
    "other-units": Case(
        [rows([NOON], pa.timestamp(unit, "UTC")) for unit in ("us", "s", "ns")], pa.timestamp("us", "UTC")
    ),
    "seconds": Case([rows([1], pa.timestamp("s")), rows([1001], pa.timestamp("ms"))], pa.timestamp("ms")),
    "other-zone": Case(
        [rows([NOON], pa.timestamp("us", zone)) for zone in ("Asia/Tokyo", "UTC")], pa.timestamp("us", "Asia/Tokyo")
    ),
    "no-zone": Case([rows([NOON]), rows([1], pa.timestamp("us"))], refusal="cast it to timestamp[us, tz=UTC]"),
    "finer-time": Case(
        [rows([1], pa.timestamp("us")), rows([1001], pa.timestamp("ns"))], refusal="cannot hold exactly"
    ),
    "far-time": Case([rows([1], pa.timestamp("ns")), rows([2**60], pa.timestamp("us"))], refusal="cannot hold exactly"),
    "durations": Case([rows([1], pa.duration("ms")), rows([-2], pa.duration("s"))], pa.duration("ms")),
    "times-of-day": Case([rows([1], pa.time32("ms")), rows([2000], pa.time64("us"))], pa.time32("ms")),
    "days": Case([rows([DAY]), rows([DAY], pa.date64())], pa.date32()),
    "texts": Case(
        [rows(["a"], kind) for kind in (pa.string(), pa.large_string(), pa.string_view(), CODES)], pa.string()
    ),
    "narrow-codes": Case(
        [rows([f"{i}-{j}" for j in range(100)], pa.dictionary(pa.int8(), pa.string())) for i in range(2)]
        + [rows(["a"])],
        CODES,
    ),
    "ordered": Case([ordered("b", "a"), ordered("b", "a")], pa.dictionary(pa.int32(), pa.string(), ordered=True)),
    "other-order": Case([ordered("b", "a"), ordered("a", "b")], refusal="ordered 1;b1;a"),
    "nullable": Case([rows([1], nullable=False), rows([None], pa.int64())], pa.int64()),
    "required-is-left-out": Case([rows([1], nullable=False), ONLY_KEYS], refusal='lacks column "v"'),
    "new-required": Case([ONLY_KEYS, rows([1], nullable=False)], pa.int64()),
    "left-out": Case([rows([1]), ONLY_KEYS], pa.int64()),
    "only-nulls": Case([rows([None]), rows(["a"]), rows([None])], pa.string()),
    "empty-lists": Case([rows([[]]), rows([[1]]), rows([[None]])], pa.list_(pa.int64())),
    "lists": Case(
        [rows([[1]], pa.list_(pa.int32())), rows([[2**40, None]], pa.large_list(pa.int64()))], pa.list_(pa.int64())
    ),
    "fields": Case(
        [rows([{"a": 1}]), rows([{"b": "x", "a": 2}, None]), rows([{"b": "y"}])],
        pa.struct({"a": pa.int64(), "b": pa.string()}),
    ),
    "other-field": Case([rows([[{"a": 1}]]), rows([[{"a": "x"}]])], refusal='"v.element.a" is string'),
    "maps": Case(
        [rows([[("a", 1)]], pa.map_(pa.string(), kind)) for kind in (pa.int8(), pa.int64())],
        pa.map_(pa.string(), pa.int64()),
    ),
    "pairs": Case([rows([[1, 2]], PAIR), rows([[3, 4]], PAIR)], PAIR),
    "pairs-left-out": Case([rows([[1, 2]], PAIR), ONLY_KEYS], pa.list_(pa.int64())),
    "null-pair": Case([rows([[1, 2]], PAIR), rows([None, [3, 4]], PAIR)], pa.list_(pa.int64())),
    "other-size": Case(
        [rows([[1, 2]], PAIR), rows([[1]], pa.list_(pa.int64(), 1))], refusal="cast it to fixed_size_list"
    ),
    "tensors": Case([tensors(2, 3), tensors(2, 3)], pa.fixed_shape_tensor(pa.int32(), (2, 3))),
    "other-tensor": Case([tensors(2, 3), tensors(3, 2)], refusal="shape"),
    "null-tensor": Case([tensors(2, 3), tensors(2, 3, values=None)], refusal="cannot be null"),
    "tensor-left-out": Case([tensors(2, 3), ONLY_KEYS], refusal="cannot be null"),
    "json": Case([rows(["1"], pa.json_(pa.large_string())), rows(["{}"], pa.json_())], pa.json_()),
    "system-in-other-words": Case([places("WGS 84", 4326), places("WGS 84 (ensemble)", 4326)], pa.binary()),
    "other-system": Case([places("WGS 84", 4326), places("WGS 84", 3857)], refusal="EPSG:3857"),
    "own-ids": Case([with_id(7), with_id(8), with_id(7, "other"), rows([2])], pa.int64()),
    "other-case": Case([rows([1]), rows([1], name="V")], refusal="only in case"),
    "reserved-name": Case([ONLY_KEYS, rows([1], name="__filename")], refusal="rename it"),
}


def plain(value: Any) -> Any:
    """A null is left out of its struct, as it is if a write lacks the field."""
    if isinstance(value, dict):
        return {key: plain(item) for key, item in value.items() if item is not None}
    if isinstance(value, list | tuple):
        return [plain(item) for item in value]
    return repr(value) if isinstance(value, float) else value


def ids_of(field: Any, path: str) -> Iterator[tuple[str, int]]:
    yield path, int(field.metadata[b"PARQUET:field_id"])
    kind = field.type
    parts = [kind.key_field, kind.item_field] if pa.types.is_map(kind) else map(kind.field, range(kind.num_fields))
    for part in parts:
        yield from ids_of(part, f"{path}.{part.name}")


def check(name: str, files: Sequence[bytes]) -> None:
    """Takes the stored files, oldest first, or else their merge."""
    case = CASES[name]
    taken = case.writes[: len(case.writes) - bool(case.refusal)]
    stored = [pq.ParquetFile(pa.BufferReader(data)).read() for data in files]

    def values(tables: Sequence[Any]) -> list[Any]:
        return sorted((plain(row) for table in tables for row in table.to_pylist()), key=lambda row: row["k"])

    assert values(stored) == values(taken), f"{name}: {values(stored)} was read"
    ids = {pair for table in stored for field in table.schema for pair in ids_of(field, field.name)}
    assert len(ids) == len(dict(ids)) == len(set(dict(ids).values())), f"{name}: the ids are {ids}"
    if len(stored) == 1 and case.kind:
        assert stored[0]["v"].type == case.kind, f"{name}: the type is {stored[0]['v'].type}"


if __name__ == "__main__":
    for case_name, named in CASES.items():
        folder = Path(sys.argv[2]) / case_name
        if sys.argv[1] == "check":
            for pattern in "put*", "out*":
                check(case_name, [path.read_bytes() for path in sorted(folder.glob(pattern))])
            continue
        folder.mkdir()
        (folder / "mode").write_text("put")
        (folder / "refused").write_text(named.refusal)
        for number, write in enumerate(named.writes):
            pq.write_table(write, folder / f"in{number}.parquet")
