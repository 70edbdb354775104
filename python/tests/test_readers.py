"""pandas(), polars() and union() give the values that were stored, where the libraries' own ways do not."""

import decimal
import io
import pickle
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import duckdb
import pandas as pd
import polars as pl
import pyarrow as pa
import pyarrow.dataset as ds
import pyarrow.parquet as pq
import pytest
from test_readable import stored
from test_types import merged
from test_values import create

import tamp

pytestmark = pytest.mark.usefixtures("relayed")

BIG, NAN = 2**60 + 1, float("nan")


def plain_files(folder: Path, *tables: pa.Table) -> ds.Dataset:
    """No code of Tamp's writes, merges or reads these."""
    for number, rows in enumerate(tables):
        pq.write_table(rows, folder / f"{number}.parquet")
    return ds.dataset(folder)


def test_pandas_keeps_integers_that_it_rounds_in_unmerged_files(
    client: tamp.Client, table: str, tmp_path: Path
) -> None:
    rows = pa.table({"k": [1, 2], "n": [BIG, None], "s": [{"id": BIG}, {"id": None}], "l": [[BIG], [None]]})
    plain_files(tmp_path, rows[:1], rows[1:])
    own = pd.read_parquet(tmp_path)
    assert BIG not in (int(own["n"][0]), int(own["l"][0][0]))
    assert int(pq.read_table(tmp_path).combine_chunks().to_pandas()["s"][0]["id"]) != BIG
    create(client, table)
    client.append(table, rows)
    with client.snapshot(table) as snapshot:
        frame = snapshot.pandas()
        assert (frame["n"][0], frame["s"][0], frame["l"][0]) == (BIG, {"id": BIG}, [BIG])
        assert pa.table(frame).to_pylist() == snapshot.polars().to_dicts() == rows.to_pylist()
        assert list(snapshot.pandas(["s", "k"])) == snapshot.polars(["s", "k"]).columns == ["s", "k"]


ID, MAP = pa.struct({"id": pa.int64()}), pa.map_(pa.string(), pa.uint64())
# A large integer, and a neighbour.
NESTED = {
    "null_field": (pa.array([{"id": BIG}]), pa.array([{"id": None}], ID)),
    "null_struct": (pa.array([{"id": BIG}]), pa.nulls(1, ID)),
    "absent_field": (pa.array([{"id": BIG}]), pa.array([{"other": "a"}])),
    "required_field": (pa.array([{"id": BIG}, None], pa.struct([ID[0].with_nullable(False)])), pa.array([{"id": 1}])),
    "null_element": (pa.array([[BIG]]), pa.array([[1, None]])),
    "null_list": (pa.array([[BIG]]), pa.array([None, [], [1]])),
    "null_struct_in_a_list": (pa.array([[{"id": BIG}]]), pa.array([[None]], pa.list_(ID))),
    "list_in_a_null_struct": (pa.array([{"l": [BIG]}]), pa.array([None, {"l": [1]}])),
    "null_in_a_map": (pa.array([[("a", 2**64 - 1)]], MAP), pa.array([[("a", None)]], MAP)),
    "rounded_already": (pa.array([{"id": BIG}, None]), pa.nulls(1, ID)),
}


@pytest.mark.parametrize("case", NESTED)
def test_files_merge_only_if_pandas_then_reads_the_same_nested_integers(
    client: tamp.Client, command: Callable[..., str], case: str
) -> None:
    def first_value(file: bytes) -> str:
        return repr(pd.read_parquet(io.BytesIO(file))["v"][0])

    create(client, case)
    command("pause", case)
    parts = [pa.table({"k": [k] * len(values), "v": values}) for k, values in enumerate(NESTED[case])]
    for rows in parts:
        client.append(case, rows)
    before, joined = first_value(stored(client, case)[0]), io.BytesIO()
    with client.snapshot(case) as snapshot:
        pq.write_table(snapshot.dataset().to_table(), joined)
    command("resume", case)
    if first_value(joined.getvalue()) == before:
        merged(client, case)
    else:
        deadline = time.monotonic() + 120
        while "pandas would then round them" not in command("jobs", "--failing", case):
            assert len(stored(client, case)) == 2 and time.monotonic() < deadline
            time.sleep(0.05)
    assert first_value(stored(client, case)[0]) == before


def test_polars_keeps_rows_that_its_filters_lose_in_any_dataset(
    client: tamp.Client, table: str, tmp_path: Path
) -> None:
    rows = pa.table({"k": [1, 2, 3], "f": [NAN, -0.0, 7.0], "s": ["a", "b", None]})
    own = pl.scan_pyarrow_dataset(plain_files(tmp_path, rows))
    create(client, table)
    client.append(table, rows)
    with client.snapshot(table) as snapshot:
        f, listed = pl.col("f"), pl.col("s").is_in(["a"])
        for test in f > 5, f < NAN, f.is_in([0.0]), ~listed, listed.eq(False), listed.is_null():
            wanted = pl.DataFrame(rows).filter(test)["k"].to_list()
            assert own.filter(test).collect()["k"].to_list() != wanted
            assert snapshot.polars(lazy=True).filter(test).collect()["k"].to_list() == wanted
            for dataset in snapshot.dataset(), snapshot.dataset().sort_by("k"):
                with pytest.raises((tamp.Error, pl.exceptions.ComputeError), match="allow_pyarrow_filter"):
                    pl.scan_pyarrow_dataset(dataset).filter(test).collect()
        for alike in listed & (pl.col("k") > 0), ~pl.col("k").is_in([2, 3]):
            assert pl.scan_pyarrow_dataset(snapshot.dataset()).filter(alike).collect()["k"].to_list() == [1]
        above = ds.field("f") > 5
        for batches in (
            snapshot.dataset().to_batches(filter=above),
            snapshot.dataset().scanner(["k"], above).to_batches(),
        ):
            assert pa.Table.from_batches(batches)["k"].to_pylist() == [3]
        assert snapshot.polars(["s", "k"], lazy=True).collect().rows() == [("a", 1), ("b", 2), (None, 3)]


def test_polars_gets_the_values_of_types_that_it_lacks(client: tamp.Client, table: str) -> None:
    columns = {
        "k": [1],
        "wide": pa.array([decimal.Decimal(10**45 + 1)], pa.decimal256(50, 0)),
        "at": pa.array([5], pa.timestamp("ms", "+05:30")),
        "took": pa.array([2**62], pa.duration("s")),
    }
    create(client, table)
    client.append(table, pa.table(columns))
    with client.snapshot(table) as snapshot:
        assert snapshot.polars(["wide", "at"]).select(pl.all().to_physical()).rows() == [(str(10**45 + 1), 5)]
        with pytest.raises(pa.ArrowInvalid, match="out of bounds"):
            snapshot.polars()


def test_a_union_keeps_what_pyarrows_own_loses(client: tamp.Client, table: str, tmp_path: Path) -> None:
    rows, query = pa.table({"k": [1, 2], "f": [1.0, NAN]}), f"SELECT count(*) FROM {table} WHERE f > 5"
    own = plain_files(tmp_path, rows)
    with duckdb.connect() as db:
        db.register(table, ds.dataset([own, own]))
        assert db.sql(query).fetchall() == [(0,)]
    assert ds.UnionDataset(own.schema, [own.filter(ds.field("k") == 2)]).count_rows() == 2
    create(client, table)
    client.append(table, rows)
    with tamp.union([client.snapshot(table), client.snapshot(table, key=2), client.snapshot(table, key=9)]) as both:
        assert both.duckdb().sql(query).fetchall() == [(2,)]
        for dataset in both.dataset(), pickle.loads(pickle.dumps(both.dataset())):
            assert dataset.count_rows() == 3 and dataset.count_rows(ds.field("f") != 1) == 2
        assert list(both.pandas()["k"]) == list(both.polars()["k"]) == [1, 2, 2]
    with pytest.raises(tamp.Error, match="closed"):
        both.snapshots[0].dataset()


def snapshot_of(client: tamp.Client, table: str, rows: pa.Table) -> tamp.Snapshot:
    client.create_table(table, rows.schema, sort_by=["k"])
    client.append(table, rows)
    return client.snapshot(table)


def test_a_union_matches_columns_by_name(client: tamp.Client, table: str) -> None:
    required = pa.schema(
        [("k", pa.int32()), pa.field("a", pa.string(), nullable=False), ("s", pa.struct({"x": pa.int8()}))]
    )
    first = snapshot_of(client, f"{table}-1", pa.table({"k": [1], "a": ["x"], "s": [{"x": 1}]}, required))
    second = snapshot_of(client, f"{table}-2", pa.table({"s": [{"y": 0.5, "x": BIG}], "k": [BIG]}))
    wanted = [{"k": 1, "a": "x", "s": {"x": 1, "y": None}}, {"k": BIG, "a": None, "s": {"x": BIG, "y": 0.5}}]
    with tamp.union(iter([first, second]), table="two") as both:
        assert both.dataset().to_table().to_pylist() == wanted
        assert both.duckdb().sql("SELECT k FROM two WHERE a IS NULL").fetchall() == [(BIG,)]


@pytest.mark.parametrize("listed", [False, True])
def test_a_union_has_nulls_for_a_required_member_that_a_table_lacks(
    client: tamp.Client, table: str, listed: bool
) -> None:
    table, snapshots = table.replace("[", "-").strip("]"), []
    for member in "xy":
        kind = pa.struct([pa.field(member, pa.int64(), nullable=False)])
        column = pa.array([[{member: BIG}]], pa.list_(kind)) if listed else pa.array([{member: BIG}], kind)
        snapshots.append(snapshot_of(client, table + member, pa.table({"k": [1], "s": column})))
    wanted = [{"x": BIG, "y": None}, {"x": None, "y": BIG}]
    with tamp.union(snapshots) as both:
        assert both.dataset().to_table()["s"].to_pylist() == [[row] if listed else row for row in wanted]


@pytest.mark.parametrize(
    "kinds",
    [
        (pa.int64(), pa.float64()),
        (pa.int64(), pa.uint64()),
        (pa.string(), pa.int8()),
        (pa.timestamp("ms"), pa.timestamp("ns")),
        (pa.list_(pa.int64()), pa.list_(pa.float64())),
    ],
    ids=["float", "unsigned", "text", "unit", "nested"],
)
def test_a_union_that_could_change_a_value_is_refused(client: tamp.Client, table: str, kinds: Any) -> None:
    table = table.replace("[", "-").strip("]")
    a, b = (snapshot_of(client, f"{table}{i}", pa.table({"k": [1], "v": pa.nulls(1, kinds[i])})) for i in (0, 1))
    with a, b, pytest.raises(tamp.BadDataError, match="column 'v'"):
        tamp.union([a, b])


def test_a_table_with_no_columns_yet_gives_empty_frames(
    client: tamp.Client, command: Callable[..., str], table: str
) -> None:
    command("table", "create", table, "--format=parquet", '--format-options={"sort_by":["k"]}')
    with client.snapshot(table) as snapshot:
        assert (
            snapshot.pandas().shape == snapshot.polars().shape == snapshot.polars(lazy=True).collect().shape == (0, 0)
        )


def test_a_union_of_columns_that_mean_different_things_is_refused(client: tamp.Client, table: str) -> None:
    frames = [pd.DataFrame({"k": [1], "v": pd.period_range("2027", periods=1, freq=unit)}) for unit in "DM"]
    days, months = (snapshot_of(client, f"{table}{i}", pa.table(frame)) for i, frame in enumerate(frames))
    with days, months, pytest.raises(tamp.BadDataError, match="do not mean the same"):
        tamp.union([days, months])


def test_a_union_of_names_that_sql_cannot_tell_apart_is_refused(client: tamp.Client, table: str) -> None:
    upper, lower = (snapshot_of(client, f"{table}{i}", pa.table({"k": [1], v: [i]})) for i, v in enumerate("Vv"))
    with upper, lower, pytest.raises(tamp.BadDataError, match="only in case"):
        tamp.union([upper, lower])


def test_a_union_shows_no_value_that_was_dropped(client: tamp.Client, table: str) -> None:
    earlier = snapshot_of(client, table, pa.table({"k": [1], "secret": ["a"]}))
    client.drop_columns(table, ["secret"])
    with tamp.union([earlier, client.snapshot(table)]) as both:
        assert both.dataset().to_table()["secret"].to_pylist() == ["a", None]
