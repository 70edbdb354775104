"""What a writer confirms can be read and merged, and damage is an error."""

import gc
import io
import pickle
import time
import weakref
from collections.abc import Callable
from pathlib import Path
from typing import Any

import duckdb
import pandas as pd
import polars as pl
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.dataset as ds
import pyarrow.parquet as pq
import pytest
from test_types import merged
from test_values import adopt, create, read

import tamp
from tamp import _opening, _ranges, _run, _seal, _thrift

pytestmark = pytest.mark.usefixtures("relayed")

Command = Callable[..., str]
PAIR = pa.list_(pa.float32(), 2)


@pytest.fixture
def table(request: pytest.FixtureRequest, client: tamp.Client) -> str:
    name = str(request.node.name).replace("[", "-").strip("]")
    create(client, name)
    return name


def put(command: Command, table: str, path: Path, rows: pa.Table, **options: Any) -> None:
    pq.write_table(rows, path / "put.parquet", **options)
    assert command("put", table, str(path / "put.parquet")).startswith("Committed")


def stored(client: tamp.Client, table: str) -> list[bytes]:
    with client.snapshot(table) as snapshot:
        return [snapshot.filesystem.open_input_file(file.path).read() for file in snapshot.files]


def nested(depth: int) -> pa.DataType:
    return pa.list_(nested(depth - 1)) if depth else pa.int8()


AWKWARD = {
    "null-pair": pa.array([None, [1, 2]], PAIR),
    "null-struct": pa.array([None, {"a": [1, 2]}], pa.struct({"a": PAIR})),
    "null-in-list": pa.array([[None], [[1, 2]]], pa.list_(PAIR)),
    "null-in-map": pa.array([[("a", None)], [("b", [1, 2])]], pa.map_(pa.string(), PAIR)),
    "large-json": pa.array(["1", "{}"], pa.json_(pa.large_string())),
    "nested-view": pa.array([["a"], ["b"]], pa.list_(pa.string_view())),
    "deep": pa.array([[], None], nested(49)),
}


@pytest.mark.parametrize("writer", ["append", "put", "import"])
@pytest.mark.parametrize("name", AWKWARD)
def test_an_awkward_column_is_read_and_merged(
    client: tamp.Client, command: Command, table: str, name: str, writer: str, tmp_path: Path
) -> None:
    rows = pa.table({"k": [1, 2], "v": AWKWARD[name]})
    if writer == "put":
        put(command, table, tmp_path, rows)
    elif writer == "import":
        adopt(client, command, table, rows)
    else:
        client.append(table, rows)
        assert pq.read_table(pa.BufferReader(stored(client, table)[0])).to_pylist() == rows.to_pylist()
    assert read(client, table) == rows.to_pylist()
    with client.snapshot(table) as snapshot:
        assert len(snapshot.duckdb().sql(f'FROM "{table}"').fetchall()) == 2
        client.replace(snapshot, snapshot.dataset().to_table())
    client.append(table, rows[1:])
    assert merged(client, table).to_pylist() == rows.to_pylist() + rows[1:].to_pylist()


def test_categories_in_a_delta_encoding_are_read_and_named(client: tamp.Client, command: Command, table: str) -> None:
    rows = pa.table({"k": [1, 2], "v": pa.array(["a", "b"]).dictionary_encode()})
    adopt(client, command, table, rows, use_dictionary=False, column_encoding={"v": "DELTA_LENGTH_BYTE_ARRAY"})
    assert read(client, table) == rows.to_pylist()
    assert command("verify", "--contents", table).startswith("failed")
    client.append(table, rows)
    merged(client, table)
    assert "0 damaged" in command("verify", "--contents", table)


def test_polars_reads_back_a_large_categorical(client: tamp.Client, table: str) -> None:
    texts = pl.Series([f"{i:060}" for i in range(60_000)], dtype=pl.Categorical)
    halves = [pl.DataFrame({"k": range(30_000), "v": half}).to_arrow() for half in (texts[:30_000], texts[30_000:])]
    client.append(table, pa.concat_tables(halves))
    assert pl.read_parquet(stored(client, table)[0]).height == 60_000


TENSOR = pa.fixed_shape_tensor(pa.float32(), [2])
REFUSED = {
    "__filename": (pa.array(["a"]), "rename it"),
    "category": (pa.DictionaryArray.from_arrays([0], ["a", "a"], ordered=True), "a value twice"),
    "field": (pa.StructArray.from_arrays([[1], [2]], ["a", "a"]), "two fields"),
    "deep": (pa.array([None], nested(50)), "levels deep"),
    "empty": (pa.array([[]], pa.list_(pa.int8(), 0)), "size 0"),
    "tensor": (TENSOR.wrap_array(pa.array([None], TENSOR.storage_type)), "cannot be null"),
}


@pytest.mark.parametrize("name", REFUSED)
def test_a_column_that_could_not_be_read_or_merged_is_refused(client: tamp.Client, name: str) -> None:
    table, (column, cause) = f"refused-{name}", REFUSED[name]
    rows = pa.table({"k": [1], name: column})
    with pytest.raises(tamp.BadDataError, match=cause):
        client.create_table(table, rows.schema, sort_by=["k"])
        client.append(table, rows)


def test_the_rows_of_one_key_fill_several_row_groups(
    client: tamp.Client, table: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(_run, "_ROW_GROUP_BYTES", 100_000)
    client.append(table, pa.table({"k": [1] * 1000, "v": pa.array(["x" * 1000] * 1000).dictionary_encode()}))
    footer = pq.read_metadata(pa.BufferReader(stored(client, table)[0]))
    assert max(footer.row_group(i).num_rows for i in range(footer.num_row_groups)) <= 200


def test_an_index_is_never_dropped(client: tamp.Client, table: str) -> None:
    counts = pd.DataFrame({"host": ["a", "a"], "k": [1, 2]}).groupby("host").agg({"host": "count", "k": "sum"})
    ranged = pa.table(pd.DataFrame({"k": [1]}, pd.RangeIndex(7, 8, name="k")))
    for rows in counts, ranged:
        with pytest.raises(tamp.BadDataError, match="index"):
            client.append(table, rows)
    client.append(table, pd.DataFrame({"k": [1]}, pd.MultiIndex.from_tuples([(1, "x")], names=["k", None])))
    assert "x" in read(client, table)[0].values()


def test_a_newest_wins_table_may_have_views(client: tamp.Client, command: Command) -> None:
    client.create_table("views", pa.schema({"k": pa.int64()}), sort_by=["k"], newest_wins=True)
    adopt(client, command, "views", pa.table({"k": [0, 1], "s": pa.array(["a0", "b0"], pa.string_view())}))
    client.append("views", pa.table({"k": [1, 2], "s": ["a1", "b1"]}))
    assert sorted(row["s"] for row in read(client, "views")) == ["a0", "a1", "b1"]


def test_a_malformed_part_fails_alone(client: tamp.Client, table: str) -> None:
    rows = pa.table({"k": [1]})
    bad = [
        tamp.Append(table, rows, producer="p", sequence=-1),
        tamp.Append(table, rows, producer="\ud800", sequence=1),
        tamp.Append(table, rows, window=2**63),
        tamp.Append(table, rows, window=[2**64]),
        tamp.Append(table, rows, partition="\ud800"),
        tamp.Append("\ud800", rows),
        tamp.Append(table, pd.DataFrame({"k": [1, "a"]})),
    ]
    with pytest.raises(tamp.FlushError) as failure:
        client.flush([tamp.Append(table, rows), *bad])
    assert list(map(type, failure.value.outcomes)) == [tamp.Appended] + [tamp.BadDataError] * len(bad)


def test_an_empty_cell_is_replaced_in_its_place(client: tamp.Client, table: str) -> None:
    for _ in range(2):
        with client.snapshot(table, partition="eu", min_window=60, max_window=60) as cell:
            client.replace(cell, pa.table({"k": [1]}))
    with client.snapshot(table, min_window=61) as later, pytest.raises(ValueError, match="which window"):
        client.replace(later, pa.table({"k": [2]}))
    with client.snapshot(table) as snapshot:
        assert [(file.partition, file.window, file.rows) for file in snapshot.files] == [("eu", 60, 1)]


@pytest.mark.parametrize("size", ["small", "large"])
@pytest.mark.parametrize("writer", ["append", "merge", "put", "import", "import-checksums"])
def test_a_flipped_bit_is_an_error(
    client: tamp.Client,
    command: Command,
    table: str,
    writer: str,
    size: str,
    tmp_path: Path,
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    if size == "large":
        monkeypatch.setattr(_opening, "WHOLE_BYTES", 0)
        monkeypatch.setattr(_opening, "_END_BYTES", 100)
    rows = pa.table({"k": range(1000), "amount": pc.random(1000, initializer=1)})
    if writer.startswith("import"):
        adopt(client, command, table, rows, compression="none", write_page_checksum=writer != "import")
    elif writer == "put":
        put(command, table, tmp_path, rows)
    else:
        client.append(table, rows)
    if writer == "merge":
        client.append(table, rows)
        merged(client, table)
    [sound] = stored(client, table)
    footer_at = len(sound) - 8 - int.from_bytes(sound[-8:-4], "little")
    with (
        tamp.Client(filesystem=pa.fs.SubTreeFileSystem(str(tmp_path), pa.fs.LocalFileSystem())) as local,
        local.snapshot(table) as snapshot,
    ):
        copy = tmp_path / snapshot.files[0].path
        copy.parent.mkdir(parents=True)
        copy.write_bytes(sound)
        assert snapshot.dataset().to_table().num_rows == snapshot.files[0].rows
        for at in [footer_at - 2000, *range(footer_at - 30, len(sound), 7)]:
            copy.write_bytes(sound[:at] + bytes([sound[at] ^ 2]) + sound[at + 1 :])
            with pytest.raises((tamp.Error, OSError), match="damaged|checksum"):
                snapshot.dataset().to_table()


def test_a_connection_is_freed_with_its_view(client: tamp.Client, table: str, monkeypatch: pytest.MonkeyPatch) -> None:
    client.append(table, pa.table({"k": [1]}))
    with client.snapshot(table) as snapshot:
        dataset = snapshot._dataset(snapshot.schema, for_view=True)
        held, given = weakref.ref(dataset), [lambda _, rows=dataset: rows]
        del dataset
        monkeypatch.setattr(snapshot, "_source", lambda *_, **__: given.pop())
        assert snapshot.duckdb().sql(f"FROM {table}").fetchall() == [(1,)]
    gc.collect()
    assert held() is None


def test_duckdb_keeps_nanoseconds(client: tamp.Client, table: str) -> None:
    kinds = {"at": pa.timestamp("ns", "Asia/Tokyo"), "took": pa.duration("ns")}
    client.append(table, pa.table({"k": [1, 2]} | {name: pa.array([0, 250], kind) for name, kind in kinds.items()}))
    with client.snapshot(table) as snapshot:
        query = f'SELECT epoch_ns("at"), took FROM {table} WHERE "at" > \'1970-01-01\''
        assert snapshot.duckdb().sql(query).fetchall() == [(250, 250)]


def test_a_dataset_refuses_the_filters_that_duckdb_means_otherwise(client: tamp.Client, table: str) -> None:
    client.append(table, pa.table({"k": [1, 2], "f": [1.0, float("nan")], "t": pa.array([0, 1], pa.timestamp("ns"))}))
    with client.snapshot(table) as snapshot, duckdb.connect() as db:
        db.register("t", snapshot.dataset())
        assert db.sql("SELECT count(f) FROM t WHERE k > 0").fetchall() == [(2,)]
        for condition in "f > 0", "t >= '1970-01-01 00:00:00.000000001'":
            with pytest.raises((tamp.Error, duckdb.Error), match=r"snapshot's duckdb\(\)"):
                db.sql(f"SELECT count(*) FROM t WHERE {condition}").fetchall()


def test_a_dataset_finds_nan_however_it_is_passed_on(client: tamp.Client, command: Command, table: str) -> None:
    adopt(client, command, table, pa.table({"k": [1, 2], "f": [1.0, float("nan")]}))
    with client.snapshot(table) as snapshot:
        dataset, others = snapshot.dataset(), ds.field("f") != 1
        assert pickle.loads(pickle.dumps(dataset)).count_rows(filter=others) == 1
        assert ds.Scanner.from_dataset(dataset, filter=others).count_rows() == 1
        assert ds.dataset([dataset, dataset]).count_rows(filter=others) == 2


def test_the_view_answers_as_a_copy_does(client: tamp.Client, table: str) -> None:
    days = "('2027-01-01'), ('infinity'), ('infinity'), (NULL)"
    rows = duckdb.sql(f"SELECT row_number() OVER () AS k, d::DATE AS d, d::TIMESTAMP AS t FROM (VALUES {days}) v(d)")
    client.append(table, rows.to_arrow_table().append_column("wide", pa.array(range(4), pa.decimal256(50, 0))))
    with client.snapshot(table) as snapshot, snapshot.duckdb() as db:
        db.sql(f"CREATE TABLE copy AS FROM {table}")
        for query in [
            "SELECT k FROM @ WHERE wide = '2'",
            "SELECT k FROM @ ORDER BY k DESC NULLS FIRST LIMIT 2",
            "SELECT k FROM @ WHERE d IN ('2027-01-01', 'infinity') ORDER BY k",
            "SELECT a.k FROM @ a JOIN (FROM copy WHERE k < 3) b USING (t) ORDER BY 1",
        ]:
            assert db.sql(query.replace("@", table)).fetchall() == db.sql(query.replace("@", "copy")).fetchall(), query


def test_a_column_with_no_name_takes_no_others(client: tamp.Client, table: str) -> None:
    client.append(table, pa.table({"k": [1], "": [2], "v1": [3]}))
    with client.snapshot(table) as snapshot:
        assert snapshot.duckdb().sql(f"SELECT v1 FROM {table}").fetchall() == [(3,)]


def test_a_null_in_a_required_group_is_refused(client: tamp.Client, table: str) -> None:
    required = pa.field("a", pa.list_(pa.int8()), nullable=False)
    for name, kind, sound, bad in [
        ("struct", pa.struct([required]), [None, {"a": [1]}], [{"a": None}]),
        ("list", pa.list_(required), [None, [[1]]], [[None]]),
        ("map", pa.map_(pa.string(), required), [None, [("x", [1])]], [[("x", None)]]),
    ]:
        client.append(table, pa.table({"k": [1, 2], name: pa.array(sound, kind)}))
        with pytest.raises(tamp.BadDataError, match="not nullable"):
            client.append(table, pa.table({"k": [1], name: pa.array(bad, kind)}))


def test_a_column_that_is_not_declared_is_not_passed_over(client: tamp.Client, table: str) -> None:
    client.append(table, pa.table({"k": [1], "note": ["a"]}))
    with client.snapshot(table) as snapshot:
        snapshot.schema = snapshot.schema.remove(1)
        with pytest.raises(tamp.Error, match="does not declare"):
            snapshot.dataset()


def test_a_footer_is_never_another_files(tmp_path: Path) -> None:
    for name, count in ("a", 2), ("b", 3):
        pq.write_table(pa.table({"k": range(count)}), tmp_path / name)
    # The second request, which is pyarrow's own, is answered with what its buffer held before.
    answers = iter("bab")

    class Stale(pa.fs.FSSpecHandler):  # type: ignore[misc]
        def open_input_file(self, path: str) -> pa.NativeFile:
            return pa.OSFile(str(tmp_path / next(answers, "b")))

        def get_type_name(self) -> str:
            return "stale"

    file = tamp.File("b", (tmp_path / "b").stat().st_size, 3, "", 0)
    assert _opening.Opener(pa.fs.PyFileSystem(Stale(None))).open(file, ds.ParquetFileFormat()).count_rows() == 3


def test_a_read_that_fills_no_buffer_is_repeated() -> None:
    class Cut(io.BytesIO):
        cuts = 2

        def readinto(self, buffer: Any) -> int:
            self.cuts -= 1
            return len(buffer) if self.cuts >= 0 else super().readinto(buffer)

    assert _ranges.read_range(Cut(bytes(range(100))), 10, 50) == bytes(range(10, 60))


def test_a_mended_file_is_read_without_python(client: tamp.Client, command: Command, table: str) -> None:
    adopt(client, command, table, pa.table({"k": [1], "v": pa.array(["a"], pa.string_view())}))
    with client.snapshot(table) as snapshot:
        [fragment] = snapshot.dataset().get_fragments()
        # Threads that call into Python for a file's bytes can hang it.
        assert not isinstance(fragment.open(), pa.PythonFile) and fragment.buffer is not None


@pytest.mark.parametrize("rows_per_key", [600_000, 50_000])
def test_nested_categories_of_one_large_key_are_read_at_once(
    client: tamp.Client, table: str, rows_per_key: int
) -> None:
    count = 600_000
    keys = pc.divide(pc.indices_nonzero(pa.repeat(True, count)).cast(pa.int64()), rows_per_key)
    rows = pa.table({"k": keys, "s": pa.StructArray.from_arrays([pa.repeat("a", count).dictionary_encode()], ["tag"])})
    for _ in range(2):
        client.append(table, rows)
    for _ in range(1200):
        with client.snapshot(table) as snapshot:
            if len({file.position for file in snapshot.files}) == 1:
                break
        time.sleep(0.05)
    else:
        raise AssertionError("the table was not merged")
    outputs = pa.concat_tables(pq.ParquetFile(pa.BufferReader(data)).read() for data in stored(client, table))
    assert len(outputs) == 2 * count and outputs["s"].type == pa.struct({"tag": pa.string()})


def test_a_file_with_wide_deltas_is_read(client: tamp.Client, command: Command, table: str, tmp_path: Path) -> None:
    # The second row group has few values, and so a dictionary.
    rows = """
        SELECT i AS k, (hash(if(i // 2048 = 1, 0, i)) % 4294967296)::UINTEGER AS v, (v::BIGINT - 2147483648)::INT AS w,
            [v, NULL, v // 2] AS l, {'a': w, 'b': '1'::JSON, 'c': i::SMALLINT} AS s, MAP([w], [v]) AS m, hash(i) AS h,
            DATE '2000-01-01' + i::INT AS d, (i / 100)::DECIMAL(7, 2) AS price, if(i = 5, 'nan'::DOUBLE, 1) AS f
        FROM range(5000) t(i)
    """
    duckdb.sql(f"COPY ({rows}) TO '{tmp_path}/a.parquet' (parquet_version v2, row_group_size 2048)")
    adopt(client, command, table, tmp_path / "a.parquet")
    with client.snapshot(table) as snapshot, snapshot.duckdb() as db:
        assert repr(db.sql(f"SELECT v, w, l, s, m, h, d, price, f FROM {table} ORDER BY k").fetchall()) == repr(
            db.sql(f"SELECT * EXCLUDE k FROM ({rows}) ORDER BY k").fetchall()
        )
    with client.snapshot(table, key=5) as snapshot:
        assert snapshot.dataset().count_rows(filter=ds.field("f") != 1) == 1


@pytest.mark.parametrize("kind", [pl.Categorical(), pl.Enum(["a", "b"])], ids=["categorical", "enum"])
def test_a_polars_frame_with_categories_is_stored(client: tamp.Client, kind: pl.DataType, table: str) -> None:
    name = table + "-sorted"
    client.create_table(name, pl.DataFrame(schema={"x": kind}).to_arrow().schema, sort_by=["x"], policy={"fan_in": 2})
    frame = pl.DataFrame({"x": pl.Series(["b", "a"], dtype=kind)}).with_columns(s=pl.struct("x"))
    for _ in range(2):
        client.append(name, frame)
    assert merged(client, name).to_pylist() == [{"x": x, "s": {"x": x}} for x in "aabb"]
    # A table keeps nested categories only if they have an order.
    nested = pl.Struct({"x": kind if isinstance(kind, pl.Enum) else pl.String})
    assert pl.read_parquet(stored(client, name)[0]).schema == {"x": kind, "s": nested}


def test_a_part_that_fails_in_any_way_fails_alone(
    client: tamp.Client, table: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    class Unconvertible:
        def __arrow_c_stream__(self, requested_schema: object = None) -> None:
            raise KeyError("surprise")

    def failing(rows: pa.Table) -> pa.Table:
        if "odd" in rows.column_names:
            raise RuntimeError("surprise")
        return rows

    monkeypatch.setattr(_run, "without_views", failing)
    parts = [pa.table({"k": [1]}), pa.table({"k": [2], "odd": [1]}), Unconvertible()]
    with pytest.raises(tamp.FlushError, match=r"2 of 3.*surprise"):
        client.flush([tamp.Append(table, rows) for rows in parts])
    assert read(client, table) == [{"k": 1}]


def test_an_index_that_equals_its_column_is_taken_whatever_its_type(client: tamp.Client, table: str) -> None:
    client.append(table, pd.DataFrame({"id": pd.Series([1, 2, 3], dtype="int32"), "k": 0}).set_index("id", drop=False))
    assert [row["id"] for row in read(client, table)] == [1, 2, 3]
    with pytest.raises(tamp.BadDataError, match="index"):
        client.append(table, pd.DataFrame({"k": [1], "f": [2.0**60]}, pd.Index([2**60 + 1], name="f")))


def test_a_key_is_not_rounded_to_a_narrower_float(client: tamp.Client, table: str) -> None:
    name, rows = table + "-floats", pa.table({"k": pa.array([0.1, 0.7], pa.float32())})
    client.create_table(name, rows.schema, sort_by=["k"])
    client.append(name, rows)
    with pytest.raises(tamp.BadDataError, match="float32"):
        client.snapshot(name, min_key=0.7)
    for key in rows["k"][1], rows["k"][1].as_py(), rows["k"].to_numpy()[1]:
        with client.snapshot(name, key=key) as snapshot:
            assert snapshot.dataset().to_table() == rows[1:]


def test_nan_is_found_in_a_dictionary_or_an_extension(client: tamp.Client, table: str) -> None:
    floats = pa.array([1.0, float("nan")])
    opaque = pa.ExtensionArray.from_storage(pa.opaque(floats.type, "a", "b"), floats)
    client.append(table, pa.table({"k": [1, 2], "coded": floats.dictionary_encode(), "opaque": opaque}))
    group = pq.read_metadata(pa.BufferReader(stored(client, table)[0])).row_group(0)
    assert [group.column(leaf).is_stats_set for leaf in range(3)] == [True, False, False]


def test_a_footer_whose_total_of_rows_is_wrong_is_read(
    client: tamp.Client, command: Command, table: str, tmp_path: Path
) -> None:
    path = tmp_path / "a.parquet"
    pq.write_table(pa.table({"k": [1, 2]}), path)
    data, metadata = path.read_bytes(), _thrift.of_footer(pq.read_metadata(path))
    path.write_bytes(data[: -_seal.footer_bytes(data)] + _thrift.as_footer(metadata | {3: (_thrift.I64, 0)}))
    adopt(client, command, table, path)
    with client.snapshot(table) as snapshot:
        assert snapshot.dataset().count_rows() == len(snapshot.dataset().to_table()) == 2


def test_a_dataset_refuses_the_filters_that_duckdb_hands_on_in_part(client: tamp.Client, table: str) -> None:
    rows = """
        SELECT i AS k, if(i = 7, NULL, i) AS x, if(i = 3, 'infinity', '2027-01-01')::DATE AS d, DATE '2027-01-01' AS near
        FROM range(5000) t(i)
    """
    for _ in range(3):
        client.append(table, duckdb.sql(rows).to_arrow_table())
    with client.snapshot(table) as snapshot, duckdb.connect(config={"threads": 1}) as db:
        db.register("t", snapshot.dataset())
        for query in "SELECT x FROM t ORDER BY x NULLS FIRST LIMIT 6", "FROM t WHERE d IN ('2027-01-02', 'infinity')":
            with pytest.raises((tamp.Error, duckdb.Error), match=r"snapshot's duckdb\(\)"):
                db.sql(query).fetchall()
        query = "SELECT x FROM t WHERE x IS NOT NULL AND near = '2027-01-01' ORDER BY x LIMIT 4"
        assert db.sql(query).fetchall() == [(0,), (0,), (0,), (1,)]


@pytest.mark.parametrize("appends", [1, 2])
def test_a_flipped_bit_in_a_pages_header_is_an_error(
    client: tamp.Client, table: str, appends: int, tmp_path: Path
) -> None:
    rows = pa.table({"k": range(160_000), "amount": pc.random(160_000, initializer=1)})
    for _ in range(appends):
        client.append(table, rows)
    merged(client, table)
    [sound] = stored(client, table)
    assert len(sound) > _opening.WHOLE_BYTES
    at = pq.read_metadata(pa.BufferReader(sound)).row_group(0).column(0).data_page_offset
    with (
        tamp.Client(filesystem=pa.fs.SubTreeFileSystem(str(tmp_path), pa.fs.LocalFileSystem())) as local,
        local.snapshot(table) as snapshot,
        local.snapshot(table, key=5) as one_key,
    ):
        copy = tmp_path / snapshot.files[0].path
        copy.parent.mkdir(parents=True)
        copy.write_bytes(sound)
        whole = snapshot.dataset()
        assert whole.to_table(columns=["k"]).num_rows == appends * len(rows)
        assert one_key.dataset().to_table().num_rows == appends
        sent = pickle.dumps(whole)
        for byte in range(at, at + 18):
            copy.write_bytes(sound[:byte] + bytes([sound[byte] ^ 2]) + sound[byte + 1 :])
            for dataset in whole, pickle.loads(sent), None:
                with pytest.raises(OSError, match="damaged"):
                    (dataset or one_key.dataset()).to_table(columns=["k"])


def test_a_dataset_that_is_made_from_another_refuses_the_same_filters(client: tamp.Client, table: str) -> None:
    client.append(table, pa.table({"k": [1, 2, 3], "x": [1, None, 3], "f": [1.0, float("nan"), 1.0]}))
    with client.snapshot(table) as snapshot, snapshot.duckdb() as db:
        whole = snapshot.dataset()
        wider, other = whole.schema.append(pa.field("more", pa.int8())), ds.dataset(pa.table({"k": [1, 2, 3]}))
        for source, rows in (whole, 3), (whole.filter(ds.field("k") > 1), 2), (whole.filter(ds.field("f") != 1), 1):
            replaced = source.replace_schema(wider)
            assert replaced.schema == wider
            assert replaced.count_rows(filter=ds.field("f") != 1) == 1
            for made in replaced, source.sort_by("k"), source.join(other, "k"), source.join_asof(other, "k", [], 0):
                assert made.count_rows() == rows
                db.register("made", made)
                with pytest.raises((tamp.Error, duckdb.Error), match=r"snapshot's duckdb\(\)"):
                    db.sql("FROM made WHERE f > 5").fetchall()


def test_categories_that_parquet_cannot_store_are_refused_with_the_cause(client: tamp.Client, table: str) -> None:
    frame = pd.DataFrame({"k": [1, 2], "band": pd.cut([1, 7], [0, 5, 10])})
    with pytest.raises(tamp.BadDataError, match='"band" has categories.*labels'):
        client.append(table, frame)
    client.append(table, frame.assign(band=pd.cut([1, 7], [0, 5, 10], labels=["low", "high"])))
    assert [row["band"] for row in read(client, table)] == ["low", "high"]


@pytest.mark.parametrize("kind", ["unsigned", "decimal"])
@pytest.mark.parametrize("has_views", [False, True])
def test_false_bounds_hide_no_rows(
    client: tamp.Client, command: Command, table: str, kind: str, has_views: bool, tmp_path: Path
) -> None:
    """polars writes such bounds, by joining those of its pages in another order than the type's."""
    values = pa.array([1, 2, 2**63], pa.uint64()) if kind == "unsigned" else pa.array([-5, 0, 20], pa.decimal128(38, 2))
    rows = pa.table({"k": values, "v": pa.array(["a", "b", "c"], pa.string_view() if has_views else pa.string())})
    pq.write_table(rows, path := tmp_path / "a.parquet", write_page_index=True)
    data, footer = path.read_bytes(), _thrift.of_footer(pq.read_metadata(path))
    bounds = footer[4][1][1][0][1][1][1][0][3][1][12][1]
    bounds[6], footer[6] = bounds[5], (_thrift.BINARY, b"Polars")
    path.write_bytes(data[: -_seal.footer_bytes(data)] + _thrift.as_footer(footer))
    client.create_table(table := table + "-sorted", pa.schema({"k": values.type}), sort_by=["k"])
    adopt(client, command, table, path)
    with client.snapshot(table) as whole, client.snapshot(table, key=values[0]) as first:
        assert first.dataset().to_table()["v"].to_pylist() == ["a"]
        for dataset in whole.dataset(), pickle.loads(pickle.dumps(whole.dataset())):
            assert dataset.count_rows(filter=ds.field("k") < values[2]) == 2
    assert command("verify", "--contents", table).startswith("failed")
    client.append(table, rows)
    assert not command("table", "merge", table).startswith("failed")
    merged(client, table)
    assert not command("verify", "--contents", table).startswith("failed")


@pytest.mark.parametrize("at_once", [False, True])
@pytest.mark.parametrize("fault", ["zone", "unit"])
def test_int96_times_that_cannot_be_merged_are_refused(
    command: Command, table: str, fault: str, at_once: bool, tmp_path: Path
) -> None:
    def file(name: str, value: int, unit: str, zone: str | None = None) -> str:
        rows = pa.table({"k": [1], "at": pa.array([value], pa.timestamp(unit, zone))})
        pq.write_table(rows, tmp_path / name, use_deprecated_int96_timestamps=True)
        return str(tmp_path / name)

    first = file("first", 1, "ns")
    odd = file("odd", 0, "us", "Asia/Tokyo") if fault == "zone" else file("odd", 200_000 * 86400 * 10**6, "us")
    if not at_once:
        assert command("put", table, first, file("near", 0, "us")).startswith("Committed")
    outcome = command("put", table, first, odd) if at_once else command("put", table, odd, "--window=1")
    assert outcome.startswith("failed") and 'column "at"' in outcome


def test_a_null_array_of_duckdbs_is_rewritten_and_never_imported(
    client: tamp.Client, command: Command, table: str, tmp_path: Path
) -> None:
    query = "SELECT k::BIGINT AS k, v FROM (VALUES (1, [1, 2]::INT[2]), (2, NULL)) t(k, v)"
    duckdb.sql(f"COPY ({query}) TO '{tmp_path}/a.parquet'")
    with pytest.raises(AssertionError, match="cast it to a list"):
        adopt(client, command, table, tmp_path / "a.parquet")
    assert command("put", table, f"{tmp_path}/a.parquet").startswith("Committed")
    assert read(client, table) == [{"k": 1, "v": [1, 2]}, {"k": 2, "v": None}]
