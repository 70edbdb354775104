"""Readers give the values that were stored, and a writer stores the values that it was given."""

import contextlib
import datetime as dt
import json
import uuid
from collections.abc import Callable
from pathlib import Path
from typing import Any

import duckdb
import google_crc32c
import pandas as pd
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.fs
import pyarrow.parquet as pq
import pytest
from test_types import SAMPLES, TYPED, merged

import tamp
from tamp._rows import as_table

pytestmark = pytest.mark.usefixtures("relayed")

Command = Callable[..., str]
NAN = float("nan")


def create(client: tamp.Client, table: str) -> None:
    client.create_table(table, pa.schema({"k": pa.int64()}), sort_by=["k"], policy={"fan_in": 2})


def read(client: tamp.Client, table: str) -> list[dict[str, Any]]:
    with client.snapshot(table) as snapshot:
        return list(snapshot.dataset().to_table().to_pylist())


def adopt(client: tamp.Client, command: Command, table: str, file: pa.Table | Path, **options: Any) -> None:
    """Adds a file as it was written. A put would rewrite it."""
    folder = f"lake/{uuid.uuid4()}"
    with client.snapshot(table) as snapshot, snapshot.filesystem.open_output_stream(f"tamp/{folder}/0.parquet") as sink:
        if isinstance(file, Path):
            sink.write(file.read_bytes())
        else:
            pq.write_table(file, sink, **options)
    assert "Imported 1 file" in (outcome := command("import", "--prefix", folder, "--table", table)), outcome
    assert not command("resume", table).startswith("failed")


def test_a_filter_on_the_view_finds_what_it_finds_in_a_copy(client: tamp.Client, table: str) -> None:
    rows = SAMPLES["table"](60, TYPED)
    ticks = [1_700_000_000_000 + i * 1_000_000_007 for i in range(60)]
    for unit in ("ms", "us", "ns"):
        rows = rows.append_column(f"at_{unit}", pa.array(ticks, pa.timestamp(unit)))
        rows = rows.append_column(f"utc_{unit}", pa.array(ticks, pa.timestamp(unit, "UTC")))
    client.create_table(table, rows.select(["id"]).schema, sort_by=["id"])
    client.append(table, rows)
    with client.snapshot(table) as snapshot, snapshot.duckdb() as db:
        db.sql(f"CREATE TABLE copy AS FROM {table}; CREATE TABLE few AS FROM copy LIMIT 5")
        for name, kind, *_ in db.sql(f"DESCRIBE {table}").fetchall():
            column = f'"{name}"'
            queries = [f"WHERE {column} IS NULL", f"JOIN few USING ({column})"]
            if kind[-1] != "]" and not kind.startswith(("STRUCT", "MAP")):
                texts = db.sql(f"SELECT {column}::VARCHAR FROM copy WHERE {column} NOTNULL LIMIT 2").fetchall()
                values = [f"'{text}'::{kind}" for (text,) in texts if "'" not in text and "\0" not in text]
                if kind.startswith("TIMESTAMP") and kind != "TIMESTAMP_NS":
                    values.append(f"({values[0]} + INTERVAL 1 MICROSECOND)")
                queries += [f"WHERE {column} {test} {value}" for test in ("=", "<", ">=", "<>") for value in values]
                queries += [f"WHERE {column} IN ({', '.join(values)})"] if values else []
            for query in queries:
                got, want = (db.sql(f"SELECT count(*) FROM {source} {query}").fetchall() for source in (table, "copy"))
                assert got == want, query
        for name in ("at_us", "utc_us"):
            plan = db.sql(f"EXPLAIN SELECT id FROM {table} WHERE {name} > '2020-01-01'").fetchall()[0][1]
            assert "Filters" in plan, f"a range of {name} skips no row groups"


@pytest.mark.parametrize("writer", ["python", "import"])
def test_filters_find_nan(client: tamp.Client, command: Command, table: str, writer: str) -> None:
    create(client, table)
    rows = pa.table({"k": [1, 2], "v": [3.0, NAN], "s": [{"f": 3.0}, {"f": NAN}]})
    if writer == "python":
        client.append(table, rows)
    else:
        adopt(client, command, table, rows)
    v = pc.field("v")
    with client.snapshot(table) as snapshot:
        dataset = snapshot.dataset()
        for test in (v.is_nan(), v != 3, ~(v < 5), pc.field("s", "f") != 3, (v != 3) & (pc.field("k") > 0)):
            assert dataset.to_table(["k"], test).to_pylist() == [{"k": 2}]
            assert dataset.to_table({"twice": pc.field("k") * 2}, test).to_pylist() == [{"twice": 4}]
            assert (
                dataset.count_rows(test) == dataset.filter(test).count_rows() == dataset.head(5, filter=test).num_rows
            )
        assert dataset.filter(pc.field("k") == 1).count_rows(v != 3) == 0
        if writer == "python":
            assert pq.read_table(snapshot.files[0].path, filesystem=snapshot.filesystem, filters=v.is_nan()).num_rows


def test_a_far_int96_date_does_not_wrap(client: tamp.Client, command: Command, table: str, tmp_path: Path) -> None:
    create(client, table)
    rows = pa.table({"k": [1, 2], "until": pa.array(["9999-12-31", "1600-01-02"]).cast(pa.timestamp("us"))})
    pq.write_table(rows, tmp_path / "spark.parquet", use_deprecated_int96_timestamps=True, store_schema=False)
    adopt(client, command, table, tmp_path / "spark.parquet")
    assert read(client, table) == rows.to_pylist()
    assert "Committed" in command("put", table, str(tmp_path / "spark.parquet"))
    client.append(table, rows)
    assert sorted(read(client, table), key=repr) == sorted(3 * rows.to_pylist(), key=repr)
    with client.snapshot(table) as snapshot, snapshot.duckdb() as db:
        assert db.sql(f"SELECT k FROM {table} WHERE until = '9999-12-31'").fetchall() == 3 * [(1,)]


def test_a_name_that_differs_only_in_case_is_refused(client: tamp.Client, table: str) -> None:
    create(client, table)
    client.append(table, pa.table({"k": [1], "host": ["a"]}))
    with pytest.raises(tamp.BadDataError, match='"Host" differs only in case from "host"'):
        client.append(table, pa.table({"k": [2], "Host": ["b"]}))


def test_a_table_that_has_both_names_gives_each_its_values(client: tamp.Client, table: str) -> None:
    options = {"sort_by": ["k"], "columns": {"k": "INT64", "status": "INT64", "Status": "INT64"}}
    spec = {"name": table, "format": "parquet", "merge_rule": 1, "format_options": json.dumps(options)}
    client._nodes.call("POST", "/v1/tables", spec)
    client.append(table, pa.table({"k": [1], "status": [200]}))
    client.append(table, pa.table({"k": [2], "Status": [500]}))
    with client.snapshot(table) as snapshot, snapshot.duckdb() as db:
        assert db.sql(f"SELECT status, Status_1 FROM {table} ORDER BY k").fetchall() == [(200, None), (None, 500)]
        assert db.sql(f"SELECT k FROM {table} WHERE Status_1 = 500").fetchall() == [(2,)]


def test_nulls_do_not_fix_a_columns_type(client: tamp.Client, command: Command, table: str, tmp_path: Path) -> None:
    create(client, table)
    assert "failed" not in command("credential", "create", "nulls", "--role", "writer", "--out", str(tmp_path / "key"))
    with tamp.Client(credential=tmp_path / "key") as writer:
        writer.append(table, pa.table({"k": [1], "error": [None]}))
        assert read(client, table) == [{"k": 1, "error": None}]
        writer.append(table, pa.table({"k": [1], "tags": [[]]}))
        writer.append(table, pa.table({"k": [2], "error": ["timeout"], "tags": [["a"]]}))
        writer.append(table, pa.table({"k": [None], "error": [None], "tags": [[]]}))
    assert [tuple(row.values()) for row in read(client, table)] == [
        (1, None, None),
        (1, None, []),
        (2, "timeout", ["a"]),
        (None, None, []),
    ]


@pytest.mark.parametrize("ids", [[1, 2, 5], range(6, 9)], ids=["uneven", "even"])
def test_a_named_index_is_stored(client: tamp.Client, table: str, ids: Any) -> None:
    create(client, table)
    frame = pd.DataFrame({"k": [1, 2, 3]}, index=pd.Index(ids, name="id"))
    client.append(table, frame)
    assert [row["id"] for row in read(client, table)] == list(ids)
    if isinstance(ids, range):
        with pytest.raises(tamp.BadDataError, match="preserve_index"):
            client.append(table, pa.Table.from_pandas(frame))


def test_an_append_hides_no_column_of_undeclared_files(
    client: tamp.Client, command: Command, table: str, tmp_path: Path
) -> None:
    command("table", "create", table, "--format=parquet", '--format-options={"sort_by":["k"]}', "--fan-in=2")
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(client._schemas, "declare", lambda spec, _, rows: client._schemas.judge(spec, rows))
        client.append(table, pa.table({"k": [1], "old": ["x"]}))
    assert "failed" not in command("credential", "create", "old", "--role", "reader", "--out", str(tmp_path / "key"))
    with tamp.Client(credential=tmp_path / "key") as reader:
        assert read(reader, table) == [{"k": 1, "old": "x"}]
    with pytest.raises(tamp.BadDataError, match='"old" is int64'):
        client.append(table, pa.table({"k": [2], "old": [1]}))
    client.append(table, pa.table({"k": [2]}))
    assert merged(client, table).to_pylist() == [{"k": 1, "old": "x"}, {"k": 2, "old": None}]


class Framing(pa.fs.FSSpecHandler):  # type: ignore[misc]
    """A store that keeps an upload's framing as part of the object, or else keeps nothing."""

    def __init__(self, extra: int | None) -> None:
        self.extra, self.sink = extra, pa.BufferOutputStream()

    def get_type_name(self) -> str:
        return "framing"

    def open_output_stream(self, path: str, metadata: object) -> pa.NativeFile:
        return self.sink

    def get_file_info(self, paths: list[str]) -> list[pa.fs.FileInfo]:
        if self.extra is None:
            return [pa.fs.FileInfo(paths[0], pa.fs.FileType.NotFound)]
        return [pa.fs.FileInfo(paths[0], pa.fs.FileType.File, size=len(self.sink.getvalue()) + self.extra)]


@pytest.mark.parametrize(("extra", "cause"), [(50, r"has \d+ bytes"), (None, "is not there")], ids=["framed", "lost"])
def test_an_upload_is_checked_before_its_commit(client: tamp.Client, table: str, extra: int | None, cause: str) -> None:
    create(client, table)
    with tamp.Client(filesystem=pa.fs.PyFileSystem(Framing(extra))) as misled, pytest.raises(tamp.Error, match=cause):
        misled.append(table, pa.table({"k": [1]}))
    assert read(client, table) == []


def test_a_file_declares_its_checksum(client: tamp.Client, command: Command, table: str) -> None:
    create(client, table)
    client.append(table, pa.table({"k": range(500_000)}))
    with client.snapshot(table) as snapshot, snapshot.filesystem.open_input_file(snapshot.files[0].path) as stored:
        want = google_crc32c.value(stored.read())
    assert json.loads(command("files", table, "--json"))["files"][0]["checksum"] == want


def test_a_flush_reads_each_stream_before_it_asks_for_the_next(client: tamp.Client, table: str) -> None:
    create(client, table)
    with duckdb.connect() as db:
        client.flush(tamp.Append(table, db.sql(f"SELECT {k}::BIGINT AS k").arrow(), window=k) for k in range(3))
    assert read(client, table) == [{"k": k} for k in range(3)]


def test_a_null_among_the_categories_of_partitions_is_refused(client: tamp.Client, table: str) -> None:
    create(client, table)
    with pytest.raises(tamp.BadDataError, match="not null"):
        client.append(table, pa.table({"k": [1, 2]}), partition=pa.DictionaryArray.from_arrays([0, 1], ["a", None]))


@pytest.mark.parametrize(
    ("values", "is_cut"),
    [
        ([None, pd.Timestamp(1001)], True),
        ([None, pd.Timedelta(1001)], True),
        ([dt.date(2027, 1, 1), dt.datetime.fromisoformat("2027-01-01T12:00")], True),
        ([pd.NaT, pd.Timestamp(1000)], False),
        ([dt.date(2027, 1, 1), pd.NaT], False),
    ],
)
def test_times_that_arrow_would_cut_are_refused(values: list[Any], is_cut: bool) -> None:
    frame = pd.DataFrame({"k": [1, 2], "at": pd.Series(values, dtype=object)})
    with pytest.raises(tamp.BadDataError, match="'at'.*cut") if is_cut else contextlib.nullcontext():
        as_table(frame)
