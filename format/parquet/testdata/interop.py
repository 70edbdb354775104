"""Writes Parquet files with pyarrow and DuckDB, and checks what a merge made of them."""

import datetime as dt
import json
import random
import re
import sys
import uuid
from collections.abc import Callable, Iterable
from decimal import Decimal
from pathlib import Path
from typing import Any

import duckdb
import polars as pl
import pyarrow as pa  # type: ignore[import-untyped,unused-ignore]
import pyarrow.parquet as pq  # type: ignore[import-untyped,unused-ignore]

Maker = Callable[[], Any]
rng = random.Random(1)


def signed(bits: int) -> Callable[[], int]:
    return lambda: rng.randrange(-(2 ** (bits - 1)), 2 ** (bits - 1))


def text() -> str:
    return "".join(rng.choices("ab\0é𝄞", k=rng.randrange(5)))


def real() -> float:
    return rng.choice([0.0, -0.0, float("nan"), float("inf"), float("-inf"), rng.uniform(-9, 9), rng.uniform(-9, 9)])


def maybe(make: Maker) -> Any:
    return None if rng.random() < 0.2 else make()


def some(make: Maker) -> Maker:
    return lambda: [maybe(make) for _ in range(rng.randrange(4))]


SORTABLE: dict[str, tuple[Any, Maker]] = {
    "bool": (pa.bool_(), lambda: rng.random() < 0.5),
    "i8": (pa.int8(), signed(8)),
    "i32": (pa.int32(), signed(32)),
    "i64": (pa.int64(), signed(64)),
    "u8": (pa.uint8(), lambda: rng.getrandbits(8)),
    "u32": (pa.uint32(), lambda: rng.getrandbits(32)),
    "u64": (pa.uint64(), lambda: rng.getrandbits(64)),
    "f32": (pa.float32(), real),
    "f64": (pa.float64(), real),
    "finite": (pa.float64(), lambda: rng.uniform(-9, 9)),
    "str": (pa.string(), text),
    "large_str": (pa.large_string(), text),
    "bin": (pa.binary(), lambda: rng.randbytes(rng.randrange(3))),
    "long_bin": (pa.binary(), lambda: b"\xff" * 40 + rng.randbytes(2)),
    "fixed": (pa.binary(3), lambda: rng.randbytes(3)),
    "fixed16": (pa.binary(16), lambda: rng.randbytes(16)),
    "dec9": (pa.decimal128(9, 2), lambda: Decimal(signed(24)()).scaleb(-2)),
    "dec38": (pa.decimal128(38, 0), lambda: Decimal(signed(90)())),
    "date": (pa.date32(), signed(16)),
    "time": (pa.time64("us"), lambda: rng.randrange(86400 * 10**6)),
    "ts": (pa.timestamp("ns"), lambda: signed(50)() * 1000),
    "ts_zone": (pa.timestamp("us", "Asia/Tokyo"), signed(50)),
    "duration": (pa.duration("ms"), signed(32)),
}
OTHERS: dict[str, tuple[Any, Maker]] = {
    "null": (pa.null(), lambda: None),
    "f16": (pa.float16(), lambda: float(rng.randrange(-9, 9))),
    "dec60": (pa.decimal256(60, 1), lambda: Decimal(signed(80)())),
    "ts_s": (pa.timestamp("s"), signed(30)),
    "uuid": (pa.uuid(), lambda: uuid.UUID(int=rng.getrandbits(128)).bytes),
    "json": (pa.json_(), lambda: '{"a":1}'),
    "dict": (pa.dictionary(pa.int32(), pa.string()), text),
    "list": (pa.list_(pa.int32()), some(signed(32))),
    "nulls": (pa.list_(pa.null()), some(lambda: None)),
    "lists": (pa.large_list(pa.list_(pa.string())), some(some(text))),
    "bools": (pa.list_(pa.bool_()), some(lambda: rng.random() < 0.5)),
    "map": (pa.map_(pa.string(), pa.float64()), lambda: [(k, maybe(rng.random)) for k in "xyz"[: rng.randrange(4)]]),
    "a.struct": (
        pa.struct([("z", pa.list_(pa.struct([("d", pa.duration("s"))]))), pa.field("a", pa.int16(), nullable=False)]),
        lambda: {"z": maybe(some(lambda: {"d": maybe(signed(16))})), "a": signed(16)()},
    ),
}
ALL = SORTABLE | OTHERS


def table(n: int, columns: Iterable[str]) -> Any:
    ids = pa.array([rng.randrange(500) for _ in range(n)], pa.int64())
    fields = [pa.field("id", pa.int64(), nullable=False, metadata={"unit": "one", "PARQUET:field_id": "7"})]
    arrays = [ids]
    for name in columns:
        kind, make = ALL[name]
        fields.append(pa.field(name, kind))
        arrays.append(pa.array([maybe(make) for _ in range(n)], kind))
    return pa.table(arrays, schema=pa.schema(fields, metadata={"owner": "test"}))


def by(sort_by: str) -> list[tuple[str, str]]:
    return [(name, "ascending") for name in sort_by.split()]


DUCK = """select i % 97 as id, nullif(i % 5, 0)::utinyint u8, (i * 1e12)::bigint::ubigint u64, i % 3 = 0 b,
    (i - 500)::hugeint huge, (i - 500)::decimal(9, 2) d9, (i - 500)::decimal(18, 3) d18, (i - 500)::decimal(30, 3) d30,
    i / 7 f, (i / 7)::float f32, 'v' || nullif(i % 11, 0) s, md5(i::text) h, md5(i::text)::uuid uid, md5(i::text)::blob bl,
    date '1960-01-01' + i::int d, time '01:02:03' t, timetz '01:02:03+00' ttz, to_timestamp(i)::timestamptz tz,
    make_timestamp(i)::timestamp_ns ns, to_days(i::int) + to_seconds(i) iv, 'b'::enum('a', 'b') e, '{{"a":1}}'::json j,
    case when i % 4 > 0 then [i, null] end l, [i, 1]::bigint[2] pair, {{'z': i, 'a': [[i::text], []]}} st, map([i], ['x']) m
    from range({start}, {start} + {n}) t(i) order by {order}"""


def write(root: Path) -> None:
    def case(name: str, sort_by: str) -> list[Path]:
        folder = root / name
        folder.mkdir()
        (folder / "sort_by").write_text(sort_by)
        return [folder / f"in{i}.parquet" for i in range(3)]

    def arrow_case(name: str, sort_by: str, columns: Iterable[Iterable[str]], n: int = 300, **options: Any) -> None:
        for path, names in zip(case(name, sort_by), columns):
            pq.write_table(table(n, names).sort_by(by(sort_by)), path, **options)

    for codec in ["none", "snappy", "gzip", "brotli", "lz4", "zstd"]:
        arrow_case(f"pyarrow-{codec}", "str id", [ALL] * 3, compression=codec, row_group_size=120)
    arrow_case("pyarrow-small-pages", "id", [ALL] * 3, data_page_size=64, write_batch_size=7, write_page_checksum=True)
    arrow_case(
        "pyarrow-v2-pages",
        "id",
        [ALL] * 3,
        data_page_version="2.0",
        write_page_index=True,
        data_page_size=64,
        write_batch_size=7,
    )
    arrow_case("pyarrow-plain", "id", [ALL] * 3, use_dictionary=False, use_compliant_nested_type=False)
    arrow_case("pyarrow-no-arrow-schema", "id", [ALL] * 3, store_schema=False)
    arrow_case("pyarrow-int96", "id", [["ts", "u32"]] * 3, use_deprecated_int96_timestamps=True, version="1.0")
    arrow_case("pyarrow-integer-decimals", "dec9", [["dec9"]] * 3, store_decimal_as_integer=True)
    arrow_case("pyarrow-large", "i64", [["i64", "bin", "fixed16", "dec38", "u64", "lists", "bool"]] * 3, n=60_000)
    # Values that share some of their bytes get frames that no library wrote.
    for path in case("pyarrow-shared-bytes", "id"):
        rows = range(20_000)
        columns = {
            "id": pa.array(sorted(rng.getrandbits(40) for _ in rows)),
            "count": pa.array([maybe(lambda: rng.getrandbits(20)) for _ in rows]),
            "trace": pa.array([rng.randbytes(16).hex() for _ in rows]),
        }
        pq.write_table(pa.table(columns), path, compression="zstd", use_dictionary=False)
    # Numbers that repeat get frames from a search of Tamp's own.
    for file, path in enumerate(case("pyarrow-repeating-numbers", "id")):
        rows = range(40_000)
        columns = {
            "id": pa.array([3 * row + file for row in rows]),
            "amount": pa.array([round(rng.lognormvariate(3, 1), 2) for _ in rows]),
            "reading": pa.array([maybe(lambda: round(rng.gauss(20, 3), 1)) for _ in rows]),
            "mostly_zero": pa.array([rng.random() if rng.random() < 0.1 else 0.0 for _ in rows]),
            "step": pa.array([row % 1200 * 15_000 for row in rows]),
        }
        pq.write_table(pa.table(columns), path, compression="zstd", use_dictionary=False)
    # These get codes in whole bytes, a dictionary for a time that had none, small pages, and levels as repeats alone.
    for file, path in enumerate(case("pyarrow-rounds", "at series")):
        rows = range(file * 60_000, (file + 1) * 60_000)
        columns = {
            "at": pa.array([row // 601 for row in rows], pa.timestamp("ms")),
            "series": pa.array([f"s{row % 601:03}" for row in rows]),
            "value": pa.array([rng.getrandbits(50) for _ in rows]),
            "rare": pa.array([rng.random() if rng.random() < 0.01 else None for _ in rows]),
        }
        pq.write_table(pa.table(columns), path, compression="zstd", use_dictionary=["series"])
    encodings = {"id": "DELTA_BINARY_PACKED", "i32": "DELTA_BINARY_PACKED", "i64": "DELTA_BINARY_PACKED", "bool": "RLE"}
    encodings |= {"str": "DELTA_BYTE_ARRAY", "fixed": "DELTA_BYTE_ARRAY", "bin": "DELTA_LENGTH_BYTE_ARRAY"}
    encodings |= dict.fromkeys(["f32", "f64", "u32", "u64", "dec38"], "BYTE_STREAM_SPLIT")
    arrow_case("pyarrow-encodings", "id", [list(encodings)[1:]] * 3, use_dictionary=False, column_encoding=encodings)
    for name in SORTABLE:
        arrow_case(f"sorted-by-{name}", f"{name} id", [[name]] * 3)
    arrow_case("added-column", "id", [["ts_zone"], ["ts_zone", "lists"], ["ts_zone"]])
    arrow_case("added-apart", "id", [["dict", "duration"], list(ALL)[:-3] + ["map"], ["a.struct", "ts_zone", "bools"]])

    for name, kinds in {
        "unit": [pa.duration("s"), pa.duration("ms")],
        "zone": [pa.timestamp("us", "UTC"), pa.timestamp("us", "Asia/Tokyo")],
    }.items():
        for path, kind in zip(case(f"refused-{name}", "id"), [kinds[0], *kinds]):
            pq.write_table(pa.table({"id": [1], "v": pa.array([1], kind)}), path)

    for codec, version in [
        ("snappy", "v1"),
        ("zstd", "v2"),
        ("gzip", "v2"),
        ("lz4", "v1"),
        ("brotli", "v1"),
        ("uncompressed", "v2"),
    ]:
        for i, path in enumerate(case(f"duckdb-{codec}-{version}", "s id")):
            query = DUCK.format(start=i * 3000, n=5000, order="s, id")
            duckdb.sql(
                f"copy ({query}) to '{path}' (compression {codec}, parquet_version {version}, row_group_size 2048)"
            )
    for name in ["uid", "d30", "d18", "tz"]:
        for i, path in enumerate(case(f"duckdb-by-{name}", name)):
            duckdb.sql(f"copy ({DUCK.format(start=i * 300, n=500, order=name)}) to '{path}'")

    # The output needs an Arrow schema for pyarrow's columns, and so for DuckDB's too.
    first, second, third = case("mixed-columns", "id")
    for path in (first, third):
        ours = table(50, ["ts_zone", "duration", "large_str"]).sort_by("id")
        pq.write_table(ours.cast(ours.schema.set(0, pa.field("id", pa.int64()))), path)
    duckdb.sql(f"copy ({DUCK.format(start=0, n=50, order='id')}) to '{second}'")

    first, second, third = case("mixed-writers", "id")
    shared = pa.table(
        {"id": [1, 2], "s": ["a", None], "l": [[1], []], "t": [dt.datetime(2020, 1, 1, tzinfo=dt.UTC)] * 2}
    )
    pq.write_table(shared, first)
    duckdb.sql(f"copy (from shared) to '{second}'")
    pq.write_table(shared, third, use_compliant_nested_type=False)


def same(got: Any, want: Any) -> bool:
    # NaN equals nothing, and the two zeros equal each other, so floats are compared as text.
    if pa.types.is_floating(got.type) or pa.types.is_dictionary(got.type):
        return repr(got.to_pylist()) == repr(want.to_pylist())
    return bool(got.equals(want))


def stored_types(path: Path) -> list[Any]:
    """Some writers say that a plain integer is one."""
    return [
        (c.physical_type, c.length, c.max_definition_level, c.max_repetition_level)
        + (
            re.sub(
                r"Int\(bitWidth=(32|64), isSigned=true\)|, (is_from|force_set)_converted_type=\w+",
                "",
                str(c.logical_type),
            )
            or "None",
        )
        for c in pq.ParquetFile(path).schema
    ]


def check(folder: Path) -> None:
    inputs, outputs = sorted(folder.glob("in*.parquet")), sorted(folder.glob("out*.parquet"))
    assert len(outputs) == 1, outputs
    sort_by = (folder / "sort_by").read_text()
    got = pq.read_table(outputs[0], page_checksum_verification=True)
    want = pa.concat_tables([pq.read_table(path) for path in inputs], promote_options="default")
    if "uid" not in sort_by:  # pyarrow cannot sort an extension type.
        want = want.sort_by(by(sort_by))
    assert sorted(got.column_names) == sorted(want.column_names)
    for name in want.column_names:
        own = want.schema.field(name)
        assert got.schema.field(name).equals(own), name
        assert (
            folder.name.startswith("mixed") or (own.metadata or {}).items() <= got.schema.field(name).metadata.items()
        )
        assert "uid" in sort_by or same(got[name], want[name]), name
    # DuckDB's file has no owner, so the output, which has its rows too, must not name one.
    metadata = dict(got.schema.metadata or {})
    if b"pandas" not in (want.schema.metadata or {}):
        # A merge adds only what keeps pandas from rounding integers beside nulls.
        for column in json.loads(metadata.pop(b"pandas", "{}")).get("columns", []):
            assert got[column["name"]].type == pa.type_for_alias(column["numpy_type"].lower())
    assert metadata == ({} if folder.name == "mixed-columns" else want.schema.metadata or {})
    if not folder.name.startswith(("added", "mixed")):
        assert stored_types(outputs[0]) == stored_types(inputs[0])

    before = duckdb.read_parquet([str(path) for path in inputs], union_by_name=True)
    after = duckdb.read_parquet(str(outputs[0]))
    assert dict(zip(before.columns, map(str, before.types))) == dict(zip(after.columns, map(str, after.types)))
    row = f"""sum(hash({", ".join(f'"{name}"' for name in before.columns)})::hugeint), count(*)"""
    # DuckDB cannot read all of this case's inputs.
    assert folder.name == "pyarrow-encodings" or before.aggregate(row).fetchall() == after.aggregate(row).fetchall()

    if folder.name in ("pyarrow-rounds", "pyarrow-repeating-numbers"):
        assert pl.read_parquet(outputs[0]).equals(pl.DataFrame(want))

    # Statistics that are wrong would make readers skip rows.
    metadata = pq.ParquetFile(outputs[0]).metadata
    for i in range(metadata.num_columns):
        name, stats = metadata.schema.column(i).path, metadata.row_group(0).column(i).statistics
        if name in SORTABLE and stats is not None and stats.has_min_max and name != "duration":
            values = [v for v in got[name].to_pylist() if v is not None]
            assert (stats.min, stats.max, stats.null_count) == (min(values), max(values), got[name].null_count), name


if __name__ == "__main__":
    command, root = sys.argv[1], Path(sys.argv[2])
    if command == "write":
        write(root)
    else:
        for folder in sorted(root.iterdir()):
            print(folder.name)
            if not folder.name.startswith("refused"):
                check(folder)
