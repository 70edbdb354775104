"""Imports of folders in Hive's layout, whose partition columns are only in the paths, and of other formats' tables."""

import datetime as dt
import json
import time
from collections.abc import Callable
from decimal import Decimal
from pathlib import Path
from typing import Any

import duckdb
import pandas as pd
import polars as pl
import pyarrow as pa
import pyarrow.dataset as ds
import pyarrow.fs as pafs
import pyarrow.parquet as pq
import pytest

import tamp

Command = Callable[..., str]
DAY = dt.date(2026, 1, 5)
ROWS = pa.table(
    {
        "k": [1, 2, 3, 4, 5],
        "day": [DAY, DAY, dt.date(1969, 12, 31), None, DAY],
        "region": ["us west/2", "us west/2", "a+b=100%é", "eu", None],
        "shop": [7, 7, -(2**40), None, 0],
        "code": ["007", "007", "1", "2", "3"],
    }
)
PARTITIONS = ["day", "region", "shop", "code"]


class Lake:
    """One table, and the folder that it imports."""

    def __init__(self, client: tamp.Client, command: Command, table: str, local: Path) -> None:
        self.client, self.command, self.local = client, command, local
        self.table = "".join(letter if letter.isalnum() else "_" for letter in table)
        self.folder = f"lake/{self.table}"

    def create(self, **options: Any) -> None:
        text = json.dumps({"sort_by": ["k"]} | options)
        assert "ready" in self.command("table", "create", self.table, "--format=parquet", f"--format-options={text}")

    def store(self) -> pafs.FileSystem:
        with self.client.snapshot(self.table) as snapshot:
            return snapshot.filesystem

    def write(self, rows: pa.Table, partitions: list[str], **options: Any) -> None:
        layout = {"partitioning": partitions, "partitioning_flavor": "hive", "preserve_order": True}
        ds.write_dataset(rows, self.local, format="parquet", **layout, **options)

    def put(self, name: str, rows: pa.Table | None = None) -> None:
        (path := self.local / name).parent.mkdir(parents=True, exist_ok=True)
        pq.write_table(ROWS.select(["k"]) if rows is None else rows, path)

    def upload(self) -> None:
        for path in self.local.rglob("*"):
            if path.is_file():
                with self.store().open_output_stream(f"tamp/{self.folder}/{path.relative_to(self.local)}") as stream:
                    stream.write(path.read_bytes())

    def run(self, *flags: str, inside: str = "") -> str:
        return self.command("import", "--prefix", self.folder + inside, "--table", self.table, *flags)

    def take(self) -> None:
        self.upload()
        assert "Imported" in (outcome := self.run()), outcome

    def check(self, wanted: pa.Table) -> None:
        names, rows = wanted.column_names, wanted.sort_by("k").to_pylist()
        with self.client.snapshot(self.table) as snapshot:
            assert snapshot.dataset().to_table().select(names).sort_by("k").to_pylist() == rows
            assert snapshot.polars(names).sort("k").to_dicts() == rows
            assert set(snapshot.pandas().columns) == set(names)
            query = f'SELECT {",".join(names)} FROM "{self.table}" ORDER BY k'
            assert snapshot.duckdb().sql(query).to_arrow_table().to_pylist() == rows
            for file in snapshot.files:
                with snapshot.filesystem.open_input_file(file.path) as stream:
                    assert set(pl.read_parquet(stream.read()).columns) == set(names)
        assert "failed" not in (outcome := self.command("verify", self.table, "--contents")), outcome

    def merge(self) -> None:
        self.command("resume", self.table)
        self.command("table", "merge", self.table)
        for _ in range(600):
            with self.client.snapshot(self.table) as snapshot:
                if len(snapshot.files) == len({(file.partition, file.window) for file in snapshot.files}):
                    return
            time.sleep(0.1)
        pytest.fail(self.command("status", self.table))


@pytest.fixture
def lake(client: tamp.Client, command: Command, table: str, tmp_path: Path) -> Lake:
    return Lake(client, command, table, tmp_path / "lake")


WRITERS: dict[str, Callable[[Lake], Any]] = {
    "pyarrow": lambda lake: lake.write(ROWS, PARTITIONS, max_rows_per_file=1, max_rows_per_group=1),
    "indexed": lambda lake: lake.write(
        ROWS, PARTITIONS, file_options=ds.ParquetFileFormat().make_write_options(write_page_index=True)
    ),
    "pandas": lambda lake: ROWS.to_pandas(types_mapper={pa.int64(): pd.Int64Dtype()}.get).to_parquet(
        lake.local, partition_cols=PARTITIONS
    ),
    "duckdb": lambda lake: duckdb.from_arrow(ROWS).to_parquet(str(lake.local), partition_by=PARTITIONS),
    "polars": lambda lake: pl.DataFrame(ROWS).write_parquet(lake.local, partition_by=PARTITIONS),
}


@pytest.mark.parametrize("writer", WRITERS)
def test_columns_keep_their_types_escapes_and_nulls(lake: Lake, writer: str) -> None:
    lake.create()
    WRITERS[writer](lake)
    lake.take()
    lake.check(ROWS)
    assert "Imported 0 files" in lake.run()
    lake.merge()
    lake.check(ROWS)
    assert "Imported 0 files" in lake.run()


def test_a_declared_type_is_used(lake: Lake) -> None:
    noon = dt.datetime.fromisoformat("2026-01-05T12:00:00.000250")
    rows = pa.table(
        {
            "k": [1, 2, 3],
            "small": pa.array([-128, 127, None], pa.int8()),
            "u": pa.array([2**32 - 1, 0, None], pa.uint32()),
            "truth": [True, False, None],
            "f": pa.array([-0.5, 0.1, None], pa.float32()),
            "price": pa.array([Decimal("-1.50"), Decimal("128.00"), None], pa.decimal128(20, 2)),
            "naive": [noon, noon.replace(microsecond=0), None],
            "zoned": [noon.replace(tzinfo=dt.UTC), None, None],
            "d": pa.array(["1", "2", None], pa.large_string()),
        }
    )
    lake.client.create_table(lake.table, rows.schema, sort_by=["k"])
    lake.write(rows, rows.column_names[1:])
    lake.take()
    lake.check(rows)
    for value in "128", "x":
        lake.put(f"small={value}/0.parquet")
        lake.upload()
        assert f'column "small" the value "{value}", which is no int8' in lake.run(inside=f"/small={value}")


def test_a_table_can_be_sorted_by_and_tied_to_them(lake: Lake) -> None:
    count = 70_000
    rows = pa.table({"k": range(count), "day": [DAY] * count, "shop": ["a"] * (count - 1) + ["b"]})
    lake.create(sort_by=["shop", "k"], partition_by="shop", window_by="day", window_seconds=86400)
    lake.write(rows, ["day", "shop"], max_rows_per_file=60_000, max_rows_per_group=40_000)
    lake.take()
    with lake.client.snapshot(lake.table) as snapshot:
        assert {file.partition for file in snapshot.files} == {"a", "b"}
    lake.merge()
    lake.check(rows)
    lake.client.delete_rows(lake.table, tamp.column("shop") == "a").wait()
    lake.check(rows.slice(count - 1))


@pytest.mark.parametrize(
    "older", [{"version": "2.4.8"}, {"version": "3.2.0", "legacyDateTime": ""}], ids=["2", "legacy"]
)
def test_a_paths_date_does_not_take_sparks_older_calendar(lake: Lake, older: dict[str, str]) -> None:
    lake.create()
    for k, day, notes in (1, DAY, older), (2, dt.date(2026, 1, 6), {"version": "3.5.1"}):
        metadata = {f"org.apache.spark.{key}": value for key, value in notes.items()}
        lake.put(f"day={day}/a.parquet", pa.table({"k": [k]}, metadata=metadata))
    lake.take()
    with lake.client.snapshot(lake.table, where=f"day = '{DAY}'") as snapshot:
        assert snapshot.dataset().to_table().to_pylist() == [{"k": 1, "day": DAY}]


def test_a_paths_date_keeps_the_calendar_that_another_files_own_days_need(lake: Lake) -> None:
    lake.create()
    metadata = {"org.apache.spark.version": "2.4.8"}
    lake.put("day=2026-01-05/a.parquet", pa.table({"k": [1]}, metadata=metadata))
    lake.put("day=2026-01-06/a.parquet", pa.table({"k": [2], "born": [DAY]}, metadata=metadata))
    lake.take()


@pytest.mark.parametrize("born", [dt.date(1582, 10, 15), dt.datetime(1900, 1, 1, tzinfo=dt.UTC), [DAY, None]], ids=str)
def test_a_later_file_is_taken_if_both_calendars_agree_on_its_days(lake: Lake, born: Any) -> None:
    lake.create()
    metadata = {"org.apache.spark.version": "2.4.8"}
    lake.put("day=2026-01-05/a.parquet", pa.table({"k": [1]}, metadata=metadata))
    lake.take()
    lake.put("day=2026-01-06/a.parquet", pa.table({"k": [2, 3], "born": [born, None]}, metadata=metadata))
    lake.take()
    assert "had been imported before" in (outcome := lake.run()), outcome
    with lake.client.snapshot(lake.table) as snapshot:
        assert snapshot.dataset().to_table().sort_by("k")["born"].to_pylist() == [None, born, None]


@pytest.mark.parametrize(
    "born", [dt.date(1582, 10, 14), dt.datetime(1899, 12, 31, tzinfo=dt.UTC), [DAY, dt.date(1, 1, 1)]], ids=str
)
def test_a_later_file_whose_days_need_another_calendar_is_refused_with_the_cure(lake: Lake, born: Any) -> None:
    lake.create()
    metadata = {"org.apache.spark.version": "2.4.8"}
    lake.put("day=2026-01-05/a.parquet", pa.table({"k": [1]}, metadata=metadata))
    lake.take()
    lake.put("day=2026-01-06/a.parquet", pa.table({"k": [2], "born": [born]}, metadata=metadata))
    lake.upload()
    assert "import the whole folder into a new table" in (outcome := lake.run()), outcome


def test_a_prefix_inside_a_partition_has_its_column_too(lake: Lake) -> None:
    lake.create()
    lake.put("shop=7/0.parquet")
    lake.upload()
    assert "Would first copy 1 file" in lake.run("--dry-run", inside="/shop=7")
    assert "Copied 1 file" in lake.run(inside="/shop=7")
    lake.check(ROWS.select(["k"]).append_column("shop", pa.array([7] * 5)))
    assert "would double them" in lake.run("--no-path-columns", inside="/shop=7")
    assert "Dropped 1 table" in lake.run("--undo", inside="/shop=7")


def test_a_manifest_does_not_leave_them_out_unasked(lake: Lake, tmp_path: Path) -> None:
    lake.create()
    lake.put("shop=7/0.parquet")
    lake.upload()
    assert '["shop"]' in lake.run("--print")
    (manifest := tmp_path / "manifest").write_text(lake.run("--print", "--no-path-columns"))
    for flags in [], ["--no-check-store"]:
        assert '["shop"]' in lake.command("import", str(manifest), *flags)
    assert "Imported 1 file" in lake.command("import", str(manifest), "--no-path-columns")
    assert "would double them" in lake.run()


@pytest.mark.parametrize(
    ("name", "cause"),
    [("a=1/a=2/0.parquet", "two values"), ("a=%ff/0.parquet", "not UTF-8"), ("K=1/0.parquet", "case")],
)
def test_a_path_that_gives_no_sound_column_is_refused(lake: Lake, name: str, cause: str) -> None:
    lake.create()
    lake.put(name)
    lake.upload()
    assert cause in (outcome := lake.run()) and "nothing was changed" in outcome, outcome


@pytest.mark.parametrize(
    ("record", "owner"),
    [
        ("metadata/00001-9c12d441.metadata.json", "Iceberg"),
        ("metadata/v3.gz.metadata.json", "Iceberg"),
        ("_delta_log/00000000000000000000.json", "Delta"),
        ("data/a/b/00000-3-01970b6f-9a1c-7d4e-8f00-0123456789ab-0-00001.parquet", "Iceberg"),
        ("data/a/b/20260105_101500_00042_x7k2p-01970b6f-9a1c-7d4e-8f00-0123456789ab.parquet", "Iceberg"),
        (".hoodie/hoodie.properties", "Hudi"),
        ("snapshot/snapshot-1", "Paimon"),
        ("_spark_metadata/0", "Spark stream"),
        ("data/a/b/delta_0000001_0000001_0000/0.parquet", "Hive"),
        ("data/a/b/ducklake-01970b6f-9a1c-7d4e-8f00-0123456789ab.parquet", "DuckLake"),
    ],
)
def test_another_formats_table_is_refused_at_any_depth(lake: Lake, record: str, owner: str) -> None:
    lake.create()
    lake.put("db/t/data/a/b/0.parquet")
    lake.put(f"db/t/{record}")
    lake.put("db/t2/data/0.parquet")
    lake.put("db/t2/metadata/notes.json")
    lake.upload()
    for inside in "", "/db/t", "/db/t/data", "/db/t/data/a/b/":
        assert owner in (outcome := lake.run(inside=inside)) and "nothing was changed" in outcome, outcome
    assert "Imported 1 file" in lake.run(inside="/db/t2/data")


def test_a_put_does_not_leave_a_paths_column_out_unasked(lake: Lake) -> None:
    lake.create()
    lake.put("shop=7/0.parquet")
    assert '["shop"]' in lake.command("put", lake.table, path := str(lake.local / "shop=7/0.parquet"))
    assert "Committed" in lake.command("put", lake.table, path, "--no-path-columns")
