"""Each of these shows one of the README's known issues, and fails once that is gone."""

import io
from collections.abc import Callable
from pathlib import Path
from typing import Any

import duckdb
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from test_readable import stored
from test_types import merged
from test_values import create

import tamp

Command = Callable[..., str]


def fails(read: Callable[[], Any]) -> bool:
    try:
        read()
    except (OSError, pa.ArrowException):
        return True
    return False


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="pandas has no exact type for nested integers beside a null"
)
def test_pandas_reads_the_same_nested_integers_after_a_merge(client: tamp.Client, table: str) -> None:
    create(client, table)
    client.append(table, pa.table({"k": [1], "s": [{"id": 2**60 + 1}]}))
    client.append(table, pa.table({"k": [2], "s": [{"other": "a"}]}))
    merged(client, table)
    assert int(pd.read_parquet(io.BytesIO(stored(client, table)[0]))["s"][0]["id"]) == 2**60 + 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a file cannot end among the rows of one key")
def test_nested_categories_of_one_large_key_are_read_at_once(client: tamp.Client, table: str) -> None:
    create(client, table)
    count = 600_000
    tags = pa.StructArray.from_arrays([pa.repeat("a", count).dictionary_encode()], ["tag"])
    for _ in range(2):
        client.append(table, pa.table({"k": pa.repeat(1, count), "s": tags}))
    merged(client, table)
    assert not fails(pq.ParquetFile(pa.BufferReader(stored(client, table)[0])).read)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="pyarrow cannot read DuckDB's deltas of over 32 bits")
def test_a_file_with_wide_deltas_is_refused_or_read(
    client: tamp.Client, command: Command, table: str, tmp_path: Path
) -> None:
    create(client, table)
    rows = "SELECT i AS k, (hash(i) % 4294967296)::UINTEGER AS v FROM range(200) t(i)"
    duckdb.sql(f"COPY ({rows}) TO '{tmp_path}/a.parquet' (parquet_version v2)")
    command("put", table, f"{tmp_path}/a.parquet")
    with client.snapshot(table) as snapshot:
        assert not fails(snapshot.dataset().to_table)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a table does not declare the zone of an INT96 column")
def test_int96_times_that_cannot_be_merged_are_refused(
    client: tamp.Client, command: Command, table: str, tmp_path: Path
) -> None:
    client.create_table(table, pa.schema({"k": pa.int64()}), sort_by=["k"])
    for zone in None, "Asia/Tokyo":
        rows = pa.table({"k": [1], "at": pa.array([0], pa.timestamp("us", zone))})
        pq.write_table(rows, tmp_path / "a.parquet", use_deprecated_int96_timestamps=True)
        outcome = command("put", table, f"{tmp_path}/a.parquet")
    assert outcome.startswith("failed")
