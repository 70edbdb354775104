"""Workers delete the rows that meet a predicate."""

import datetime as dt
import decimal
from collections.abc import Callable

import pyarrow as pa
import pytest

import tamp
from tamp import column

NOON = dt.datetime(2026, 1, 31, 12, tzinfo=dt.UTC)
# The row with the first value of each goes.
PAIRS = {
    "text": pa.array(["it's", "its"]),
    "binary": pa.array([b"\0\xff", b"\0"]),
    "unsigned": pa.array([2**64 - 1, 2**64 - 2], pa.uint64()),
    "single": pa.array([0.1, 0.2], pa.float32()),
    "nan": pa.array([float("nan"), float("inf")]),
    "truth": pa.array([True, False]),
    "decimal": pa.array([decimal.Decimal("1.50"), decimal.Decimal("1.51")]),
    "instant": pa.array([NOON, NOON + dt.timedelta(microseconds=1)]),
    "date": pa.array([NOON.date(), dt.date(1969, 1, 1)]),
    "clock": pa.array([dt.time(1, 2, 3, 4), dt.time(1, 2, 3)]),
    "span": pa.array([dt.timedelta(microseconds=-1), dt.timedelta(0)]),
}


def keys_of(client: tamp.Client, table: str) -> list[int]:
    with client.snapshot(table) as snapshot:
        return sorted(snapshot.dataset().to_table()["k"].to_pylist())


def test_each_kind_of_value_finds_just_its_row(client: tamp.Client) -> None:
    count = len(PAIRS) + 1
    columns = {name: pair.take([int(k != i) for k in range(count)]) for i, (name, pair) in enumerate(PAIRS.items())}
    rows = pa.table({"k": range(count)} | columns)
    client.create_table("delete-kinds", rows.schema, sort_by=["k"])
    client.append("delete-kinds", rows)
    where = column("k").is_null()
    for name, pair in PAIRS.items():
        where |= column(name) == pair[0].as_py()
    assert client.delete_rows("delete-kinds", where, dry_run=True).files_left == 1
    assert client.delete_rows("delete-kinds", where).wait().deleted_rows == len(PAIRS)
    assert keys_of(client, "delete-kinds") == [len(PAIRS)]


def test_no_older_value_comes_back_and_later_rows_stay(client: tamp.Client, command: Callable[..., str]) -> None:
    table = "delete-newest"

    def rows(*values: tuple[int, str, int]) -> pa.Table:
        return pa.Table.from_pylist([dict(zip(("k", "user", "version"), row, strict=True)) for row in values])

    client.create_table(table, rows((0, "", 0)).schema, sort_by=["k"], newest_wins=True, version="version")
    command("pause", table)
    client.append(table, rows((1, "old", 1), (2, "u3", 1), (3, "u3", 9)))
    client.append(table, rows((1, "u3", 2), (2, "new", 2)))
    with client.snapshot(table) as before:
        cancelled = client.delete_rows(table, (column("k") > 0) & (column("k") <= 9)).cancel()
        deletion = client.delete_rows(table, column("user").isin(["u3"]))
        client.append(table, rows((3, "u3", 1)))
        with pytest.raises(TimeoutError):
            deletion.wait(0)
        command("resume", table)
        assert deletion.wait().kept_by
        with pytest.raises(tamp.ConflictError):
            client.replace(before, before.dataset().to_table())
    assert keys_of(client, table) == [2, 3]
    with pytest.raises(tamp.Error, match="cancelled"):
        cancelled.wait()


def test_a_bad_predicate_is_refused_with_its_cause(client: tamp.Client) -> None:
    client.create_table("delete-bad", pa.schema({"k": pa.int64()}), sort_by=["k"])
    for where, cause in ((column("j") == 1, 'no column "j"'), (column("k") == "one", "give a number")):
        with pytest.raises(tamp.RefusedError, match=cause):
            client.delete_rows("delete-bad", where)
    with pytest.raises(TypeError, match="would lose a part"):
        client.delete_rows("delete-bad", 1 < column("k") < 3)
    with pytest.raises(TypeError, match="is_null"):
        column("k").isin([None])
    assert client.deletions("delete-bad") == []


def test_a_deletion_opens_no_converted_file_of_another_cell(client: tamp.Client, table: str) -> None:
    rows = pa.table({"k": [1], "user": ["ann"]})
    client.create_table(table, rows.schema, sort_by=["k"])
    for partition in "abc":
        client.append(table, rows, partition=partition)
    assert client.delete_rows(table, column("user") == "ann", partition="a", dry_run=True).files_left == 1
