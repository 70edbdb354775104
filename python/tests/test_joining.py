"""A reader gets the same rows before and after a table's windows are joined."""

import datetime as dt
import json
from collections.abc import Callable
from typing import Any

import pyarrow as pa
import pytest

import tamp

Command = Callable[..., str]
DAY = 86_400
FIRST = 1_700_000_000 // (4 * DAY) * (4 * DAY)
STEPS = {dt.timedelta(days=4): dt.timedelta(days=30)}


def rows_on(days: range, kind: pa.DataType | None = None, value: int = 0) -> pa.Table:
    times = pa.array([FIRST + day * DAY + DAY - 1 for day in days], pa.timestamp("s"))
    return pa.table({"k": days, "at": times.cast(kind or times.type, safe=False), "v": [value] * len(days)})


def create(client: tamp.Client, table: str, rows: pa.Table, **more: Any) -> None:
    ties: dict[str, Any] = {"sort_by": ["k", "at"], "window_by": "at", "window_length": dt.timedelta(days=1)}
    client.create_table(table, rows.schema, **ties | more)
    client.append(table, rows)


def join(client: tamp.Client, table: str, files: int) -> None:
    client.join_windows(table, STEPS)
    follower = client.follow(table)
    while (snapshot := follower.next(timeout=120)) and len(snapshot.files) != files:
        pass
    assert snapshot


def days_of(client: tamp.Client, table: str, first: int, last: int, **more: Any) -> tamp.Snapshot:
    return client.snapshot(table, min_window=FIRST + first * DAY, max_window=FIRST + last * DAY, **more)


TIMES = [pa.timestamp("s"), pa.timestamp("ns", "Asia/Kolkata"), pa.timestamp("us", "UTC"), pa.date32(), pa.date64()]


@pytest.mark.parametrize("number", range(len(TIMES)))
def test_a_range_has_only_its_own_rows(client: tamp.Client, command: Command, number: int) -> None:
    table = f"joined-{number}"
    create(client, table, rows_on(range(8), TIMES[number]), newest_wins=number % 2 == 0)
    follower = client.follow(table, min_window=FIRST + 2 * DAY, max_window=FIRST + 5 * DAY)
    assert len(follower.current().files) == 4
    join(client, table, 2)
    with days_of(client, table, 2, 5) as snapshot:
        with pytest.raises(tamp.Error, match="joined cell"):
            _ = snapshot.files
        assert sorted(snapshot.dataset().to_table()["k"].to_pylist()) == [2, 3, 4, 5]
        assert sorted(snapshot.pandas(["k"])["k"]) == [2, 3, 4, 5]
        assert sorted(snapshot.polars(lazy=True).collect()["k"]) == [2, 3, 4, 5]
        assert snapshot.duckdb().sql(f'SELECT sum(k) FROM "{table}" WHERE k < 5').fetchall() == [(9,)]
        assert tamp.union([snapshot, follower.current()]).dataset().count_rows() == 8
    with days_of(client, table, 2, 5, min_key=5) as snapshot:
        assert snapshot.dataset().to_table()["k"].to_pylist() == [5]
    scanned = command("scan", table, "--min-window", str(FIRST + 2 * DAY), "--max-window", str(FIRST + 5 * DAY + 7))
    assert [json.loads(line)["k"] for line in scanned.splitlines()] == [2, 3, 4, 5]
    assert "joined in one cell" in command("files", table, "--window", str(FIRST + DAY))
    with days_of(client, table, 4, 7) as snapshot:
        assert [file.window_seconds for file in snapshot.files] == [4 * DAY]
    assert "failed" not in command("verify", "--contents", table)


def test_a_correction_wins_and_only_whole_cells_are_replaced(client: tamp.Client, table: str) -> None:
    create(client, table, rows_on(range(8)), newest_wins=True)
    join(client, table, 2)
    client.append(table, rows_on(range(2, 3), value=1))
    with days_of(client, table, 1, 2) as part:
        assert sorted(part.pandas()["v"]) == [0, 1]
        with pytest.raises(ValueError, match="joined cell"):
            client.replace(part, rows_on(range(1, 3)))
    with days_of(client, table, 0, 7) as whole:
        client.replace(whole, rows_on(range(1, 7), value=2), remove_rows=True)
    with client.snapshot(table) as snapshot:
        assert list(snapshot.pandas()["v"]) == [2] * 6


def test_a_table_that_is_not_tied_refuses_a_part_of_a_cell(client: tamp.Client, table: str) -> None:
    rows = rows_on(range(4))
    client.create_table(table, rows.schema, sort_by=["k"])
    client.append(table, rows, window=tamp.windows_of(rows["at"], dt.timedelta(days=1)))
    join(client, table, 1)
    with pytest.raises(tamp.RefusedError, match="joined in one cell"):
        days_of(client, table, 1, 2)


def test_a_key_must_decide_its_window(client: tamp.Client, table: str) -> None:
    create(client, table, rows_on(range(2)), sort_by=["k"], newest_wins=True)
    with pytest.raises(tamp.RefusedError, match="sort columns"):
        client.join_windows(table, STEPS)
