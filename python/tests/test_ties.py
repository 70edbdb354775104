"""A table whose cells are tied to its columns has each row in its own."""

import datetime as dt
import random
from collections.abc import Callable
from pathlib import Path
from typing import Any

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import tamp

Command = Callable[..., str]
HOUR = dt.timedelta(hours=1)
TEN = 1_799_402_400


def rows_at(*seconds: int | None, tenant: str | None = "a") -> pa.Table:
    tenants = pa.array([tenant] * len(seconds), pa.string())
    return pa.table({"k": range(len(seconds)), "tenant": tenants, "at": pa.array(seconds, pa.timestamp("s"))})


def create(client: tamp.Client, table: str, schema: pa.Schema | None = None, **more: Any) -> None:
    ties: dict[str, Any] = {"partition_by": "tenant", "window_by": "at", "window_length": HOUR, "sort_by": ["k"]}
    client.create_table(table, schema or rows_at().schema, **ties | more)


def cells(client: tamp.Client, table: str) -> dict[tuple[str, int], list[int]]:
    found: dict[tuple[str, int], list[int]] = {}
    with client.snapshot(table) as snapshot:
        for file in snapshot.files:
            keys = pq.ParquetFile(file.path, filesystem=snapshot.filesystem).read()["k"].to_pylist()
            found.setdefault((file.partition, file.window), []).extend(keys)
    return found


TENANTS = [
    pa.array(["", "é/1", "b"]),
    pa.array(["", "é/1", "b"], pa.string_view()),
    pa.array(["x", "y"]).dictionary_encode(),
    pa.array([-128, 0, 7], pa.int8()),
    pa.array([2**64 - 1, 1], pa.uint64()),
]
TIMES = [pa.timestamp("s"), pa.timestamp("ns", "Asia/Kolkata"), pa.timestamp("us", "UTC"), pa.date32(), pa.date64()]


@pytest.mark.parametrize("number", range(len(TIMES)))
def test_append_and_put_choose_the_same_cells(
    client: tamp.Client, command: Command, number: int, tmp_path: Path
) -> None:
    pick, kind, length = random.Random(number), TIMES[number], 7 * 3600
    step = 86_400 if pa.types.is_date(kind) else 1
    seconds = [
        pick.choice([0, TEN]) // step * step + pick.choice([-length, -1, 0, 1, length]) * step for _ in range(20)
    ]
    tenants = [pick.choice(TENANTS[number].to_pylist()) for _ in seconds]
    rows = pa.table(
        {
            "k": range(len(seconds), 0, -1),
            "tenant": pa.array(tenants, TENANTS[number].type),
            "at": pa.array(seconds, pa.timestamp("s")).cast(kind),
        }
    )
    wanted: dict[tuple[str, int], list[int]] = {}
    for key, tenant, second in sorted(zip(rows["k"].to_pylist(), tenants, seconds, strict=True)):
        wanted.setdefault((str(tenant), second // length * length), []).append(key)
    pq.write_table(rows, tmp_path / "rows.parquet")
    for writer in "append", "put":
        create(client, table := f"tied_{writer}_{number}", rows.schema, window_length=dt.timedelta(seconds=length))
        if writer == "append":
            client.append(table, rows)
        else:
            assert command("put", table, str(tmp_path / "rows.parquet")).startswith("Committed")
        assert cells(client, table) == wanted, writer


def test_rows_that_have_no_cell_or_are_given_another_are_refused(client: tamp.Client, table: str) -> None:
    create(client, table)
    rows = rows_at(TEN, TEN + 3600)
    refused: list[tuple[pa.Table, dict[str, Any], str]] = [
        (rows_at(TEN, None), {}, '"at".*cannot be null'),
        (rows_at(TEN, tenant=None), {}, '"tenant".*cannot be null'),
        (rows_at(TEN, tenant="é" * 129), {}, "258 bytes"),
        (rows.drop_columns("at"), {}, 'lacks column "at"'),
        (rows, {"window": TEN}, f"row 1 in window {TEN + 3600}"),
        (rows, {"partition": ["a", "b"]}, "row 1 in partition 'a'"),
        (rows, {"partition": ""}, "row 0 in partition 'a'"),
    ]
    for bad, cell, cause in refused:
        with pytest.raises(tamp.BadDataError, match=cause):
            client.append(table, bad, **cell)
    client.append(table, rows, partition="a", window=tamp.windows_of(rows["at"], HOUR))
    assert cells(client, table) == {("a", TEN): [0], ("a", TEN + 3600): [1]}


def test_a_half_that_is_not_tied_is_the_writers_choice(client: tamp.Client, table: str) -> None:
    create(client, table, partition_by=None)
    client.append(table, rows_at(TEN, TEN + 3600), partition=["x", "y"])
    client.append(table, rows_at(TEN))
    assert cells(client, table) == {("", TEN): [0], ("x", TEN): [0], ("y", TEN + 3600): [1]}


@pytest.mark.parametrize("newest_wins", [False, True])
def test_a_replacement_puts_its_rows_in_their_cells(client: tamp.Client, newest_wins: bool) -> None:
    create(client, table := f"tied_{newest_wins}", newest_wins=newest_wins)
    client.append(table, rows := rows_at(TEN, TEN + 1, TEN + 3600))
    with client.snapshot(table) as read:
        with pytest.raises(tamp.BadDataError, match="give no window"):
            client.replace(read, rows, window=TEN + 3600)
        client.replace(read, rows[1:].to_reader(), remove_rows=True)
    assert cells(client, table) == {("a", TEN): [1], ("a", TEN + 3600): [2]}


def test_a_program_goes_on_once_its_table_is_tied(client: tamp.Client, command: Command, table: str) -> None:
    def run(second: int) -> None:
        client.create_table(table, rows_at().schema, sort_by=["k"])
        client.append(table, rows_at(second), window=second // 3600 * 3600)

    run(TEN)
    with pytest.raises(tamp.RefusedError, match="has the options"):
        create(client, table, partition_by=None)
    assert not command("table", "tie", table, "--window-by=at", "--window-length=1h").startswith("failed")
    run(TEN + 3601)
    create(client, table, partition_by=None)
    with pytest.raises(tamp.RefusedError, match="has the options"):
        create(client, table, partition_by=None, window_length=2 * HOUR)
    assert cells(client, table) == {("", TEN): [0], ("", TEN + 3600): [0]}
