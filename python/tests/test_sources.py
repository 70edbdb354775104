"""The values of NumPy, pandas, polars and DuckDB keep their meaning, or are refused."""

import datetime as dt
import uuid
import zoneinfo
from collections.abc import Callable
from pathlib import Path
from typing import Any

import duckdb
import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from test_deleting import keys_of
from test_literals import V, create

import tamp
from tamp._literals import value_of
from tamp._rows import as_table

DAY = dt.datetime.fromisoformat("2020-01-01")
STEP, TEN_SECONDS = np.timedelta64(1, ("s", 10)), dt.timedelta(seconds=10)


def test_a_numpy_time_in_steps_means_that_time(client: tamp.Client, table: str) -> None:
    create(client, table, pa.array([DAY - TEN_SECONDS, DAY]))
    client.delete_rows(table, V >= np.datetime64(DAY).astype("datetime64[300s]")).wait()
    assert keys_of(client, table) == [0]
    assert value_of(STEP) == value_of(TEN_SECONDS)


@pytest.mark.parametrize("values", [pd.DataFrame([7, 8]), {0: 7}, bytearray(b"ab"), memoryview(b"ab")])
def test_isin_refuses_what_yields_other_than_its_values(values: Any) -> None:
    with pytest.raises(TypeError, match="isin takes a list"):
        V.isin(values)


@pytest.mark.parametrize(
    ("given", "meant"),
    [(pd.Series(np.array([b"a\0b"])), [b"a\0b"]), ({2: 0, 1: 0}.keys(), [2, 1])],
)
def test_a_column_keeps_its_values(given: Any, meant: list[Any]) -> None:
    assert as_table({"v": given})["v"].to_pylist() == meant


def test_numpys_bytes_keep_their_zeros_in_a_frame_and_in_its_arrays() -> None:
    values = [b"a\0b", b"\0c"]
    frame = pd.DataFrame({"v": values}).astype("S4")
    for rows in frame, frame.rename_axis("i"), {"v": frame["v"].array}:
        assert as_table(rows)["v"].to_pylist() == values


@pytest.mark.parametrize("given", [[DAY, 1.7e9], [DAY.date(), np.int64(20200102)], [STEP], [[STEP]]])
def test_objects_that_would_become_other_times_are_refused(given: list[Any]) -> None:
    with pytest.raises(tamp.BadDataError, match="give them one type"):
        as_table({"v": given})


def test_nan_among_a_frames_times_is_a_null() -> None:
    frame = pd.DataFrame({"v": pd.Series([DAY, float("nan")], dtype=object)})
    assert as_table(frame)["v"].to_pylist() == [DAY, None]


def test_duckdbs_bignum_is_refused() -> None:
    with pytest.raises(tamp.BadDataError, match="cast it to VARCHAR"):
        as_table(duckdb.sql("SELECT 123::BIGNUM AS v"))


@pytest.mark.parametrize(("value", "dtype"), [("a", pl.Enum(["a"])), (1, pl.UInt32), (1, pl.Int128)])
def test_a_dicts_polars_series_is_taken_as_its_list(value: Any, dtype: Any) -> None:
    assert as_table({"v": pl.Series([value], dtype=dtype)}) == pa.table({"v": [value]})


def test_a_zoned_int96_takes_a_time_in_its_zone(
    client: tamp.Client, table: str, command: Callable[..., str], tmp_path: Path
) -> None:
    at = DAY.replace(tzinfo=zoneinfo.ZoneInfo("America/New_York"))
    rows = pa.table({"k": [0, 1], "v": [at, DAY.replace(tzinfo=dt.UTC)]})
    pq.write_table(rows, file := tmp_path / "a.parquet", use_deprecated_int96_timestamps=True)
    client.create_table(table, rows.select(["k"]).schema, sort_by=["k"])
    assert not command("put", table, str(file)).startswith("failed")
    client.delete_rows(table, V == at).wait()
    assert keys_of(client, table) == [1]


def test_a_uuid_is_no_key_for_bytes_of_any_length(client: tamp.Client, table: str) -> None:
    create(client, table, pa.array([str(user := uuid.UUID(int=1)).encode()]))
    with pytest.raises(tamp.BadDataError, match="give the bytes"):
        client.snapshot(table, key=user)


def test_partitions_with_the_frames_labels_in_another_order_are_refused(client: tamp.Client, table: str) -> None:
    client.create_table(table, pa.schema({"k": pa.int64()}), sort_by=["k"])
    frame = pd.DataFrame({"k": [2, 1], "tenant": ["b", "a"], "site": "s"})
    with pytest.raises(tamp.BadDataError, match="another order"):
        client.append(table, frame.sort_values("k"), partition=frame["tenant"])
    with client.snapshot(table) as read, pytest.raises(tamp.BadDataError, match="another order"):
        client.replace(read, frame.sort_values("k"), partition="a", window=frame["k"])
    with pytest.raises(tamp.BadDataError, match="another order"):
        client.append(table, dict(frame.sort_values("k").items()), partition=frame["tenant"])
    for tenants in frame["tenant"].sort_values(), frame["tenant"].sort_values().str.upper().rename(None):
        with pytest.raises(tamp.BadDataError, match="another order"):
            client.append(table, frame, partition=tenants)
    client.append(table, frame.sort_values("k"), partition=frame["site"])
    client.append(table, frame.sort_values("k").reset_index(drop=True), partition=frame.sort_values("k")["tenant"])
    client.append(table, frame.set_axis([7, 8]), partition=frame["tenant"])


def test_a_view_does_not_replace_one_whose_name_differs_in_case(client: tamp.Client, table: str) -> None:
    create(client, table, pa.array([1]))
    with client.snapshot(table) as snapshot, snapshot.duckdb() as db:
        snapshot.duckdb(db)
        with pytest.raises(tamp.Error, match="another name"):
            tamp.union([snapshot], table=table.upper()).duckdb(db)


def test_a_plain_value_is_refused_as_a_key(client: tamp.Client, table: str) -> None:
    create(client, table, pa.array([1]))
    path, bob = f"/v1/tables/{table}", "Ym9i"
    request = {"id": client._nodes.call("GET", path)["table"]["id"], "request": 5, "keys": [{"max_key": bob}]}
    with pytest.raises(tamp.RefusedError, match="is no key"):
        client._nodes.call("POST", path + "/deletions", request)
    with pytest.raises(tamp.RefusedError, match="is no key"):
        client._nodes.stream("GET", f"{path}/files?min_key={bob}")
    with pytest.raises(tamp.RefusedError, match="is no key"):
        client._nodes.call("POST", path + "/deletions", request | {"keys": [{"min_key": "AAAAAAAAAAU="}]})
