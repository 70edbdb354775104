"""Workers fold old rows, and every aggregate over whole steps stays what it was."""

import datetime as dt
import random
import time
from collections.abc import Callable
from decimal import Decimal
from typing import Any

import duckdb
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import tamp

Command = Callable[..., str]
STEP, HOUR, DAY = dt.timedelta(minutes=10), dt.timedelta(hours=1), dt.timedelta(days=1)
OLD = dt.datetime(2024, 3, 1, tzinfo=dt.UTC)
COLUMNS: dict[str, Any] = {"value": "sum", "cost": "sum", "n": "count", "low": "min", "high": "max", "state": "last"}
BY_STEP = """SELECT tenant, host, epoch_us(time) // 600000000, sum(value), sum(cost), sum(coalesce(n, 1)), min(low),
    max(high), arg_max_null(state, time), epoch_us(max(time)) FROM {} GROUP BY ALL ORDER BY ALL"""


def samples(start: dt.datetime, seconds: range) -> pa.Table:
    draw = random.Random(seconds.start)
    rows = [
        {"tenant": tenant, "host": host, "time": start + dt.timedelta(seconds=second), "value": draw.randrange(99) / 2}
        | {"cost": Decimal(draw.randrange(-999, 999)) / 100, "state": str(second)}
        | {"low": draw.random(), "high": Decimal(draw.randrange(-999, 999))}
        for tenant in "ab"
        for host in ("x", "y")
        for second in seconds
    ]
    table = pa.Table.from_pylist(rows)
    return table.cast(
        pa.schema(f.with_type(pa.decimal128(20, 2)) if f.name in ("cost", "high") else f for f in table.schema)
    )


def create(client: tamp.Client, table: str, rows: pa.Table, **more: Any) -> None:
    ties: dict[str, Any] = {"partition_by": "tenant", "window_by": "time", "window_length": HOUR}
    more.setdefault("sort_by", ["host", "time"])
    client.create_table(table, rows.schema, **ties | more)
    if rows.num_rows:
        client.append(table, rows)


def until_folded(client: tamp.Client, table: str, written: pa.Table, rows: int) -> None:
    """Checks every snapshot on the way."""
    model = duckdb.connect(config={"autoinstall_known_extensions": False})
    model.from_arrow(written.append_column("n", pa.nulls(len(written), pa.int64()))).create("written")
    expected, deadline = model.sql(BY_STEP.format("written")).fetchall(), time.monotonic() + 120
    while True:
        with client.snapshot(table) as snapshot:
            assert snapshot.duckdb().sql(BY_STEP.format(table)).fetchall() == expected
            if (stored := sum(file.rows for file in snapshot.files)) == rows:
                return
        assert time.monotonic() < deadline, stored
        time.sleep(0.1)


def test_old_and_late_rows_count_once(client: tamp.Client, table: str, command: Command) -> None:
    recent = samples(dt.datetime.now(dt.UTC), range(5))
    written = pa.concat_tables([samples(OLD, range(0, 7200, 30)), recent])
    create(client, table, written)
    with client.snapshot(table, max_window=int(OLD.timestamp())) as raw:
        client.downsample(table, after=DAY, step=STEP, columns=COLUMNS)
        until_folded(client, table, written, 4 * 12 + len(recent))
        with pytest.raises(tamp.ConflictError):
            client.replace(raw, written[:1], remove_rows=True)

    late = samples(OLD, range(7, 7200, 295))
    client.append(table, late)
    until_folded(client, table, written := pa.concat_tables([written, late]), 4 * 12 + len(recent))

    for where, cause in ("value > 5", "own values"), ("time < '2024-03-01 00:05'", "a step of 600 s"):
        assert cause in command("table", "delete-rows", table, "--where", where, "--yes")
    where = "host = 'x' AND time < '2024-03-01 00:20' OR value < 0 AND time > '2100-01-01'"
    assert "failed" not in command("table", "delete-rows", table, "--where", where, "--yes", "--wait")
    gone = (pa.compute.field("host") == "x") & (pa.compute.field("time") < OLD + 2 * STEP)
    until_folded(client, table, written.filter(~gone), 4 * 12 - 4 + len(recent))

    assert "failed" not in command("backup", "create")
    assert "failed" not in command("table", "restore", table, "--backup", "latest", "--as", "copy")
    assert "STALLED" in command("table", "show", "copy")
    assert "Nothing more is downsampled" in command("status", "copy")
    assert "own values" in command("table", "delete-rows", "copy", "--where", "value > 5", "--yes")
    assert "add --yes" in command("table", "downsample", "copy", "--after", "2d")
    resumed = command("table", "downsample", "copy", "--after", "2d", "--yes")
    assert "after 2d, to steps of 10m" in resumed
    assert "STALLED" not in resumed


def test_corrections_count_until_their_window_is_folded(client: tamp.Client, table: str) -> None:
    written = samples(OLD, range(0, 3600, 60))
    create(client, table, written.set_column(3, "value", pa.repeat(1e6, len(written))), newest_wins=True)
    client.append(table, written)
    client.downsample(table, after=DAY, step=STEP, columns=COLUMNS)
    with pytest.raises(tamp.Error, match="could not overwrite"):
        client.append(table, written[:1])
    until_folded(client, table, written, 4 * 6)
    with client.snapshot(table, partition="a") as read:
        client.replace(read, written[1 : len(written) // 2], remove_rows=True)
    until_folded(client, table, written[1:], 4 * 6)
    client.downsample(table, after=None)
    with pytest.raises(tamp.Error, match="could not overwrite"):
        client.append(table, written[:1])


def test_a_bad_rule_changes_nothing(client: tamp.Client, table: str) -> None:
    rows = samples(OLD, range(3))
    create(client, table, rows)
    create(client, "by_time", rows, sort_by=["time", "host"])

    def refused(cause: str, of: str = table, step: dt.timedelta = STEP, **columns: Any) -> None:
        with pytest.raises(tamp.RefusedError, match=cause):
            client.downsample(of, after=DAY, step=step, columns=columns)

    refused("last sort column", "by_time", n="count")
    refused("no multiple of the step", step=dt.timedelta(minutes=7), n="count")
    refused("a step and some columns")
    refused('no column "other"', n="count", other="sum")
    refused("a sum takes", n="count", state="sum")
    refused("their order or their cell", tenant="last")
    refused("case", VALUE="count")
    with client.snapshot(table) as snapshot:
        assert snapshot.schema.names == rows.column_names
    sums: dict[str, Any] = {"value": "sum", "cost": "sum", "n": "count"}
    client.downsample(table, after=DAY, step=STEP, columns=sums)
    refused("must keep that aggregate", value="max", cost="sum", n="count")
    refused("must be a multiple", step=STEP * 1.5, **sums)
    refused("too low", low="sum", **sums)
    refused("too low", m="count", **sums)
    create(client, "empty", rows[:0])
    client.downsample("empty", after=DAY, step=STEP, columns={"value": "max"})
    client.downsample("empty", after=DAY, step=STEP / 2, columns=sums)
    # The other columns kept every row apart until now.
    client.downsample(table, after=DAY, columns=COLUMNS)
    until_folded(client, table, rows, 4)


def test_unusual_columns_keep_their_types_and_values(client: tamp.Client, table: str) -> None:
    levels = pa.DictionaryArray.from_arrays(
        pa.array([1, 0, 2, 2], pa.int32()), ["warn", "error", "debug"], ordered=True
    )
    unusual = {
        "level": levels,
        "id": pa.array([bytes([n]) * 16 for n in range(4)], pa.uuid()),
        "vector": pa.array([[n, n] for n in range(4)], pa.list_(pa.float32(), 2)),
        "inner": pa.array([{"a": 1}, None, None, {"a": None}], pa.struct({"a": pa.int8()})),
    }
    labels = pa.array([[("k", "v")], [("k", "v")], None, None], pa.map_(pa.string(), pa.string()))
    times = [OLD + STEP * n / 2 for n in range(4)]
    rows = pa.table({"tenant": ["a"] * 4, "host": ["x"] * 4, "time": times, "labels": labels} | unusual)
    create(client, table, rows)
    with client.snapshot(table) as snapshot:
        expected = snapshot.dataset().to_table().take([1, 3])
    client.downsample(table, after=DAY, step=STEP, columns=dict.fromkeys(unusual, "last"))
    follower = client.follow(table)
    while (folded := follower.next(20)) and folded.files[0].rows == 4:
        pass
    assert folded
    assert folded.dataset().to_table() == expected
    stored = pq.ParquetFile(folded.files[0].path, filesystem=folded.filesystem).read()
    assert stored["level"].chunk(0).dictionary == levels.dictionary


@pytest.mark.parametrize("days", [400, 30_000])
def test_a_longer_age_leaves_the_younger_rows(client: tamp.Client, command: Command, days: int) -> None:
    """A walk counts the cells that wait, so once none does, the younger one would have been folded too."""
    table, limit = f"longer_age_{days}", dt.datetime.now(dt.UTC).replace(minute=0, second=0) - days * DAY
    old, young = (samples(limit + n * DAY, range(5)) for n in (-2, 2))
    create(client, table, written := pa.concat_tables([old, young]))
    command("pause", table)
    client.downsample(table, after=DAY, step=STEP, columns=COLUMNS)
    client.downsample(table, after=days * DAY)
    command("resume", table)
    deadline = time.monotonic() + 120
    while "but for" in command("status", table):
        assert time.monotonic() < deadline
    until_folded(client, table, written, 4 + len(young))


def test_windows_cannot_be_lengthened_once_rows_may_be_folded(
    client: tamp.Client, table: str, command: Command
) -> None:
    create(client, table, samples(OLD, range(9)))
    client.downsample(table, after=HOUR, step=STEP, columns=COLUMNS)
    assert "pass for new ones" in command("table", "tie", table, "--window-by=time", "--window-length=1d")


def test_a_change_of_columns_does_not_spoil_a_downsampling_in_silence(
    client: tamp.Client, table: str, command: Command
) -> None:
    rows = samples(dt.datetime.now(dt.UTC), range(5))
    create(client, table, rows)
    client.downsample(table, after=DAY, step=STEP, columns=COLUMNS)
    assert "not folded" not in command("table", "show", table)
    client.append(table, rows.append_column("errors", rows["value"]))
    assert "rows that differ in errors" in command("table", "show", table)
    assert "counts the rows" in command("table", "drop-columns", table, "n", "--yes")
    assert "count(n)" in command("table", "show", table)
    command("table", "drop-columns", table, "n", "value", "cost", "--yes")
    assert "count(n)" not in command("table", "show", table)
