"""Checks that pyarrow, pandas, polars and DuckDB each read from a merge's output what they read from its inputs.

"write FOLDER SEED COUNT" makes a folder of inputs for each named case, and for COUNT generated schemas. Every row has
its own value of the sort column "k". A file named "mode" says how they reach the table: "put" converts them, "import"
stores them as they are, and "older" does so as earlier releases did. One named "refused" holds any words that the
refusal of the last input must have, or "stays" if it is the merge that refuses. One named "short" says that pyarrow
cannot read all of a generated input.
With a further argument "apart", generated files overlap so little that their row groups can be copied.
"check FOLDER" compares the outputs with the inputs that were taken.
"""

import base64
import contextlib
import datetime as dt
import json
import random
import struct
import sys
import uuid
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from decimal import Decimal
from pathlib import Path
from typing import Any

import duckdb
import pandas as pd  # type: ignore[import-untyped,unused-ignore]
import polars as pl
import pyarrow as pa  # type: ignore[import-untyped,unused-ignore]
import pyarrow.parquet as pq  # type: ignore[import-untyped,unused-ignore]

Writer = Callable[[Path], object]
Rows = dict[int, dict[str, Any]]
rng = random.Random()
RETYPED = dict.fromkeys(["raw-json", "mixed-json", "mixed-days"], "polars") | {"zone-in-one-file": "pandas"}
MODES = ("put", "import", "older")
COUNTS = dict.fromkeys([b"file_row_count", b"app-num-rows", b"sourceRecordCount", b"file_rows"], b"1")
NOT_COUNTS = dict.fromkeys([b"account", b"country", b"vector_length", b"count"], b"2")


@dataclass
class Family:
    """Arrow types that may share a column. Each file draws one, with a maker of its values."""

    draw: Callable[[], tuple[Any, Callable[[], Any]]]


def leaf(make: Callable[[], Any], *kinds: Any) -> Family:
    return Family(lambda: (rng.choice(kinds), make) if rng.random() < 0.9 else (pa.null(), lambda: None))


def words() -> tuple[Any, Callable[[], Any]]:
    # One file's words fit an index of 8 bits, and those of three do not.
    own = rng.randrange(10**6)
    kinds = [pa.string(), pa.large_string(), pa.dictionary(pa.int32(), pa.string())]
    return rng.choice(kinds + [pa.dictionary(pa.int8(), pa.string())] * 4), lambda: f"é{own}-{rng.randrange(120)}"


LEAVES = [
    Family(words),
    Family(words),
    leaf(lambda: rng.random() < 0.5, pa.bool_()),
    leaf(lambda: rng.randrange(-128, 128), pa.int8(), pa.int8(), pa.int16(), pa.int64()),
    leaf(lambda: rng.getrandbits(32), pa.uint32(), pa.uint32(), pa.int64()),
    leaf(lambda: rng.getrandbits(32), pa.uint32(), pa.uint64()),
    leaf(lambda: rng.getrandbits(50) - 2**49, pa.int64()),
    leaf(lambda: rng.choice([0.0, -0.0, float("inf"), rng.random()]), pa.float32(), pa.float64()),
    leaf(lambda: rng.choice([float("nan"), rng.random()]), pa.float64()),
    leaf(lambda: rng.randbytes(rng.randrange(3)), pa.binary(), pa.large_binary()),
    leaf(lambda: rng.randbytes(3), pa.binary(3)),
    leaf(lambda: Decimal(rng.randrange(-(10**8), 10**8)).scaleb(-2), *(pa.decimal128(p, 2) for p in (9, 9, 15, 25))),
    leaf(lambda: Decimal(rng.randrange(-(10**25), 10**25)), pa.decimal128(30, 0)),
    leaf(lambda: dt.date(1000, 1, 1) + dt.timedelta(rng.randrange(400_000)), pa.date32()),
    leaf(lambda: rng.getrandbits(34), pa.timestamp("s"), pa.timestamp("ms")),
    leaf(lambda: rng.getrandbits(50), pa.timestamp("us", "Asia/Tokyo")),
    leaf(lambda: rng.getrandbits(30), pa.duration("ms")),
    leaf(lambda: rng.randrange(86400 * 10**6), pa.time64("us")),
]


def maybe(make: Callable[[], Any]) -> Any:
    return None if rng.random() < 0.15 else make()


def list_of(item: Family) -> Family:
    def draw() -> tuple[Any, Callable[[], Any]]:
        kind, make = item.draw()
        if kind != pa.null() and rng.random() < 0.3:
            return pa.list_(pa.field("item", kind, nullable=False)), lambda: [make() for _ in range(rng.randrange(4))]
        return rng.choice([pa.list_, pa.large_list])(kind), lambda: [maybe(make) for _ in range(rng.randrange(4))]

    return Family(draw)


def map_of(item: Family) -> Family:
    def draw() -> tuple[Any, Callable[[], Any]]:
        kind, make = item.draw()
        return pa.map_(pa.string(), kind), lambda: [(key, maybe(make)) for key in "xyz"[: rng.randrange(4)]]

    return Family(draw)


def struct_of(*members: Family) -> Family:
    def draw() -> tuple[Any, Callable[[], Any]]:
        # Each file has some of the fields, in an order of its own.
        chosen = rng.sample(list(enumerate(members)), rng.randint(1, len(members)))
        drawn = {f"f{i}": member.draw() for i, member in chosen}
        kind = pa.struct([(name, kind) for name, (kind, _) in drawn.items()])
        return kind, lambda: {name: maybe(make) for name, (_, make) in drawn.items()}

    return Family(draw)


def family(depth: int) -> Family:
    if depth == 0 or rng.random() < 0.5:
        return rng.choice(LEAVES)
    if rng.random() < 0.4:
        return struct_of(*(family(depth - 1) for _ in range(rng.randint(1, 3))))
    return rng.choice([list_of, list_of, map_of])(family(depth - 1))


def arrow(table: Any, **options: Any) -> Writer:
    return lambda path: pq.write_table(table, path, **options)


def by_duckdb(table: Any) -> Writer:
    version = rng.choice(["v1", "v2"])

    def write(path: Path) -> None:
        source = path.with_name("source.parquet")
        pq.write_table(table, source)
        duckdb.sql(f"copy (from '{source}') to '{path}' (parquet_version {version})")

    return write


def generated(*, apart: bool = False) -> list[Writer]:
    """With apart, only a late row may overlap another file's, and pyarrow's pages have checksums, so that a merge can copy them."""
    families = {f"c{i}": family(3) for i in range(rng.randint(1, 5))}
    usual = rng.choice(["pyarrow", "pyarrow", "pandas", "polars", "duckdb"])
    drawn = {name: kinds.draw() for name, kinds in families.items()} if apart else {}
    writers = []
    for file in range(3):
        n = rng.choice([1, 150, 150])
        columns = {"k": pa.array(sorted(3 * k + file for k in rng.sample(range(200), n)))}
        if apart:
            late = [file] if rng.random() < 0.3 else []
            columns = {"k": pa.array([*late, *range(1000 * file + 10, 1000 * file + 160)][:n])}
        for name in sorted(families) if apart else rng.sample(sorted(families), len(families)):
            if apart or rng.random() < 0.85:
                kind, make = drawn[name] if apart and rng.random() < 0.9 else families[name].draw()
                # The rows that are cut off leave unused categories behind.
                columns[name] = pa.array([maybe(make) for _ in range(150)], kind)[:n]
        table = pa.table(columns, metadata={"file": str(file), "owner": "test"})
        if rng.random() < 0.3:
            table = table.set_column(0, pa.field("k", pa.int64(), nullable=False), table["k"])
        match usual if rng.random() < 0.8 else "pyarrow":
            case "pandas":
                # pandas describes the flat columns, and all keep the types that were drawn.
                flat = table.select([field.name for field in table.schema if not field.type.num_fields])
                writers.append(arrow(table.replace_schema_metadata(pa.table(flat.to_pandas()).schema.metadata)))
            case "polars":
                writers.append(pl.DataFrame(table).write_parquet)
            case "duckdb":
                writers.append(by_duckdb(table))
            case _:
                options: dict[str, Any] = {
                    "data_page_version": rng.choice(["1.0", "2.0"]),
                    "data_page_size": rng.choice([100, 10**6]),
                }
                options |= {"store_decimal_as_integer": rng.choice([True, False])}
                if apart:
                    options |= {
                        "write_page_checksum": True,
                        "write_page_index": rng.random() < 0.8,
                        "row_group_size": 60,
                    }
                    options |= {"data_page_version": "1.0"}
                elif n > 1:
                    flat = [
                        f.name for f in table.schema if not f.type.num_fields and f.type not in (pa.bool_(), pa.null())
                    ]
                    options |= {"bloom_filter_options": {name: {"ndv": n} for name in flat}}
                writers.append(arrow(table, write_batch_size=16, use_dictionary=rng.random() < 0.7, **options))
    return writers


def frame(k: Sequence[int], **columns: Any) -> Writer:
    writer: Writer = pd.DataFrame({"k": k, **columns}).to_parquet
    return writer


def enum(k: list[int], values: list[str], categories: list[str]) -> Writer:
    writer: Writer = pl.DataFrame({"k": k, "v": pl.Series(values, dtype=pl.Enum(categories))}).write_parquet
    return writer


def nested_enums(k: int) -> Writer:
    kinds = {f"of{n}": pl.Struct({"x": pl.Enum(list(map(str, range(n))))}) for n in (255, 256, 257)}
    kinds["free"] = pl.Struct({"x": pl.Categorical})
    writer: Writer = pl.DataFrame({"k": [k]} | {name: [{"x": "7"}] for name in kinds}).cast(kinds).write_parquet
    return writer


def levels(k: list[int], values: list[str], order: str = "low mid high") -> Writer:
    return frame(k, v=pd.Categorical(values, order.split(), ordered=True))


def period(k: int, unit: str) -> Writer:
    return frame([k], v=pd.period_range("2024-03-05", periods=1, freq=unit))


def tensor(k: int, *shape: int, values: range | None = range(6)) -> Writer:
    kind = pa.fixed_shape_tensor(pa.int32(), shape)
    return arrow(pa.table({"k": [k], "v": kind.wrap_array(pa.array([values], kind.storage_type))}))


def with_ids(k: int, name: str, field_id: int) -> Writer:
    fields = [pa.field(n, pa.int64(), metadata={"PARQUET:field_id": str(i)}) for n, i in (("k", 0), (name, field_id))]
    return arrow(pa.table([[k], [k]], schema=pa.schema(fields)))


def point(k: int, **more: Any) -> Writer:
    column = {"encoding": "WKB", "geometry_types": ["Point"], "bbox": [k] * 4, **more}
    geo = {"version": "1.1.0", "primary_column": "g", "columns": {"g": column}}
    return arrow(pa.table({"k": [k], "g": [struct.pack("<BIdd", 1, 1, k, k)]}, metadata={"geo": json.dumps(geo)}))


SPARK = "org.apache.spark."


def spark(k: int, name: str, value: Any, version: str = "3.5.0", legacy: bool = False) -> Writer:
    table = pa.table({"k": [k], name: [value]})
    types = {"k": "long", name: "date" if isinstance(value, dt.date) else "long"}
    fields = [{"name": n, "type": t, "nullable": True, "metadata": {}} for n, t in types.items()]
    metadata = {"version": version, "sql.parquet.row.metadata": json.dumps({"type": "struct", "fields": fields})}
    metadata |= {"legacyDateTime": "", "timeZone": "UTC"} if legacy else {}

    def write(path: Path) -> None:
        with pq.ParquetWriter(path, table.schema, store_schema=False) as writer:
            writer.write_table(table)
            writer.add_key_value_metadata({SPARK + key: text for key, text in metadata.items()})

    return write


def urls(file: int, count: int) -> dict[str, Any]:
    k = range(file * count, (file + 1) * count)
    return {"k": k, "v": [f"/session/{i * 0x9E3779B97F4A7C15 % 2**64:016x}/page" for i in k]}


def many_categories(file: int, **options: Any) -> Writer:
    table = pa.table(urls(file, 15_000))
    return arrow(table.set_column(1, "v", table["v"].dictionary_encode()), **options)


def categorical(file: int) -> Writer:
    writer: Writer = pl.DataFrame(urls(file, 15_000), schema_overrides={"v": pl.Categorical}).write_parquet
    return writer


def encoded(first: int, count: int, kind: Any, encoding: str) -> Writer:
    k = pa.array(range(first, first + count))
    values = k.cast(pa.decimal128(30, 0)) if kind == pa.decimal128(30, 0) else k.cast(kind)
    return arrow(pa.table({"k": k, "v": values}), use_dictionary=False, column_encoding={"v": encoding})


def odd_values(first: int, zeros: list[float], **options: Any) -> Writer:
    """DuckDB probes a Bloom filter for each of these with other bytes than are stored."""
    nan = struct.unpack("<d", struct.pack("<Q", 0xFFF8 << 48))[0]
    columns = {"k": range(first, first + 2), "zero": zeros, "nan": [nan, 1.0], "id": [b"\x01\xff", b"abc"]}
    return arrow(pa.table(columns), **options)


def int96(k: int, time: Any, unit: str, zone: str | None = None) -> Writer:
    table = pa.table({"k": [k], "v": pa.array([time], pa.timestamp(unit, zone))})
    return arrow(table, use_deprecated_int96_timestamps=True)


def columns(**values: Any) -> Writer:
    return arrow(pa.table(values))


def indexed(ids: list[int | None], k: int) -> Writer:
    writer: Writer = pd.DataFrame({"k": [k]}, index=pd.Index(ids, dtype="Int64", name="id")).to_parquet
    return writer


def zoned_int96(k: int) -> Writer:
    rows = pd.DataFrame({"k": [k], "v": pd.to_datetime([0], utc=True).tz_convert("Asia/Tokyo").as_unit("ns")})
    return lambda path: rows.to_parquet(path, use_deprecated_int96_timestamps=True)


FASTPARQUETS = json.dumps(
    {
        "index_columns": [],
        "column_indexes": [{"name": None, "pandas_type": "mixed-integer", "numpy_type": "object", "metadata": None}],
        "columns": [{"name": "k", "field_name": "k", "pandas_type": "int64", "numpy_type": "int64", "metadata": None}],
    }
)


def raw_json(k: int) -> Writer:
    return lambda path: duckdb.sql(f"select {k}::bigint k, '[1]'::json v").write_parquet(str(path))


def narrow_categorical(first: int) -> Writer:
    narrow = pl.Series(["a"], dtype=pl.Categorical(pl.Categories("narrow", "", pl.UInt8)))
    schema = pl.DataFrame({"k": [1], "v": narrow}).to_arrow(compat_level=pl.CompatLevel.oldest()).schema
    k = range(first, first + 200)
    return arrow(pa.table({"k": k, "v": list(map(str, k))}).cast(schema))


def null_point(k: int) -> Writer:
    geo = {"version": "1.0.0", "primary_column": "g", "columns": {"g": {"encoding": "WKB", "geometry_types": []}}}
    return arrow(pa.table({"k": [k], "g": [None]}, metadata={"geo": json.dumps(geo)}))


def only(put: str = "", stored: str = "", older: str | None = "stays") -> dict[str, str]:
    """Gives a case's outcome in each mode. None leaves a mode out."""
    return {"put": put, "import": stored} | ({} if older is None else {"older": older})


def named_cases() -> dict[str, tuple[str | dict[str, str], list[Writer]]]:
    """Gives the words of each case's refusal, if it has one, and its inputs."""
    old, hosts = dt.date(1000, 1, 1), [[f"web{i}-{j}" for j in range(100)] for i in range(3)]
    ids = pa.array([uuid.UUID(int=5).bytes], pa.uuid())
    pairs = pa.array([[1, 2]], pa.list_(pa.int64(), 2))
    far, near, wide = dt.date(9999, 12, 31), 10**18, pa.decimal128(30, 0)
    far_ms = (far - dt.date(1970, 1, 1)).days * 86_400_000
    times = pa.array([-1], pa.timestamp("us"))
    indexed_table = pa.table(pd.DataFrame({"k": [1]}, index=["a"]))
    integers = pa.table(pd.DataFrame({"k": [1, 2], "v": pd.array([1, 2], "Int8")}))
    whole_prices, narrow_ids = (integers.set_column(1, "v", integers["v"].cast(kind)) for kind in ("double", "int64"))
    deltas = {"use_dictionary": False, "column_encoding": {"v": "DELTA_LENGTH_BYTE_ARRAY"}}
    small = pl.DataFrame(urls(0, 5), schema_overrides={"v": pl.Categorical}).to_arrow()
    usual = pa.table({"k": range(1000), "zero": [1.0] * 1000, "nan": [1.0] * 1000, "id": [b"abc"] * 1000})
    return {
        "many-categories": ("", [many_categories(i) for i in range(4)]),
        "plain-categories": ("", [many_categories(i, use_dictionary=False, compression="none") for i in range(2)]),
        "polars-categoricals": ("", [categorical(i) for i in range(4)]),
        "plain-texts": (
            "",
            [arrow(pa.table(urls(i, 5000)), use_dictionary=False, compression="none") for i in range(2)],
        ),
        "split-integers": (
            "",
            [encoded(0, 9000, pa.int64(), "BYTE_STREAM_SPLIT"), encoded(9000, 1, pa.int64(), "PLAIN")],
        ),
        "split-decimals": ("", [encoded(0, 9, wide, "BYTE_STREAM_SPLIT"), encoded(9, 1, wide, "PLAIN")]),
        "delta-decimals": ("", [encoded(0, 9, wide, "DELTA_BYTE_ARRAY"), columns(k=[9])]),
        "some-filters": ("", [by_duckdb(usual), odd_values(1000, [-0.0, 1.0])]),
        "unreadable-categories": ("", [many_categories(i, **deltas) for i in range(2)]),
        "unreadable-categoricals": ("", [arrow(pa.table(small), use_dictionary=False)]),
        "unreadable-pairs": ("", [columns(k=[1], v=pairs), columns(k=[2], v=pa.array([None], pairs.type))]),
        "null-tensor": ("cannot be null", [tensor(1, 2, 3), tensor(2, 2, 3, values=None)]),
        "far-int96": (
            only("", "cast it to timestamp[us]", ""),
            [int96(1, far_ms * 1000, "us"), int96(2, far_ms, "ms"), int96(3, near, "ns")],
        ),
        "fine-int96": (only("", "cast it", ""), [int96(1, near + 1, "ns"), int96(2, near // 1000, "us")]),
        "int96-for-timestamps": (
            only("", "stored as INT96", "stored as INT96"),
            [columns(k=[1], v=times), int96(2, near // 1000, "us")],
        ),
        "timestamps-for-int96": (
            only("", "table's is INT96", "table's is INT96"),
            [int96(1, far_ms, "ms"), columns(k=[2], v=times)],
        ),
        "row-counts": ("", [arrow(pa.table({"k": [k]}, metadata={"num_rows": "1", "version": "1"})) for k in range(2)]),
        "named-row-counts": ("", [arrow(pa.table({"k": [k]}, metadata=COUNTS | {b"arrows": b"1"})) for k in range(2)]),
        "not-row-counts": ("", [arrow(pa.table({"k": range(n)}, metadata=NOT_COUNTS)) for n in (2, 1)]),
        "integer-intervals": ("intervals of floats", [frame([1]), frame([2], v=pd.interval_range(0, periods=1))]),
        "float-intervals": ("", [frame([1]), frame([2], v=pd.interval_range(0.5, periods=1))]),
        "int96-zones": (
            only("tz=Asia/Tokyo", "tz=Asia/Tokyo"),
            [int96(1, near, "ns", "Asia/Tokyo"), int96(2, near, "ns")],
        ),
        "int96-units": (only("cannot hold exactly", "cast it"), [int96(1, far_ms, "ms"), int96(2, near + 1, "ns")]),
        "whole-prices": ("", [arrow(whole_prices), frame([3, 4], v=[1.5, 2.5])]),
        "narrow-ids": ("", [arrow(narrow_ids), frame([3], v=[2**60 + 1])]),
        "unreadable-prices": ("", [arrow(whole_prices.set_column(1, "v", [[1.5, 2.5]]))]),
        "added-ids": ("", [columns(k=[1]), columns(k=[2], id=[2**60 + 1], s=["a"]), frame([3])]),
        "added-ids-alone": ("", [columns(k=[1]), columns(k=[2], id=pa.array([2**63 + 1], pa.uint64()))]),
        "null-ids": ("", [columns(k=[1, 2], id=[5, None]), columns(k=[3], id=[2**60 + 1])]),
        "reserved-name": ("pyarrow", [columns(k=[1]), columns(k=[2], __filename=["a"])]),
        "categories": ("", [frame(range(i, 300, 3), v=pd.Categorical(hosts[i])) for i in range(3)]),
        "ordered": ("", [frame([0]), levels([1, 2], ["high", "low"]), levels([3, 4], ["mid", "low"])]),
        "other-orders": ("ordered 3;low", [levels([1], ["low"]), levels([2], ["low"], "high mid low")]),
        "enums": ("", [enum([1, 2], ["c", "a"], list("zacb")), enum([3, 4], ["b", "a"], list("zacb")), frame([5])]),
        "nested-enums": ("", [nested_enums(k) for k in range(2)]),
        "other-enums": ("enum", [enum([1, 2], ["old", "ok"], ["ok", "old"]), enum([3], ["new"], ["ok", "new"])]),
        "tensor-in-one-file": ("cannot be null", [tensor(1, 2, 3), frame([2])]),
        "periods": ("", [period(1, "D"), period(2, "D"), frame([3])]),
        "other-periods": ("pandas.period", [period(1, "D"), period(2, "M")]),
        "period-and-integer": ("no mark", [period(1, "D"), frame([2], v=[5])]),
        "tensors": ("", [tensor(1, 2, 3), tensor(2, 2, 3)]),
        "other-tensors": ("shape", [tensor(1, 2, 3), tensor(2, 3, 2)]),
        "pairs-in-one-file": ("", [arrow(pa.table({"k": [1], "v": pairs})), arrow(pa.table({"k": [2]}))]),
        "uuids": ("", [arrow(pa.table({"k": [1], "v": ids})), by_duckdb(pa.table({"k": [2], "v": ids}))]),
        "large-integers": ("", [frame([1], a=[2**60 + 1]), frame([2], b=pd.array([2**60 + 1], "Int64")), frame([3])]),
        "index": ("", [pd.DataFrame({"k": [i]}, pd.Index([f"r{i}"], name="i")).to_parquet for i in range(2)]),
        "other-indexes": (only("", "stays"), [frame([0]), indexed([2**60 + 1], 1)]),
        "null-in-an-index": (only("", "stays"), [indexed([2**60 + 1], 1), indexed([None], 2)]),
        "large-index": ("", [indexed([2**60 + 1], 1), indexed([2**60 + 3], 2)]),
        "pandas-zones": ("", [zoned_int96(k) for k in range(2)]),
        "zone-in-one-file": (only("", "pandas"), [int96(0, near, "ns", "Asia/Tokyo"), zoned_int96(1)]),
        "stale-index": ("", [arrow(indexed_table.select(["k"])), frame([2])]),
        "fastparquets-labels": ("", [arrow(pa.table({"k": [1]}, metadata={"pandas": FASTPARQUETS})), frame([2])]),
        "raw-json": (only("", "", ""), [raw_json(1), raw_json(2), columns(k=[3])]),
        "mixed-json": (only("", "stays"), [raw_json(1), columns(k=[2], v=pa.array(["1"], pa.json_()))]),
        "date64": ("", [columns(k=[k], v=pa.array([old], pa.date64())) for k in range(2)]),
        "mixed-days": (only("", "cast it"), [columns(k=[1], v=pa.array([old], pa.date64())), columns(k=[2], v=[old])]),
        "narrow-categoricals": ("", [narrow_categorical(0), narrow_categorical(200)]),
        "null-geometry": ("", [null_point(0), point(1), columns(k=[2], g=[None])]),
        "null-geometry-and-bytes": ("the mark", [null_point(0), columns(k=[2], g=[b"plain"])]),
        "range-index": ("index=True", [frame([0]), pd.DataFrame({"k": [1]}, pd.RangeIndex(7, 8, name="i")).to_parquet]),
        "case": ("only in case", [frame([1], host=["a"]), frame([2], Host=["b"])]),
        "field-ids": (only(older=None), [with_ids(1, "a", 2), with_ids(2, "b", 3), frame([3], a=[1])]),
        "renamed": (only("", "cannot be renamed", None), [with_ids(1, "host", 2), with_ids(2, "machine", 2)]),
        "added-again": (only("added again", "field id 3", None), [with_ids(1, "note", 2), with_ids(2, "note", 3)]),
        "boxes": ("", [point(0), point(50)]),
        "other-systems": ("EPSG:3857", [point(0), point(50, crs={"id": {"authority": "EPSG", "code": 3857}})]),
        "spark-columns": ("", [spark(1, "a", 1, legacy=True), spark(2, "d", old), spark(3, "b", 2, "2.4.8")]),
        "spark-julian": ("", [spark(1, "d", old, "2.4.8"), spark(2, "d", old, legacy=True), spark(3, "a", 1)]),
        "spark-calendars": ("julian", [spark(1, "d", old), spark(2, "d", old, legacy=True)]),
    }


def is_read_whole(path: Path) -> bool:
    """Asks pyarrow for each column alone, since it may end one early with no error."""
    file = pq.ParquetFile(path)
    try:
        return all(file.read([name]).num_rows == file.metadata.num_rows for name in file.schema_arrow.names)
    except (OSError, pa.ArrowException):
        return False


def write(root: Path, seed: int, count: int, *, apart: bool) -> None:
    cases = named_cases()
    for i in range(seed, seed + count):
        rng.seed(i)
        cases[f"generated-{i}"] = {MODES[i % len(MODES)]: ""}, generated(apart=apart)
    for name, (refusal, writers) in cases.items():
        for mode, words in (dict.fromkeys(MODES, refusal) if isinstance(refusal, str) else refusal).items():
            (folder := root / f"{name}.{mode}").mkdir()
            (folder / "mode").write_text(mode)
            (folder / "refused").write_text(words)
            for i, writer in enumerate(writers):
                writer(path := folder / f"in{i}.parquet")
                if name.startswith("generated") and not is_read_whole(path):
                    (folder / "short").write_text(path.name)


def plain(value: Any) -> Any:
    """Makes values comparable. A null is left out of its struct, as it is if a file lacks the field."""
    if hasattr(value, "tolist"):
        value = value.tolist()
    if isinstance(value, dict):
        return {key: item for key in value if (item := plain(value[key])) is not None}
    if isinstance(value, list | tuple):
        return [plain(item) for item in value]
    return repr(value) if isinstance(value, float) else value


def without_floats(value: Any) -> Any:
    """pandas shows a null as NaN, and the integers beside one as floats."""
    if hasattr(value, "tolist") and not isinstance(value, pd.Timestamp | pd.Timedelta):
        value = list(value) if getattr(value, "ndim", 0) else value.tolist()
    if isinstance(value, dict):
        return {key: without_floats(item) for key, item in value.items()}
    if isinstance(value, list | tuple):
        return [without_floats(item) for item in value]
    if pd.isna(value):
        return None
    return int(value) if isinstance(value, float) and value.is_integer() else value


def read_pandas(path: Path) -> list[dict[str, Any]]:
    read = pd.read_parquet(path)
    rows = read.reset_index(drop=read.index.name is None).astype(object).to_dict("records")
    if path.parent.suffix != ".put" and read.index.name:
        rows = [row | {"index": read.index.name} for row in rows]
    # The order of ordered categories decides how their values compare.
    orders = {f"order of {n}": list(t.categories) for n, t in read.dtypes.items() if getattr(t, "ordered", False)}
    return [without_floats(row) | {n: o for n, o in orders.items() if pd.notna(row[n[9:]])} for row in rows]


def read_duckdb(path: Path) -> list[dict[str, Any]]:
    rows: list[dict[str, Any]] = pa.table(duckdb.read_parquet(str(path)).arrow()).to_pylist()
    return rows


def read_as_spark(path: Path) -> list[dict[str, Any]]:
    """Follows Spark's rules: its own schema hides other columns, and its keys choose the calendar."""
    metadata = {key.decode(): text.decode() for key, text in (pq.read_metadata(path).metadata or {}).items()}
    version = metadata.get(SPARK + "version")
    julian = version is not None and (version < "3.0.0" or SPARK + "legacyDateTime" in metadata)
    schema = json.loads(metadata.get(SPARK + "sql.parquet.row.metadata", "null"))
    rows = pq.read_table(path, columns=schema and [field["name"] for field in schema["fields"]]).to_pylist()
    return [{n: (v, julian) if isinstance(v, dt.date) else v for n, v in row.items()} for row in rows]


def read_as_categories(path: Path) -> list[dict[str, Any]]:
    rows: list[dict[str, Any]] = pq.read_table(path, read_dictionary=pq.read_schema(path).names).to_pylist()
    return rows


READERS: dict[str, Callable[[Path], list[dict[str, Any]]]] = {
    "pyarrow": lambda path: pq.read_table(path).to_pylist(),
    "pyarrow, into categories": read_as_categories,
    "pandas": read_pandas,
    "polars": lambda path: pl.read_parquet(path).to_dicts(),
    "duckdb": read_duckdb,
    "spark": read_as_spark,
}


def rows_of(reader: str, paths: list[Path]) -> Rows:
    return {row["k"]: plain(row) for path in paths for row in READERS[reader](path)}


def equal_in_duckdb(path: Path, name: str, value: Any) -> set[int]:
    # A constant, and not a parameter, reaches the file's Bloom filters.
    rows = duckdb.read_parquet(str(path))
    if name not in rows.columns:
        return set()
    constant = duckdb.ConstantExpression(value) if not isinstance(value, float) else duckdb.SQLExpression(f"'{value}'")
    return {k for (k,) in rows.filter(duckdb.ColumnExpression(name) == constant).select("k").fetchall()}


def equal_in_polars(path: Path, name: str, value: Any) -> set[int]:
    rows = pl.scan_parquet(path)
    return (
        set(rows.filter(pl.col(name) == value).select("k").collect()["k"]) if name in rows.collect_schema() else set()
    )


def equal_in_pyarrow(path: Path, name: str, value: Any) -> set[int]:
    if name not in pq.read_schema(path).names:
        return set()
    return set(pq.read_table(path, columns=["k"], filters=[(name, "==", value)])["k"].to_pylist())


def check_filters(inputs: list[Path], outputs: list[Path]) -> None:
    """Seeks some values of each flat column. Statistics and Bloom filters must hide no row that an input gave."""
    sought: dict[tuple[str, str], Any] = {}
    # By an input's bounds, DuckDB may take a NaN to equal the other values.
    nans: dict[str, set[int]] = {}
    for path in inputs:
        with contextlib.suppress(OSError, pa.ArrowException):
            table = pq.read_table(path)
            for name, column in zip(table.column_names, table.columns, strict=True):
                if pa.types.is_floating(column.type):
                    nans[name] = nans.get(name, set()) | set(table["k"].filter(column.is_nan()).to_pylist())
                if not column.type.num_fields and not isinstance(column.type, pa.BaseExtensionType):
                    for value in column.drop_null()[: 0 if name == "k" else 1].to_pylist():
                        sought[name, repr(value)] = value + 0.0 if isinstance(value, float) else value
    for (name, text), value in sought.items():
        for equal in equal_in_duckdb, equal_in_polars, equal_in_pyarrow:
            try:
                want = {k for path in inputs for k in equal(path, name, value)}
            except (Exception, pl.exceptions.PanicException):  # noqa: BLE001, S112
                continue
            got = {k for path in outputs for k in equal(path, name, value)}
            want -= set() if text == "nan" else nans.get(name, set())
            assert got >= want, f"{equal.__name__} lost the rows {want - got} that have {name} = {value!r}"


def encodings(path: Path) -> set[str]:
    footer = pq.read_metadata(path)
    groups = map(footer.row_group, range(footer.num_row_groups))
    return {name for group in groups for i in range(group.num_columns) for name in group.column(i).encodings}


def field_ids(paths: list[Path]) -> set[tuple[str, int]]:
    query = f"select name, field_id from parquet_schema({list(map(str, paths))}) where field_id >= 0"
    return set(duckdb.sql(query).fetchall())


def check_schema(folder: Path, inputs: list[Path], output: Path) -> None:
    unnumbered = "field_id is null and repetition_type <> 'REPEATED' and name <> 'schema'"
    assert not duckdb.sql(f"from parquet_schema('{output}') where {unnumbered}").fetchall(), "a field has no id"
    assert field_ids(inputs) <= field_ids([output]), "an id has changed"
    if folder.suffix != ".put":
        return
    declared = pa.ipc.read_schema(pa.py_buffer((folder / "schema").read_bytes()))
    written = pa.ipc.read_schema(pa.py_buffer(base64.b64decode(pq.read_metadata(output).metadata[b"ARROW:schema"])))
    assert written.remove_metadata().equals(declared.remove_metadata(), check_metadata=True), "not the table's fields"
    assert (declared.metadata or {}).items() <= (written.metadata or {}).items(), "not the table's metadata"


def check(folder: Path) -> int:
    """Returns how many readers could read the inputs."""
    given, outputs = sorted(folder.glob("in*.parquet")), sorted(folder.glob("out*.parquet"))
    inputs = sorted(folder.glob("put*.parquet")) or given
    # A conversion keeps the values too. It does make readers take a date64, JSON or a zone as the table has it.
    for reader in [] if inputs == given else set(READERS) - {RETYPED.get(folder.stem)}:
        for before, after in zip(given, inputs, strict=True):
            try:
                want = rows_of(reader, [before])
            except (Exception, pl.exceptions.PanicException):  # noqa: BLE001, S112
                continue
            assert (got := rows_of(reader, [after])) == want, f"{reader} read {want} as given, and {got} as stored"
    compared = 0
    for reader in READERS:
        want = {}
        readable = 0
        for path in inputs:
            with contextlib.suppress(Exception, pl.exceptions.PanicException):
                want |= rows_of(reader, [path])
                readable += 1
        # pandas cannot convert such a list in any file, so the inputs that it read had none.
        has_fixed_bytes = "element: fixed_size_binary" in str(pq.read_schema(outputs[0]).types)
        if reader == "pandas" and readable < len(inputs) and has_fixed_bytes:
            continue
        if not readable and not folder.name.startswith("unreadable"):
            continue
        got, compared = rows_of(reader, outputs), compared + (readable == len(inputs))
        assert readable < len(inputs) or list(got) == sorted(want), reader
        for k, row in want.items():
            assert got[k] == row, f"{reader} read {row} from an input, and {got[k]} from the output"
    check_filters(inputs, outputs)
    # Other readers, such as fastparquet, misread deltas.
    shared = set.intersection(*[encodings(path) for path in inputs])
    for output in outputs:
        spread = encodings(output) - {"PLAIN", "RLE", "RLE_DICTIONARY"} - shared
        assert not spread, f"{spread} is not in every input"
    for output in outputs:
        check_schema(folder, inputs, output)
        metadata = pq.read_metadata(output).metadata or {}
        geo = json.loads(metadata.get(b"geo", "{}"))
        assert all("bbox" not in c for c in geo.get("columns", {}).values())
        assert ("g" in pq.read_schema(output).names) == (geo.get("primary_column") in geo.get("columns", {}))
        assert folder.stem != "row-counts" or (metadata.get(b"num_rows"), metadata[b"version"]) == (None, b"1")
        assert folder.stem != "named-row-counts" or (b"arrows" in metadata and not COUNTS.keys() & metadata.keys())
        assert folder.stem != "not-row-counts" or NOT_COUNTS.items() <= metadata.items()
        assert len(inputs) == 1 or b"file" not in metadata, "one input's metadata was kept"
    return compared


if __name__ == "__main__":
    if sys.argv[1] == "write":
        write(Path(sys.argv[2]), int(sys.argv[3]), int(sys.argv[4]), apart=sys.argv[5:] == ["apart"])
    else:
        readers, failures = [], []
        for case in sorted(Path(sys.argv[2]).iterdir()):
            try:
                readers.append(check(case))
            except (Exception, pl.exceptions.PanicException) as error:  # noqa: BLE001
                failures.append(f"{case.name}: {error!r:.1500}")
        assert not failures, "\n".join(failures)
        assert sum(readers) > 0.9 * len(READERS) * len(readers), f"few readers could read the inputs: {readers}"
