"""Random schemas go through every writer, and every reader gets the same values before and after a merge.

SEEDS=100-500 in the environment tries those in place of the usual few.
"""

import contextlib
import datetime as dt
import math
import os
import random
import uuid
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Any

import duckdb
import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from random_rows import Drawer
from test_readable import stored
from test_types import merged

import tamp
from tamp._columns import holds, parts_of, plain, retyped

Command = Callable[..., str]
# Each row's values that are not null, by its id.
Rows = dict[int, dict[str, Any]]

SEEDS = range(*map(int, os.environ.get("SEEDS", "0-12").split("-")))


def comparable(value: Any, *, nan_is_null: bool) -> Any:
    """A struct's field that is null counts as absent, and a number or a time is the same in any type."""
    if isinstance(value, dict):
        members = {name: comparable(member, nan_is_null=nan_is_null) for name, member in value.items()}
        return {name: member for name, member in members.items() if member is not None}
    if isinstance(value, list | tuple | np.ndarray):
        return [comparable(item, nan_is_null=nan_is_null) for item in value]
    if value is pd.NA or value is pd.NaT or (isinstance(value, np.datetime64 | np.timedelta64) and np.isnat(value)):
        return None
    if isinstance(value, float | np.floating):
        if math.isnan(value):
            return None if nan_is_null else "NaN"
        return "-0" if value == 0 and math.copysign(1, value) < 0 else float(value)
    if isinstance(value, np.integer) and not isinstance(value, np.timedelta64):
        return int(value)
    if isinstance(value, dt.datetime) and value.tzinfo:
        return value.astimezone(dt.UTC)
    return value.bytes if isinstance(value, uuid.UUID) else value


def by_id(rows: Iterable[dict[str, Any]], *, nan_is_null: bool = False) -> Rows:
    found = [comparable(row, nan_is_null=nan_is_null) for row in rows]
    assert len({row["id"] for row in found}) == len(found)
    return {row["id"]: row for row in found}


def of_pandas(frame: Any) -> list[dict[str, Any]]:
    return [dict(zip(frame.columns, row, strict=True)) for row in zip(*(frame[name] for name in frame), strict=True)]


def of_duckdb(query: duckdb.DuckDBPyRelation) -> list[dict[str, Any]]:
    return [dict(zip(query.columns, row, strict=True)) for row in query.fetchall()]


FILE_READERS: dict[str, Callable[[Path], Rows]] = {
    "pyarrow": lambda path: by_id(pq.ParquetFile(path).read().to_pylist()),
    "pandas": lambda path: by_id(of_pandas(pd.read_parquet(path)), nan_is_null=True),
    "polars": lambda path: by_id(pl.read_parquet(path).to_dicts()),
    "DuckDB": lambda path: by_id(of_duckdb(duckdb.read_parquet(str(path)))),
}


def read_every_way(client: tamp.Client, table: str, folder: Path) -> dict[str, Rows]:
    """Leaves out a reader that lacks one of the files' types."""
    with client.snapshot(table) as snapshot, snapshot.duckdb() as db:
        found = {
            "dataset()": by_id(snapshot.dataset().to_table().to_pylist()),
            "pandas()": by_id(pa.table(snapshot.pandas()).to_pylist()),
            "polars()": by_id(snapshot.polars().to_dicts()),
            "duckdb()": by_id(of_duckdb(db.table(table))),
        }
    paths = []
    for number, data in enumerate(stored(client, table)):
        paths.append(folder / f"{number}.parquet")
        paths[-1].write_bytes(data)
    # polars and DuckDB misread these in any file.
    has_wide_decimals = any(holds(kind, pa.types.is_decimal256) for kind in snapshot.schema.types)
    for name, read in list(FILE_READERS.items())[: 2 if has_wide_decimals else None]:
        with contextlib.suppress(pa.ArrowNotImplementedError, pl.exceptions.PanicException, pl.exceptions.PolarsError):
            found[name] = {id: row for path in paths for id, row in read(path).items()}
    return found


def assert_same(got: Rows, want: Rows, reader: str) -> None:
    assert got.keys() == want.keys(), reader
    for id, row in want.items():
        for name in row.keys() | got[id].keys():
            assert got[id].get(name) == row.get(name), (
                f"{reader} reads {got[id].get(name)!r} in {name!r}, not {row.get(name)!r}"
            )


def write_with_pyarrow(rows: pa.Table, path: Path, pick: random.Random) -> None:
    pq.write_table(
        rows,
        path,
        row_group_size=pick.choice([5, 100]),
        compression=pick.choice(["none", "snappy", "zstd"]),
        use_dictionary=pick.random() < 0.5,
        data_page_version=pick.choice(["1.0", "2.0"]),
        use_compliant_nested_type=pick.random() < 0.7,
        store_decimal_as_integer=pick.random() < 0.3,
    )


def write_with_polars(rows: pa.Table, path: Path, pick: random.Random) -> None:
    pl.DataFrame(rows).write_parquet(path)


def write_with_duckdb(rows: pa.Table, path: Path, pick: random.Random) -> None:
    # It crashes at some nested categories.
    schema = pa.schema(retyped(field, plain) for field in rows.schema)
    duckdb.from_arrow(pa.Table.from_pylist(rows.to_pylist(), schema)).write_parquet(str(path))


def wrote(library: Callable[..., None], rows: pa.Table, path: Path, pick: random.Random) -> bool:
    """Each library fails at a few nested types, or writes other values."""
    try:
        library(rows, path, pick)
    except (pa.ArrowException, pl.exceptions.PanicException):
        return False
    return library == write_with_pyarrow or FILE_READERS["DuckDB" if library == write_with_duckdb else "polars"](
        path
    ) == by_id(rows.to_pylist())


@pytest.mark.parametrize("seed", SEEDS)
def test_a_merge_changes_no_value(
    client: tamp.Client, command: Command, seed: int, tmp_path: Path, request: pytest.FixtureRequest
) -> None:
    if seed % 2:
        request.getfixturevalue("relayed")
    drawer, table, path = Drawer(seed), f"random_{seed}", tmp_path / "input.parquet"
    pick, written = drawer.pick, []
    command("table", "create", table, "--format=parquet", "--append-only", '--format-options={"sort_by":["key","id"]}')
    for writer in pick.sample(["append", "append", "put", "put", "upload"], 5):
        library = pick.choice([write_with_pyarrow, write_with_pyarrow, write_with_polars, write_with_duckdb])
        rows = drawer.batch(only_common=writer != "append" and library != write_with_pyarrow)
        print(writer, library.__name__, rows.schema, sep="\n")
        if writer == "append" or not wrote(library, rows, path, pick):
            client.append(table, rows)
        elif not (outcome := command(writer, table, str(path))).startswith("Committed"):
            assert "null array of fixed size as DuckDB writes it" in outcome
            client.append(table, rows)
        written += rows.to_pylist()

    before = read_every_way(client, table, tmp_path)
    for reader in "dataset()", "pandas()", "pyarrow":
        assert_same(before[reader], by_id(written), reader)
    keys = [row["key"] for row in written if row["key"] is not None and row["key"] == row["key"]]
    for least in pick.sample(keys, min(len(keys), 1)):
        # NaN comes last, and a null is in no range.
        later = [row for row in written if row["key"] is not None and not row["key"] < least]
        with tamp.union([client.snapshot(table, min_key=least)]) as some:
            assert_same(by_id(some.dataset().to_table().to_pylist()), by_id(later), "a range of keys")
    command("table", "merge", table)
    merged(client, table)
    after = read_every_way(client, table, tmp_path)
    for reader, rows in before.items():
        assert_same(after[reader], rows, reader)
    schema = pq.read_schema(pa.BufferReader(stored(client, table)[0]))
    ids = [(part.metadata or {}).get(b"PARQUET:field_id") for field in schema for part, _ in parts_of(field, [])]
    assert None not in ids and len(set(ids)) == len(ids)
