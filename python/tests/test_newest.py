"""A newest-wins table has one row for a key, before and after a merge."""

import json
import random
from collections.abc import Callable
from typing import Any

import pyarrow as pa
import pytest
from test_types import merged

import tamp

SCHEMA = pa.schema({"host": pa.string(), "level": pa.float64(), "version": pa.int32(), "n": pa.int64()})


@pytest.mark.parametrize("version", [None, "version"])
@pytest.mark.parametrize("fan_in", [3, 10])
def test_readers_see_the_winners(
    client: tamp.Client, command: Callable[..., str], version: str | None, fan_in: int
) -> None:
    table, rng = f"newest_{version}_{fan_in}", random.Random(1)
    client.create_table(
        table, SCHEMA, sort_by=["host", "level"], newest_wins=True, version=version, policy={"fan_in": fan_in}
    )
    model: dict[tuple[Any, ...], dict[str, Any]] = {}
    for append in range(3):
        rows: list[dict[str, Any]] = [
            {
                "host": rng.choice(["a", "b", None, f"only{append}"]),
                "level": rng.choice([0.0, -0.0, 1.5, float("nan"), None]),
                "version": rng.choice([-1, 1, 2, None]),
                "n": 100 * append + i,
            }
            for i in range(25)
        ]
        for row in rows:
            key = row["host"], None if row["level"] is None else repr(row["level"] + 0.0)
            if not version or (row[version] or -9) >= (model.get(key, {}).get(version) or -9):
                model[key] = row
        client.append(table, pa.Table.from_pylist(rows, SCHEMA))
    want = sorted(row["n"] for row in model.values())
    if fan_in == 3:
        merged(client, table)
    with client.snapshot(table) as snapshot, snapshot.duckdb() as db:
        assert sorted(snapshot.dataset().to_table()["n"].to_pylist()) == want
        assert db.sql(f"SELECT list(n ORDER BY n) FROM {table} WHERE n >= 0").fetchall() == [(want,)]
    with client.snapshot(table, key="a") as snapshot:
        assert snapshot.dataset().count_rows() == sum(host == "a" for host, _ in model)
    assert sorted(json.loads(line)["n"] for line in command("scan", table).splitlines()) == want


def test_cells_keep_their_own_keys(client: tamp.Client, command: Callable[..., str], table: str) -> None:
    options = '--format-options={"sort_by":["k"]}'
    assert "ready" in command("table", "create", table, "--format=parquet", options, "--newest-wins")
    for value, window in enumerate([0, 0, 1]):
        client.append(table, pa.table({"k": [1], "v": [value]}), window=window)
    with client.snapshot(table) as snapshot:
        assert snapshot.dataset().to_table()["v"].to_pylist() == [1, 2]
    with pytest.raises(tamp.RefusedError, match="newest"):
        client.create_table(table, pa.schema({"k": pa.int64()}), sort_by=["k"])


@pytest.mark.parametrize("version", [None, "version"])
@pytest.mark.parametrize("large", [0, 1, 2])
def test_a_few_rows_beside_a_large_run_win_or_lose_as_ever(
    client: tamp.Client, version: str | None, large: int
) -> None:
    table, rng = f"probed_{version}_{large}", random.Random(large)
    policy = {"layout": {"block_bytes": 2000}}
    client.create_table(table, SCHEMA, sort_by=["host", "level"], newest_wins=True, version=version, policy=policy)
    levels = [None, float("nan"), -0.0, *map(float, range(1, 40))]
    keys = [(host, level) for host in [None, *(f"h{i}" for i in range(60))] for level in levels]
    model: dict[str, dict[str, Any]] = {}
    for append in range(3):
        some = rng.sample(keys, 2000) if append == large else [*keys[:3], *rng.sample(keys[3:], 20), ("new", 1.0)]
        rows: list[dict[str, Any]] = [
            {"host": host, "level": level, "version": rng.choice([1, 2, None]), "n": 10_000 * append + i}
            for i, (host, level) in enumerate(some)
        ]
        for key, row in zip(map(repr, some), rows, strict=True):
            if not version or (row[version] or 0) >= (model.get(key, {}).get(version) or 0):
                model[key] = row
        client.append(table, pa.Table.from_pylist(rows, SCHEMA))
    want = sorted(row["n"] for row in model.values())
    with client.snapshot(table) as snapshot, snapshot.duckdb() as db:
        assert sorted(snapshot.dataset().to_table()["n"].to_pylist()) == want
        assert db.sql(f"SELECT count(*) FROM {table}").fetchall() == [(len(want),)]
        assert db.sql(f"SELECT list(n ORDER BY n) FROM {table}").fetchall() == [(want,)]
        assert len(db.sql(f"SELECT * FROM {table} LIMIT 1").fetchall()) == 1
        for host in "h7", "h59", "new", "none":
            own = sorted(row["n"] for row in model.values() if row["host"] == host and row["version"] == 1)
            query = f"SELECT n FROM {table} WHERE host = '{host}' AND version = 1 ORDER BY n"
            assert [n for (n,) in db.sql(query).fetchall()] == own


def test_duckdb_copies_no_row_group_for_a_correction(
    client: tamp.Client, table: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    rows = pa.table({"k": range(1000), "at": pa.array(range(1000), pa.timestamp("us"))})
    client.create_table(table, rows.schema, sort_by=["k"], newest_wins=True)
    client.append(table, rows)
    client.append(table, rows[500:501])
    monkeypatch.delattr("tamp._copies.Masked.copy")
    with client.snapshot(table) as snapshot, snapshot.duckdb() as db:
        assert db.sql(f"SELECT count(*), sum(k) FROM {table} WHERE \"at\" > '1970-01-01'").fetchall() == [(999, 499500)]
