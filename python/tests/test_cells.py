"""Appending to several cells, reading ranges of keys, and following."""

import datetime as dt
import random
import threading
import time
import warnings
from collections.abc import Callable
from typing import Any

import pyarrow as pa
import pytest
from test_types import SAMPLES

import tamp

HOUR = dt.timedelta(hours=1)


def test_one_append_fills_several_cells(client: tamp.Client, table: str) -> None:
    times = pa.array([-1, 0, 3_599_999, 3_600_000, 5], pa.timestamp("ms", "Asia/Kolkata"))
    rows = pa.table({"time": times, "site": pa.array(["eu", "eu", "eu", "eu", "us"], pa.string_view())})
    client.create_table(table, rows.schema, sort_by=["time"])
    windows = tamp.windows_of(rows["time"], HOUR)
    assert client.append(table, rows, partition=rows["site"], window=windows) == tamp.Appended(1)
    with client.snapshot(table) as snapshot:
        cells = [(file.partition, file.window, file.rows) for file in snapshot.files]
    assert cells == [("eu", -3600, 1), ("eu", 0, 2), ("eu", 3600, 1), ("us", 0, 1)]
    wrong: Any
    for wrong in (rows["time"], [1, 2], [1, 2, 3, 4, None], 1.5, "7"):
        with pytest.raises(tamp.BadDataError, match="window"):
            client.append(table, rows, window=wrong)


@pytest.mark.parametrize("first", ["i8", "u64", "f64", "str", "dec9", "date", "ts_zone", "bool"])
def test_a_range_of_keys_gives_exactly_its_rows(client: tamp.Client, table: str, first: str) -> None:
    rows = SAMPLES["table"](300, [first, "i32"]).sort_by([(first, "ascending"), ("i32", "ascending")])
    client.create_table(table, rows.schema, sort_by=[first, "i32"], policy={"target_file_bytes": 500})
    client.append(table, rows)
    ids, keys = rows["id"].to_pylist(), list(zip(rows[first].to_pylist(), rows["i32"].to_pylist(), strict=True))
    whole = [i for i, (a, b) in enumerate(keys) if a is not None and a == a and b is not None]  # noqa: PLR0124
    low, high = sorted(random.Random(first).sample(whole, 2))
    alike = [i for i, key in enumerate(keys) if key[0] == keys[low][0]]
    cases: list[tuple[dict[str, Any], list[int]]] = [
        ({"min_key": keys[low], "max_key": keys[high]}, ids[low : high + 1]),
        ({"min_key": keys[low]}, ids[low : len(ids) - rows[first].null_count]),
        ({"max_key": keys[low][0]}, ids[: alike[-1] + 1]),
        ({"key": keys[low][0]}, ids[alike[0] : alike[-1] + 1]),
    ]
    for bounds, want in cases:
        with client.snapshot(table, **bounds) as snapshot, snapshot.duckdb() as db:
            assert snapshot.dataset().to_table()["id"].to_pylist() == want, bounds
            assert db.sql(f'SELECT count(*) FROM "{table}" WHERE id >= 0').fetchall() == [(len(want),)]
    with client.snapshot(table) as everything, client.snapshot(table, key=keys[low]) as one:
        assert len(one.files) == 1 < len(everything.files)


def test_a_key_that_its_column_cannot_hold_is_refused(client: tamp.Client, table: str) -> None:
    rows = pa.table({"n": [1], "time": pa.array([0], pa.timestamp("ms", "UTC"))})
    client.create_table(table, rows.schema, sort_by=["n", "time"])
    client.append(table, rows)
    for key in (1.5, "1", (1, dt.datetime(1970, 1, 1, microsecond=1, tzinfo=dt.UTC))):
        with pytest.raises(tamp.BadDataError, match="cannot hold"):
            client.snapshot(table, min_key=key)


def test_a_follower_has_what_a_snapshot_has(client: tamp.Client, command: Callable[..., str], table: str) -> None:
    client.create_table(table, pa.schema({"k": pa.int64()}), sort_by=["k"], policy={"fan_in": 2})
    follower = client.follow(table, min_window=0)
    assert follower.current().files == []
    assert follower.next(timeout=0.05) is None

    def write() -> None:
        for k in range(12):
            client.append(table, pa.table({"k": [k, k, k]}), partition=["é", "z", "z"], window=[k % 2, 0, -1])

    writer = threading.Thread(target=write)
    writer.start()
    for snapshot in follower:
        values = sorted(snapshot.dataset().to_table()["k"].to_pylist())
        assert values == sorted([*range(len(values) // 2)] * 2)
        if len(values) == 24:
            break
    writer.join()
    assert "Removed" in command("table", "drop-windows", table, "--window=1", "--yes")
    while True:
        with client.snapshot(table, min_window=0) as listed:
            if (followed := follower.current()).version == listed.version:
                assert followed.files == listed.files
                break


def test_a_followers_snapshot_ends_with_the_delete_delay(
    client: tamp.Client, table: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    client.create_table(table, pa.schema({"k": pa.int64()}), sort_by=["k"])
    follower = client.follow(table)
    snapshot, real = follower.current(), time.monotonic
    monkeypatch.setattr(time, "monotonic", lambda: real() + 3600)
    with pytest.raises(tamp.Error, match="delete delay"):
        snapshot.dataset()
    assert follower.next(timeout=0) is None
    assert snapshot.dataset().count_rows() == 0


def test_a_range_that_may_start_inside_a_window_is_refused_until_the_length_is_given(
    client: tamp.Client, table: str, command: Callable[..., str]
) -> None:
    midnight, noon = 1_799_366_400, 1_799_409_600
    client.create_table(table, pa.schema({"k": pa.int64()}), sort_by=["k"])
    client.append(table, pa.table({"k": [1]}), window=midnight)
    cause = "does not say how long its windows are"
    with pytest.raises(tamp.RefusedError, match=cause):
        client.snapshot(table, min_window=noon)
    for words in ["scan"], ["files"], ["table", "drop-windows"]:
        assert cause in command(*words, table, f"--min-window={noon}")
    client.set_window_length(table, dt.timedelta(days=1))
    with pytest.raises(tamp.RefusedError, match=f"inside the window from {midnight}"):
        client.snapshot(table, min_window=noon)
    command("table", "retain", table, "off", "--window-length=0", "--yes")
    with warnings.catch_warnings(action="error"):
        client.snapshot(table, min_window=noon + 1).close()


def test_a_range_that_starts_inside_a_window_is_refused(
    client: tamp.Client, command: Callable[..., str], table: str
) -> None:
    ten = 1_799_402_400
    client.create_table(table, pa.schema({"k": pa.int64()}), sort_by=["k"])
    client.append(table, pa.table({"k": [1, 2]}), window=[ten, ten + 3600])
    client.set_window_length(table, dt.timedelta(hours=1))
    cause = f"inside the window from {ten} to {ten + 3600}"
    with pytest.raises(tamp.RefusedError, match=cause):
        client.snapshot(table, min_window=ten + 1800)
    with pytest.raises(tamp.RefusedError, match=cause):
        client.follow(table, min_window=ten + 1800).current()
    assert cause in command("scan", table, f"--min-window={ten + 1800}")
    assert cause in command("table", "delete-rows", table, "--where=k > 0", f"--min-window={ten + 1800}", "--yes")
    with pytest.raises(tamp.RefusedError, match=cause):
        client.delete_rows(table, tamp.column("k") > 0, min_window=ten + 1800)
    with client.snapshot(table, min_window=ten + 3600, max_window=ten + 5400) as snapshot:
        assert snapshot.dataset().count_rows() == 1
