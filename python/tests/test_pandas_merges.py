"""pandas and polars read from a merge what they read from the files that were put."""

import io
import json
from collections.abc import Callable
from datetime import UTC, date, datetime
from pathlib import Path
from typing import Any

import duckdb
import pandas as pd
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from test_readable import stored
from test_types import merged

import tamp

Command = Callable[..., str]
Writer = Callable[[Path], object]
Put = Callable[..., None]
Merge = Callable[..., io.BytesIO]


@pytest.fixture
def put(command: Command, table: str, tmp_path: Path) -> Put:
    def run(*writers: Writer, key: str = "k") -> None:
        options = f'--format-options={{"sort_by":["{key}"]}}'
        command("table", "create", table, "--format=parquet", "--append-only", options)
        for write in writers:
            write(tmp_path / "input.parquet")
            outcome = command("put", table, str(tmp_path / "input.parquet"))
            if not outcome.startswith("Committed"):
                raise RuntimeError(outcome)

    return run


@pytest.fixture
def merge(put: Put, command: Command, client: tamp.Client, table: str) -> Merge:
    def run(*writers: Writer, key: str = "k") -> io.BytesIO:
        put(*writers, key=key)
        before = stored(client, table)
        command("table", "merge", table)
        merged(client, table)
        [after] = stored(client, table)
        for data in before:
            frame, whole = pd.read_parquet(io.BytesIO(data)), pd.read_parquet(io.BytesIO(after))
            assert frame.index.names == whole.index.names and set(frame.columns) <= set(whole.columns)
            typed = {name: kind for name, kind in pl.read_parquet_schema(data).items() if kind != pl.Null}
            assert typed.items() <= pl.read_parquet_schema(after).items()
        return io.BytesIO(after)

    return run


def arrow(columns: dict[str, Any], **options: Any) -> Writer:
    return lambda path: pq.write_table(pa.table(columns), path, **options)


def pivot(keys: Any) -> Writer:
    rows = pd.DataFrame({"k": keys, "sensor": [1, 2], "v": [1.0, 2.0]})
    return lambda path: rows.pivot(index="k", columns="sensor", values="v").to_parquet(path)


PLAIN = pd.DataFrame({"k": [1, 2, 7], "v": [1, 2, 3]})
NUMBERED = pd.DataFrame([[1, 5], [2, 6], [3, 7]]), pd.DataFrame([[6, 1], [4, 2], [5, 3]]).sort_values(0)


def test_an_index_is_stored_as_a_column_and_labels_as_text(merge: Merge) -> None:
    frame = pd.read_parquet(merge(pivot(["a", "b"]), pivot(pd.Categorical(["c", "d"]))))
    assert (list(frame["k"]), list(frame.columns)) == (list("abcd"), ["1", "2", "k"])


@pytest.mark.parametrize("other", [PLAIN.set_axis([5, 0, 9]), PLAIN.set_index("k", drop=False)])
def test_an_index_that_is_not_shared_is_a_column_with_its_own_label(merge: Merge, other: Any) -> None:
    frame = pd.read_parquet(merge(PLAIN.to_parquet, other.to_parquet))
    assert list(frame.columns) == ["k", "v", "__index_level_0__"]


def test_integer_labels_beside_an_index_that_is_not_shared_can_be_read(merge: Merge) -> None:
    frame = pd.read_parquet(merge(*(rows.to_parquet for rows in NUMBERED), key="0"))
    assert frame.iloc[:, 1].tolist() == [5, 6, 7, 2, 3, 1]


def test_an_index_of_large_integers_is_not_rounded_beside_a_null(merge: Merge) -> None:
    ids = [2**60 + 1, 2**60 + 2, 2**60 + 5]
    exact = pd.DataFrame({"k": [1, 2, 3], "id": ids}).set_index("id")
    with_null = pd.DataFrame({"k": [4, 5], "id": pd.array([7, None], "Int64")}).set_index("id")
    frame = pd.read_parquet(merge(exact.to_parquet, with_null.to_parquet))
    assert frame.reset_index()["id"].tolist()[:3] == ids


@pytest.mark.parametrize("statistics", [True, False])
def test_an_index_is_not_rounded_beside_a_null_in_a_file_of_the_same_schema(merge: Merge, statistics: bool) -> None:
    def indexed(ids: list[int | None]) -> Writer:
        rows = pd.DataFrame({"k": [1, 2]}, index=pd.Index(ids, dtype="Int64", name="id"))
        return lambda path: rows.to_parquet(path, write_statistics=statistics)

    frame = pd.read_parquet(merge(indexed([2**60 + 1, 2**60 + 2]), indexed([7, None])))
    assert sorted(int(n) for n in frame.reset_index()["id"].dropna()) == [7, 2**60 + 1, 2**60 + 2]


def test_integers_of_two_arrow_types_are_declared_as_they_are_stored(merge: Merge) -> None:
    signed = pd.DataFrame({"k": [1, 2], "n": pd.array([-5, None], "Int64")})
    unsigned = arrow({"k": [3], "n": pa.array([7], pa.uint32())}, version="1.0")
    assert pd.read_parquet(merge(signed.to_parquet, unsigned))["n"].tolist() == [-5, pd.NA, 7]


def test_int96_times_in_utc_are_not_put_beside_those_with_no_zone(put: Put) -> None:
    times = [datetime(2020, 1, 1, tzinfo=UTC), datetime.fromisoformat("2020-01-01")]
    with pytest.raises(RuntimeError, match="cast it to timestamp"):
        put(*(arrow({"k": [1], "at": [at]}, use_deprecated_int96_timestamps=True) for at in times))


def test_a_geometry_merges_with_a_column_that_has_only_nulls(merge: Merge) -> None:
    def geometry(path: Path) -> None:
        with duckdb.connect(config={"autoinstall_known_extensions": False}) as db:
            db.sql("SELECT 2::BIGINT k, 'POINT(1 1)'::GEOMETRY c").write_parquet(str(path))

    assert b'"c"' in pq.read_metadata(merge(arrow({"k": [1], "c": [None]}), geometry)).metadata[b"geo"]


def test_a_geometry_that_is_null_in_every_file_stays_described(merge: Merge) -> None:
    columns = {"c": {"encoding": "WKB", "geometry_types": []}}
    geo = {"version": "1.0.0", "primary_column": "c", "columns": columns}
    rows = pa.table({"k": [1], "c": [None], "other": [None]}, metadata={"geo": json.dumps(geo)})
    output = merge(lambda path: pq.write_table(rows, path), lambda path: pq.write_table(rows, path))
    assert json.loads(pq.read_metadata(output).metadata[b"geo"]) == geo


def test_plain_bytes_are_not_put_beside_a_geometry_that_is_null(put: Put) -> None:
    geo = {"version": "1.0.0", "primary_column": "c", "columns": {"c": {"encoding": "WKB", "geometry_types": []}}}
    rows = pa.table({"k": [1], "c": [None]}, metadata={"geo": json.dumps(geo)})
    with pytest.raises(RuntimeError, match="has no mark"):
        put(lambda path: pq.write_table(rows, path), arrow({"k": [2], "c": [b"plain"]}))


def test_polars_reads_one_type_of_those_that_are_stored_alike(merge: Merge) -> None:
    day = date(2020, 1, 1)
    output = merge(arrow({"k": [1], "c": pa.array([day], pa.date64())}), arrow({"k": [2], "c": [day]}))
    assert pl.read_parquet(output)["c"].to_list() == 2 * [datetime.fromisoformat("2020-01-01")]


def test_polars_reads_a_merge_with_more_categories_than_its_codes_hold(merge: Merge) -> None:
    def categories(first: int) -> Writer:
        narrow = pl.Series(["a"], dtype=pl.Categorical(pl.Categories("narrow", "", pl.UInt8)))
        schema = pl.DataFrame({"k": [1], "c": narrow}).to_arrow(compat_level=pl.CompatLevel.oldest()).schema
        rows = pa.table({"k": range(200), "c": [str(first + i) for i in range(200)]}).cast(schema)
        return lambda path: pq.write_table(rows, path)

    assert pl.read_parquet(merge(categories(0), categories(200))).height == 400
