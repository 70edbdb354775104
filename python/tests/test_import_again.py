"""A folder is imported again, after its writers have gone on."""

import datetime as dt
from pathlib import Path
from typing import Any

import botocore.session
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from test_import_hive import Command, Lake

import tamp


@pytest.fixture
def lake(client: tamp.Client, command: Command, table: str, tmp_path: Path) -> Lake:
    return Lake(client, command, table, tmp_path / "lake")


def keys(*values: int, **columns: Any) -> pa.Table:
    return pa.table({"k": values, **columns})


def column(lake: Lake, name: str = "k") -> list[Any]:
    with lake.client.snapshot(lake.table) as snapshot:
        return list(snapshot.dataset().to_table().sort_by("k")[name].to_pylist())


def delete(lake: Lake, name: str) -> None:
    (lake.local / name).unlink()
    settings = lake.store().__reduce__()[1][0]
    endpoint = f"{settings['scheme']}://{settings['endpoint_override']}"
    s3 = botocore.session.Session().create_client("s3", "us-east-1", endpoint_url=endpoint)
    s3.delete_object(Bucket="tamp", Key=f"{lake.folder}/{name}")


@pytest.mark.parametrize(("first", "later"), [("75001", "01234"), ("5", "+5"), ("5", "-0"), ("2026-01-05", "20458")])
def test_a_guessed_type_changes_no_later_value(lake: Lake, first: str, later: str) -> None:
    lake.create()
    lake.put(f"zip={first}/0.parquet", keys(1))
    lake.take()
    lake.put("zip=__HIVE_DEFAULT_PARTITION__/0.parquet", keys(2))
    lake.take()
    lake.put(f"zip={later}/0.parquet", keys(3))
    lake.upload()
    assert f'gives column "zip" the value "{later}"' in (outcome := lake.run()), outcome
    assert column(lake) == [1, 2]


def test_a_declared_integer_takes_any_spelling_later_too(lake: Lake) -> None:
    lake.client.create_table(lake.table, pa.schema({"k": pa.int64(), "month": pa.int64()}), sort_by=["k"])
    for k, month in enumerate(["12", "01"]):
        lake.put(f"month={month}/0.parquet", keys(k))
        lake.take()
    assert column(lake, "month") == [12, 1]


def test_a_paths_number_is_not_rounded(lake: Lake) -> None:
    lake.client.create_table(lake.table, pa.schema({"k": pa.int64(), "f": pa.float32()}), sort_by=["k"])
    lake.put("f=0.1/0.parquet")
    lake.take()
    lake.put("f=16777217/0.parquet")
    lake.upload()
    assert "it would be rounded" in lake.run()


@pytest.mark.parametrize("folder", ["day=1", "plain"])
def test_a_new_file_is_added_whatever_its_name(lake: Lake, folder: str) -> None:
    lake.create()
    for k, name in enumerate("mza"):
        lake.put(f"{folder}/{name}.parquet", keys(k))
        lake.take()
    assert column(lake) == [0, 1, 2]


def test_a_column_that_has_become_nullable_stops_no_later_import(lake: Lake) -> None:
    schema = pa.schema([("k", pa.int64()), pa.field("city", pa.string(), nullable=False)])
    lake.client.create_table(lake.table, schema, sort_by=["k"])
    lake.put("city=Aveiro/0.parquet", keys(0))
    lake.put("city=Aveiro/unsorted.parquet", keys(2, 1))
    lake.put("city=__HIVE_DEFAULT_PARTITION__/0.parquet", keys(3))
    lake.take()
    lake.merge()
    lake.put("city=Zwolle/0.parquet", keys(4))
    lake.take()
    assert column(lake, "city") == ["Aveiro"] * 3 + [None, "Zwolle"]
    lake.put("city=Aveiro/0.parquet", keys(5))
    lake.upload()
    assert "it was overwritten" in lake.run()


@pytest.mark.parametrize("root", ["old", "warehouse"])
@pytest.mark.parametrize("days", [(1, 2), (2, 1)])
def test_names_order_the_originals_and_not_their_copies(lake: Lake, root: str, days: tuple[int, int]) -> None:
    lake.folder = f"{root}/{lake.table}"
    lake.client.create_table(lake.table, keys(1, v=[1]).schema, sort_by=["k"], newest_wins=True)
    for day in days:
        lake.put(f"day={day}/0.parquet", keys(1, v=[day]))
        lake.upload()
        outcome = lake.run("--newest-by-name", inside=f"/day={day}")
    assert ("would count as newer" in outcome, column(lake, "v")) == (days == (2, 1), [2])


def test_an_earlier_name_is_taken_if_it_hides_no_later_one(lake: Lake) -> None:
    lake.client.create_table(lake.table, keys(1, v=["a"]).schema, sort_by=["k"], newest_wins=True)
    outcomes = []
    for files in {"c": 1}, {"b": 2, "d": 1}, {"a": 2}:
        for name, k in files.items():
            lake.put(f"day=1/{name}.parquet", keys(k, v=[name]))
        lake.upload()
        outcomes.append("Imported" in lake.run("--newest-by-name"))
    assert (outcomes, column(lake, "v")) == ([True, True, False], ["d", "b"])


@pytest.mark.parametrize("folder", ["day=1", "unsorted"])
@pytest.mark.parametrize("merged", [False, True])
def test_an_overwritten_partition_is_not_doubled(lake: Lake, folder: str, merged: bool) -> None:
    lake.create()
    lake.put(f"{folder}/a.parquet", keys(2, 1))
    lake.put(f"{folder}/b.parquet", keys(9, 8))
    lake.take()
    if merged:
        lake.merge()
    delete(lake, f"{folder}/a.parquet")
    lake.put(f"{folder}/c.parquet", keys(1, 2, 3))
    lake.upload()
    assert f'{folder}/a.parquet" has left the folder' in (outcome := lake.run()), outcome
    assert column(lake) == [1, 2, 8, 9]
    assert "Imported 1 file" in lake.run("--originals-deleted")


@pytest.mark.parametrize(
    ("old", "new"),
    [
        ("day=5/r1", "day=5/r2"),
        ("day=5/small", "day=5"),
        ("day=5", "day=5/hour=1"),
        ("day=5/hour=1", "day=5"),
        ("a/day=5", "b/day=5"),
        ("day=5/batch=1", "day=5/batch=2"),
        ("batch=1/day=5", "batch=2/day=5"),
    ],
)
def test_a_partition_that_was_overwritten_in_another_folder_is_not_doubled(lake: Lake, old: str, new: str) -> None:
    lake.create()
    lake.put(f"{old}/a.parquet", keys(1, 2))
    lake.take()
    delete(lake, f"{old}/a.parquet")
    lake.put(f"{new}/b.parquet", keys(1, 2, 3))
    lake.upload()
    assert f'{old}/a.parquet" has left the folder' in (outcome := lake.run()), outcome
    assert column(lake) == [1, 2]


def test_a_merged_file_that_was_imported_in_place_and_then_overwritten_is_not_doubled(lake: Lake) -> None:
    lake.create()
    lake.put("eu/a.parquet", keys(5, 7, v=["a", "b"]))
    lake.put("eu/b.parquet", keys(6, 8, v=["c", "d"]))
    lake.take()
    lake.merge()
    delete(lake, "eu/a.parquet")
    lake.put("eu/c.parquet", keys(1, 2, 3, 7, v=["x", "y", "z", "b"]))
    lake.upload()
    assert 'eu/c.parquet" has a row that the table has already' in (outcome := lake.run()), outcome
    assert column(lake) == [5, 6, 7, 8]
    lake.put("eu/c.parquet", keys(7, v=["other"]))
    lake.take()
    assert column(lake) == [5, 6, 7, 7, 8]


def test_a_new_file_may_repeat_the_rows_of_one_that_is_still_there(lake: Lake) -> None:
    lake.create()
    lake.put("a.parquet", keys(1, 3))
    lake.put("b.parquet", keys(2))
    lake.take()
    lake.merge()
    lake.put("c.parquet", keys(1, 3))
    lake.take()
    assert column(lake) == [1, 1, 2, 3, 3]


def test_originals_that_were_deleted_change_nothing(lake: Lake) -> None:
    lake.create()
    lake.put("day=1/a.parquet", keys(1, 2))
    lake.take()
    delete(lake, "day=1/a.parquet")
    lake.put("day=1/b.parquet", keys(3))
    lake.put("day=2/a.parquet", keys(1))
    lake.take()
    assert column(lake) == [1, 1, 2, 3]


@pytest.mark.parametrize(
    ("kind", "values"), [("boolean", [True, False]), ("string", ["10", "20"]), ("str", ["1", "2"])]
)
def test_pandas_reads_its_own_partitions_alike_from_copies_and_merges(lake: Lake, kind: str, values: list[Any]) -> None:
    def read() -> list[Any]:
        with lake.client.snapshot(lake.table) as snapshot:
            frames = [
                pd.read_parquet(file.path, filesystem=snapshot.filesystem, partitioning=None) for file in snapshot.files
            ]
        return list(pd.concat(frames).sort_values("k")["part"])

    lake.create()
    for first in 0, 2:
        rows = pd.DataFrame({"k": [first, first + 1], "part": pd.array(values, kind)})
        rows.to_parquet(lake.local, partition_cols=["part"])
    lake.take()
    assert read() == values * 2
    lake.merge()
    assert read() == values * 2


@pytest.mark.parametrize("role", ["window", "version"])
def test_a_text_of_pandas_is_a_date_where_the_table_needs_one(lake: Lake, role: str) -> None:
    if role == "window":
        lake.create(window_by="day", window_seconds=86400)
    else:
        options = '--format-options={"sort_by":["k"],"newest_wins":true,"version":"day"}'
        assert "ready" in lake.command("table", "create", lake.table, "--format=parquet", "--newest-wins", options)
    pd.DataFrame({"k": [1], "day": ["2027-01-05"]}).to_parquet(lake.local, partition_cols=["day"])
    lake.take()
    assert column(lake, "day") == [dt.date(2027, 1, 5)]


def test_a_copy_has_no_schema_that_lacks_its_new_column(lake: Lake) -> None:
    lake.create()
    lake.put("day=1/0.parquet", keys(1).replace_schema_metadata({"parquet.avro.schema": "{}", "origin": "sink"}))
    lake.take()
    with lake.client.snapshot(lake.table) as snapshot:
        footer = pq.read_metadata(snapshot.files[0].path, filesystem=snapshot.filesystem)
    assert footer.metadata.keys() == {b"origin", b"ARROW:schema"}


def with_field_id(*values: int) -> pa.Table:
    return pa.table([values], pa.schema([pa.field("k", pa.int64(), metadata={"PARQUET:field_id": "1"})]))


UUID = "0199c3a1-7b2e-7c41-9d55-3f0a8e6b12cd"


@pytest.mark.parametrize(
    ("name", "has_ids", "refused"),
    [
        (UUID, True, True),
        (f"{UUID}-00000", True, True),
        (f"data-{UUID}", True, True),
        (UUID, False, False),
        (f"part-00000-{UUID}-c000.snappy", True, False),
    ],
)
def test_an_iceberg_file_is_known_by_its_field_ids_and_uuid(
    lake: Lake, name: str, has_ids: bool, refused: bool
) -> None:
    lake.create()
    lake.put(f"{name}.parquet", with_field_id(1) if has_ids else keys(1))
    lake.upload()
    assert ("files of an Iceberg table" if refused else "Imported 1 file") in lake.run()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="nothing in or near such a file says whose it is")
def test_known_bug_an_import_takes_an_iceberg_file_with_a_plain_name(lake: Lake) -> None:
    lake.create()
    lake.put("events-00001.parquet", with_field_id(1))
    lake.upload()
    if "Imported 1 file" not in (outcome := lake.run()):
        pytest.fail(outcome)
    assert column(lake) == []


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it looks just like the next hour's folder")
def test_known_bug_a_rewrite_with_other_values_in_another_partition_is_added(lake: Lake) -> None:
    lake.create()
    lake.put("day=5/batch=1/a.parquet", keys(1, 2, price=[10, 20]))
    lake.take()
    delete(lake, "day=5/batch=1/a.parquet")
    lake.put("day=5/batch=2/a.parquet", keys(1, 2, price=[11, 21]))
    lake.upload()
    lake.run()
    assert column(lake) == [1, 2]
