"""Files in layouts that other writers use and pyarrow does not. Each is pyarrow's, with its footer or its pages edited."""

import datetime as dt
import io
import os
import subprocess
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import duckdb
import numpy as np
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from test_import_hive import Command, Lake

import tamp
from tamp import _mending, _opening, _thrift
from tamp._thrift import I32, I64, STRUCT

# The numbers of fields in parquet.thrift, and of converted types.
SCHEMA, GROUPS, CHUNKS, METADATA, STATISTICS, NULLS, MOST, LEAST = 2, 4, 1, 3, 12, 3, 5, 6
REPETITION, NAME, CONVERTED, LOGICAL = 3, 4, 6, 10
ENCODINGS, CODEC, VALUES, STORED_BYTES, FIRST_PAGE = 2, 4, 5, 7, 9
MAP, ENUM, TIME_MILLIS, TIMESTAMP_MILLIS, UINT_8, UINT_16, INT_8, BSON, INTERVAL = 1, 4, 7, 9, 11, 12, 15, 20, 21
Edit = Callable[[_thrift.Struct], object]


@pytest.fixture
def lake(client: tamp.Client, command: Command, table: str, tmp_path: Path) -> Lake:
    return Lake(client, command, table, tmp_path / "lake")


def written(columns: dict[str, Any], edit: Edit = lambda _: None, **options: Any) -> bytes:
    pq.write_table(pa.table(columns), sink := io.BytesIO(), **{"store_schema": False} | options)
    edit(footer := footer_of(sink.getvalue()))
    return bytes(_mending.with_footer(pa.py_buffer(sink.getvalue()), footer))


def footer_of(file: bytes) -> _thrift.Struct:
    return _thrift.of_footer(pq.read_metadata(pa.BufferReader(file)))


def element(footer: _thrift.Struct, name: str = "v") -> Any:
    return next(e for e in footer[SCHEMA][1][1] if e[NAME][1] == name.encode())


def last_chunk(footer: _thrift.Struct) -> Any:
    return footer[GROUPS][1][1][-1][CHUNKS][1][1][-1][METADATA][1]


def annotated(converted: int, name: str = "v") -> Edit:
    def edit(footer: _thrift.Struct) -> None:
        element(footer, name).pop(LOGICAL, None)
        element(footer, name)[CONVERTED] = I32, converted
        last_chunk(footer).pop(STATISTICS, None)

    return edit


def add(lake: Lake, *files: bytes) -> None:
    lake.local.mkdir(exist_ok=True)
    for file in files:
        (lake.local / f"{len(list(lake.local.iterdir()))}.parquet").write_bytes(file)


def imported(lake: Lake, *files: bytes) -> None:
    lake.create()
    add(lake, *files)
    lake.take()


def put(lake: Lake, file: bytes) -> str:
    (path := lake.local.with_name("put.parquet")).write_bytes(file)
    return lake.command("put", lake.table, str(path))


def verified(lake: Lake) -> str:
    arguments = [os.environ["RUN_AS_TAMP"], "verify", lake.table, "--contents"]
    return subprocess.run(arguments, capture_output=True, text=True, check=False).stdout


def values(lake: Lake, where: str | None = None) -> list[Any]:
    with lake.client.snapshot(lake.table, where=where) as snapshot:
        return list(snapshot.dataset().to_table().sort_by("k")["v"].to_pylist())


def listed(lake: Lake) -> list[bytes]:
    with lake.client.snapshot(lake.table) as snapshot:
        return [snapshot.filesystem.open_input_file(file.path).read() for file in snapshot.files]


@pytest.mark.parametrize("way", ["put", "import"])
@pytest.mark.parametrize("wider", [False, True])
@pytest.mark.parametrize(
    ("converted", "kind", "stored", "read", "beside"),
    [(UINT_8, "uint8", -56, 200, 250), (UINT_16, "uint16", -2, 65534, 65535), (INT_8, "int8", 200, -56, -100)],
)
def test_a_small_integer_keeps_the_value_of_its_low_bits(
    lake: Lake, way: str, wider: bool, converted: int, kind: str, stored: int, read: int, beside: int
) -> None:
    file = written({"k": [1, 2], "v": pa.array([stored, 7], pa.int32())}, annotated(converted))
    if way == "import":
        imported(lake, file)
    else:
        lake.create()
        assert "Committed" in put(lake, file)
    lake.client.append(lake.table, pa.table({"k": [3], "v": pa.array([beside], "int64" if wider else kind)}))
    assert f'"v":{read}' in lake.command("scan", lake.table, "--where", f"v = {read}")
    lake.merge()
    assert (values(lake), values(lake, f"v = {beside}")) == ([read, 7, beside], [beside])


def with_optional_keys(k: int, key: str | None) -> bytes:
    def edit(footer: _thrift.Struct) -> None:
        annotated(MAP)(footer)
        # A list of required structs has the levels of a map, and one group too many.
        footer[SCHEMA][1][1].remove(entries := element(footer, "element"))
        element(footer, "list").update({5: entries[5]})

    entry = pa.field("element", pa.struct({"key": pa.string(), "value": pa.string()}), nullable=False)
    sink = io.BytesIO()
    pq.write_table(pa.table({"k": [k], "v": pa.array([[(key, "x")]], pa.list_(entry))}), sink, store_schema=False)
    edit(footer := footer_of(sink.getvalue()))
    return bytes(_mending.with_footer(pa.py_buffer(sink.getvalue()), footer))


def test_a_map_whose_keys_are_declared_optional_is_converted_or_refused(lake: Lake) -> None:
    lake.create()
    assert "Committed" in put(lake, with_optional_keys(1, "a"))
    assert "null for the key of a map" in put(lake, with_optional_keys(2, None))
    add(lake, with_optional_keys(3, "c"))
    lake.upload()
    assert 'keys of its map "v" are not declared as required' in lake.run()
    lake.client.append(lake.table, pa.table({"k": [4], "v": pa.array([[("d", "y")]], pa.map_("string", "string"))}))
    assert values(lake) == [[("a", "x")], [("d", "y")]]
    lake.merge()
    assert values(lake) == [[("a", "x")], [("d", "y")]]


UNREADABLE: dict[str, tuple[Any, Edit, str]] = {
    "hadoops_lz4": ([1], lambda f: last_chunk(f).update({CODEC: (I32, 5)}), "LZ4"),
    "lzo": ([1], lambda f: last_chunk(f).update({CODEC: (I32, 3)}), "LZO"),
    "new_encoding": ([1], lambda f: last_chunk(f)[ENCODINGS][1][1].append(40), "encoding number 40"),
    "long_decimal": (
        pa.array([1], pa.int32()),
        lambda f: element(f).update({CONVERTED: (I32, 5), 7: (I32, 0), 8: (I32, 12)}),
        "a decimal that Parquet does not allow",
    ),
}


@pytest.mark.parametrize("kind", UNREADABLE)
def test_an_import_refuses_a_column_that_it_does_not_decode_and_could_not(lake: Lake, kind: str) -> None:
    column, edit, words = UNREADABLE[kind]
    lake.create()
    add(lake, written({"k": [1], "v": column}, edit))
    lake.upload()
    assert words in lake.run()


@pytest.mark.parametrize("writer", [b"parquet-mr version 1.15.2", b"parquet-cpp-arrow version 25.0.0"])
def test_an_import_knows_the_files_of_icebergs_own_library(lake: Lake, writer: bytes) -> None:
    entry = {1: (_thrift.BINARY, b"iceberg.schema"), 2: (_thrift.BINARY, b"{}")}
    lake.create()
    add(
        lake,
        written({"k": [1]}, lambda f: f.update({5: (_thrift.LIST, (STRUCT, [entry])), 6: (_thrift.BINARY, writer)})),
    )
    lake.upload()
    assert ("files of an Iceberg table" if b"-mr" in writer else "Imported 1 file") in lake.run()


FALSE_STATISTICS: dict[str, _thrift.Struct] = {
    "all_null": {NULLS: (I64, 3)},
    "none_null": {NULLS: (I64, 0)},
    "low_maximum": {MOST: (_thrift.BINARY, (1).to_bytes(8, "little"))},
}


@pytest.mark.parametrize("kind", FALSE_STATISTICS)
def test_no_statistics_of_another_writer_hide_a_row(lake: Lake, kind: str) -> None:
    def edit(footer: _thrift.Struct) -> None:
        last_chunk(footer)[STATISTICS][1].update(FALSE_STATISTICS[kind])

    imported(lake, written({"k": [1, 2, 3], "v": [1, None, 5]}, edit))
    assert (values(lake, "v = 5"), values(lake, "v IS NULL")) == ([5], [None])
    with lake.client.snapshot(lake.table) as snapshot:
        assert snapshot.duckdb().sql(f'SELECT k FROM "{lake.table}" WHERE v = 5').fetchall() == [(3,)]
    assert ("count of nulls" in verified(lake)) == (kind == "all_null")


def with_empty_page(file: bytes, after: int) -> bytes:
    """Puts it in the last chunk, after some of its pages."""
    chunk = last_chunk(footer := footer_of(file))
    at = chunk[FIRST_PAGE][1]
    for _ in range(after):
        reader = _thrift.Reader(file, at)
        at = reader.struct()[3][1] + reader.at
    values_and_encodings = {1: (I32, 0), 2: (I32, 0), 3: (I32, 3), 4: (I32, 3)}
    page = _thrift.encode({1: (I32, 0), 2: (I32, 4), 3: (I32, 4), 5: (STRUCT, values_and_encodings)}) + bytes(4)
    chunk[STORED_BYTES] = I64, chunk[STORED_BYTES][1] + len(page)
    return bytes(_mending.with_footer(pa.py_buffer(file[:at] + page + file[at:]), footer))


@pytest.mark.parametrize("rows", [3000, 100_000])
@pytest.mark.parametrize("kind", ["first_page_empty", "later_page_empty", "too_few_values"])
def test_no_rows_are_left_out_where_pyarrow_would_stop(
    lake: Lake, kind: str, rows: int, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(_opening, "_PIECE_BYTES", 4099)  # So that some headers span two pieces.
    pages: dict[str, Any] = {
        "compression": "none",
        "use_dictionary": False,
        "max_rows_per_page": 1000,
        "write_batch_size": 1000,
    }
    columns = {"k": range(rows), "v": range(rows)}
    if kind == "too_few_values":
        imported(lake, written(columns, lambda f: last_chunk(f).update({VALUES: (I64, 1000)}), **pages))
    else:
        imported(lake, with_empty_page(written(columns, **pages), 0 if kind == "first_page_empty" else 2))
    assert values(lake) == list(range(rows))
    with lake.client.snapshot(lake.table) as snapshot:
        assert snapshot.duckdb().sql(f'SELECT count(v) FROM "{lake.table}"').fetchall() == [(rows,)]
    assert "pyarrow stops reading" in verified(lake)


def as_others_read(lake: Lake) -> list[Any]:
    """Gives the types and the values that each reader finds in the listed files."""
    seen: list[Any] = []
    for file in listed(lake):
        (path := lake.local.with_name("listed.parquet")).write_bytes(file)
        by_duckdb = duckdb.sql(f"SELECT typeof(v), v::TEXT FROM '{path}'").fetchall()
        by_polars, by_pyarrow = pl.read_parquet(path)["v"], pq.read_table(path)["v"]
        rows = zip(by_duckdb, by_polars.to_list(), by_pyarrow.to_pylist(), strict=True)
        seen += [(*row, by_polars.dtype, by_pyarrow.type) for row in rows]
    return sorted(seen, key=str)


def older_times(k: int, kind: pa.DataType, converted: int, **options: Any) -> bytes:
    return written({"k": [k], "v": pa.array([1000 * k], kind)}, annotated(converted), **options)


HABITS: dict[str, Callable[[int], bytes]] = {
    "timestamp": lambda k: older_times(k, pa.int64(), TIMESTAMP_MILLIS),
    "described_timestamp": lambda k: older_times(k, pa.timestamp("ms", "UTC"), TIMESTAMP_MILLIS, store_schema=True),
    "time": lambda k: older_times(k, pa.int32(), TIME_MILLIS),
    "nested": lambda k: written({"k": [k], "v": [{"a": "x", "t": 1000 * k}]}, annotated(TIMESTAMP_MILLIS, "t")),
    "half_float": lambda k: written({"k": [k], "v": np.array([k], "float16")}),
}


@pytest.mark.parametrize("kind", HABITS)
def test_merges_keep_the_types_that_readers_saw(lake: Lake, kind: str) -> None:
    lake.create()
    for keys in (1, 2), (3,):
        add(lake, *map(HABITS[kind], keys))
        lake.take()
        before = as_others_read(lake)
        lake.merge()
        assert as_others_read(lake) == before


@pytest.mark.parametrize("odd", [1767225600_000000001, dt.datetime.fromisoformat("9999-01-01")], ids=["fine", "far"])
@pytest.mark.parametrize("together", [True, False])
def test_int96_times_of_one_writer_fit_one_table(lake: Lake, odd: Any, together: bool) -> None:
    def file(k: int, at: Any) -> bytes:
        times = pa.array([at], pa.timestamp("ns" if isinstance(at, int) else "us"))
        return written({"k": [k], "v": times}, use_deprecated_int96_timestamps=True)

    lake.create()
    for k, at in enumerate([1767225600_000000000, odd, 1767225601_000000000]):
        add(lake, file(k, at))
        if k == 2 or not together:
            lake.take()
    before = lake.command("scan", lake.table)
    lake.merge()
    assert lake.command("scan", lake.table) == before
    times = pl.read_parquet(listed(lake)[0])["v"]
    assert (times.dt.epoch("ns") if isinstance(odd, int) else times)[1] == odd


@pytest.mark.parametrize("gains_a_column", [False, True])
def test_a_merge_keeps_another_librarys_schema_only_while_it_is_true(lake: Lake, gains_a_column: bool) -> None:
    notes = {b"parquet.avro.schema": b"{}", b"parquet.proto.class": b"Event", b"origin": b"sink"}
    lake.create()
    for k in 1, 2:
        lake.put(f"{k}.parquet", pa.table({"k": [k]}, metadata=notes))
    lake.take()
    if gains_a_column:
        lake.client.create_table(lake.table, pa.schema({"k": pa.int64(), "v": pa.string()}), sort_by=["k"])
    lake.merge()
    kept = pq.read_metadata(pa.BufferReader(listed(lake)[0])).metadata
    assert kept.keys() & notes.keys() == ({b"origin"} if gains_a_column else notes.keys())


def test_nested_categories_stay_readable_in_a_table_whose_keys_may_span_files(lake: Lake) -> None:
    lake.create()
    assert "failed" not in lake.command("table", "alter", lake.table, "--block-size", "64KiB")
    levels = pa.DictionaryArray.from_arrays(np.arange(20_000, dtype="i4") % 2, ["low", "high"], ordered=True)
    for _ in range(2):
        rows = {"k": range(20_000), "v": pa.StructArray.from_arrays([levels], ["l"]), "x": np.random.rand(20_000)}
        lake.client.append(lake.table, pa.table(rows))
    lake.command("table", "merge", lake.table)
    wait_for_one_run(lake)
    assert sum(len(pq.ParquetFile(pa.BufferReader(file)).read()) for file in listed(lake)) == 40_000


def wait_for_one_run(lake: Lake) -> None:
    for _ in range(600):
        if len(lake.command("files", lake.table, "--json").splitlines()) == 1:
            return
        time.sleep(0.1)
    pytest.fail(lake.command("status", lake.table))


def test_a_merge_copies_no_category_into_a_file_that_has_no_row_with_it(lake: Lake) -> None:
    lake.create()
    sizes = "--block-size", "128KiB", "--target-file-size", "2MiB"
    assert "failed" not in lake.command("table", "alter", lake.table, *sizes)
    users = pa.array(np.repeat(["alice"] + [f"user{i}" for i in range(100)], 7000)).dictionary_encode()
    # The rows of one key stay in one file, so its row groups each have all the categories.
    keys = np.minimum(np.arange(len(users)), 1)
    lake.client.append(lake.table, pa.table({"k": keys, "v": users, "x": np.random.rand(len(users))}))
    lake.client.append(lake.table, pa.table({"k": [0, 1], "v": ["user0", "user99"]}))
    lake.command("table", "merge", lake.table)
    wait_for_one_run(lake)
    files = listed(lake)
    assert len(files) > 1
    for column in (pq.read_table(pa.BufferReader(file))["v"] for file in files):
        has_her = "alice" in column.cast(pa.string()).unique().to_pylist()
        assert any("alice" in chunk.dictionary.to_pylist() for chunk in column.chunks) == has_her


def time_in_utc(footer: _thrift.Struct) -> None:
    element(footer)[LOGICAL][1][7][1][1] = _thrift.TRUE, None


LACKED_BY_ARROW: dict[str, tuple[Any, Edit]] = {
    "enum": ([b"OPEN"], annotated(ENUM)),
    "nested_enum": ([{"n": 1, "e": [b"OPEN"]}], annotated(ENUM, "element")),
    "bson": ([bytes([5, 0, 0, 0, 0])], annotated(BSON)),
    "interval": (pa.array([bytes(12)], pa.binary(12)), annotated(INTERVAL)),
    "time_in_utc": ([dt.time(1)], time_in_utc),
}


@pytest.mark.parametrize("kind", LACKED_BY_ARROW)
def test_a_snapshots_rows_can_be_written_back_with_annotations_that_arrow_lacks(lake: Lake, kind: str) -> None:
    column, edit = LACKED_BY_ARROW[kind]
    imported(lake, written({"k": [1], "v": column}, edit))
    schema, before = lake.command("table", "schema", lake.table), values(lake)
    with lake.client.snapshot(lake.table) as read:
        lake.client.append(lake.table, rows := read.dataset().to_table())
    lake.merge()
    with lake.client.snapshot(lake.table) as read:
        lake.client.replace(read, pa.concat_tables([rows] * 3))
    assert (values(lake), lake.command("table", "schema", lake.table)) == (before * 3, schema)
    assert "failed" not in lake.command("verify", lake.table, "--contents")
    if kind == "enum":
        lake.client.append(lake.table, pa.table({"k": [2], "v": ["PAID"]}))
        with pytest.raises(tamp.BadDataError, match="not UTF-8"):
            lake.client.append(lake.table, pa.table({"k": [3], "v": [b"\xff"]}))
