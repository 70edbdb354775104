"""A value in a key or a predicate means just what the caller gave, or is refused."""

import datetime as dt
import uuid
from collections.abc import Callable
from typing import Any

import polars as pl
import pyarrow as pa
import pytest
from test_deleting import keys_of

import tamp
from tamp import column

Command = Callable[..., str]
USERS = [uuid.UUID(int=n << 100) for n in (1, 2)]
LEVELS = ["debug", "info", "warn", "error"]
V = column("v")


def create(client: tamp.Client, table: str, values: Any) -> None:
    rows = pa.table({"v": values}) if isinstance(values, pa.Array) else pl.DataFrame({"v": values}).to_arrow()
    rows = rows.append_column("k", pa.array(range(len(rows))))
    client.create_table(table, rows.schema, sort_by=["v"])
    client.append(table, rows)


# Each value is that of the second row.
EXACT: dict[str, tuple[pa.Array, Any]] = {
    "fixed": (pa.array([user.bytes for user in USERS], pa.binary(16)), USERS[1]),
    "text": (pa.array(map(str, USERS)), USERS[1]),
    "clock": (pa.array([1000, 1001], pa.time64("ns")), pa.scalar(1001, pa.time64("ns"))),
    "float": (pa.array([1152921504606847000, 2**60]), float(2**60)),
}


@pytest.mark.parametrize("name", EXACT)
def test_a_value_finds_just_its_row(client: tamp.Client, name: str) -> None:
    values, value = EXACT[name]
    for left, where in enumerate([V == value, V != value]):
        create(client, table := f"exact_{name}_{left}", values)
        with client.snapshot(table, key=value) as snapshot:
            assert snapshot.dataset().to_table()["k"].to_pylist() == [1]
        client.delete_rows(table, where).wait()
        assert keys_of(client, table) == [left]


def test_a_series_of_times_keeps_its_nanoseconds(client: tamp.Client, table: str) -> None:
    create(client, table, times := pa.array([1000, 1001], pa.timestamp("ns")))
    client.delete_rows(table, V.isin(pl.Series(times[1:]))).wait()
    assert keys_of(client, table) == [0]


DOUBTFUL: dict[str, tuple[Any, tamp.Predicate, str]] = {
    "enum": (pl.Series(LEVELS, dtype=pl.Enum(LEVELS)), V < "warn", "with IN"),
    "ordered": (pa.DictionaryArray.from_arrays([0, 3], LEVELS, ordered=True), V >= "f", "with IN"),
    "bytes": (pa.array([USERS[0].bytes]), V != USERS[0], "give the bytes"),
    "width": (EXACT["fixed"][0], V != USERS[0].hex, "32 bytes"),
    "age": (pa.array([10**9], pa.timestamp("s")), V > dt.timedelta(days=30), "is a duration"),
    "spelling": (pa.array(["10:00"]), V != dt.time(10), "is a time of day"),
    "tiny": (pa.array([0], pa.float32()), V == 1e-60, "can hold"),
}


@pytest.mark.parametrize("name", DOUBTFUL)
def test_a_value_that_could_mean_other_rows_is_refused(client: tamp.Client, name: str) -> None:
    values, where, cause = DOUBTFUL[name]
    create(client, f"doubtful_{name}", values)
    with pytest.raises(tamp.RefusedError, match=cause):
        client.delete_rows(f"doubtful_{name}", where)


def test_categories_are_compared_only_where_both_orders_agree(
    client: tamp.Client, table: str, command: Command
) -> None:
    create(client, table, DOUBTFUL["enum"][0])
    with pytest.raises(tamp.BadDataError, match="another order"):
        client.snapshot(table, min_key="warn")
    assert "another order" in command("table", "delete-rows", table, "--max-key=info", "--yes")
    with client.snapshot(table, key="warn") as one, client.snapshot(table, where="v > 'debug'") as most:
        assert (one.dataset().count_rows(), most.dataset().count_rows()) == (1, 3)


def test_a_key_of_another_length_is_refused(client: tamp.Client, table: str, command: Command) -> None:
    create(client, table, EXACT["fixed"][0])
    assert "24 bytes" in command("table", "delete-rows", table, "--key", USERS[0].hex, "--yes")


def test_a_null_is_in_no_range_of_keys(client: tamp.Client, table: str, command: Command) -> None:
    create(client, table, pa.array([1, 5, float("nan"), None]))
    with client.snapshot(table, min_key=5) as snapshot:
        assert snapshot.dataset().count_rows() == len(command("scan", table, "--min-key=5").splitlines()) == 2


def test_a_filter_reads_a_half_float_that_was_widened(client: tamp.Client, table: str, command: Command) -> None:
    client.create_table(table, pa.schema({"k": pa.int64()}), sort_by=["k"])
    for kind in pa.float16(), pa.float32():
        values = pa.array([1, 100, None, -200, float("nan")]).cast(kind)
        client.append(table, pa.table({"k": range(5), "v": values}), partition=str(kind))
    assert command("scan", table, "--where", "v > 50").count('"k"') == 4
