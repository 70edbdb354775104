"""Replacing the cells that a snapshot read."""

import duckdb
import polars as pl
import pyarrow as pa
import pyarrow.dataset as ds
import pytest

import tamp


def values(client: tamp.Client, table: str) -> list[int]:
    with client.snapshot(table) as snapshot:
        return sorted(snapshot.dataset().to_table()["k"].to_pylist())


@pytest.fixture
def hours(client: tamp.Client, table: str) -> str:
    client.create_table(table, pa.schema({"k": pa.int64()}), sort_by=["k"])
    client.append(table, pa.table({"k": [1, 2, 3]}), window=[1, 2, 3])
    return table


def test_a_replacement_takes_only_the_cells_that_were_read(client: tamp.Client, hours: str) -> None:
    with client.snapshot(hours, max_window=2) as read:
        client.append(hours, pa.table({"k": [4]}), window=3)
        assert client.replace(
            read, pa.table({"k": [12]}), window=1, producer="p", sequence=1, remove_rows=True
        ) == tamp.Appended(3)
        assert client.replace(
            read, pa.table({"k": [12]}), window=1, producer="p", sequence=1, remove_rows=True
        ).duplicate
    assert values(client, hours) == [3, 4, 12]
    client.replace(
        client.follow(hours, min_window=3).current(), pa.table({"k": pa.array([], pa.int64())}), remove_rows=True
    )
    assert values(client, hours) == [12]


@pytest.mark.parametrize("window", [1, 0], ids=["old", "new"])
def test_a_write_to_one_of_the_cells_is_a_conflict(client: tamp.Client, hours: str, window: int) -> None:
    with client.snapshot(hours, max_window=2) as read:
        client.append(hours, pa.table({"k": [9]}), window=window)
        with pytest.raises(tamp.ConflictError, match=f"window {window}"):
            client.replace(read, pa.table({"k": [12]}), window=1, remove_rows=True)
    assert values(client, hours) == [1, 2, 3, 9]


def test_a_cell_that_was_emptied_before_the_read_is_replaced(client: tamp.Client, hours: str) -> None:
    for rows in [], [12]:
        with client.snapshot(hours, min_window=3, max_window=3) as read:
            client.replace(read, pa.table({"k": pa.array(rows, pa.int64())}), remove_rows=True)
    assert values(client, hours) == [1, 2, 12]


def test_a_part_of_a_cell_cannot_stand_for_the_whole(client: tamp.Client, hours: str) -> None:
    with client.snapshot(hours, key=1) as read, pytest.raises(ValueError, match="range of keys"):
        client.replace(read, pa.table({"k": [12]}), window=1, remove_rows=True)
    with client.snapshot(hours, min_window=1) as read, pytest.raises(ValueError, match="which window"):
        client.replace(read, pa.table({"k": [12]}))
    assert values(client, hours) == [1, 2, 3]


def test_a_stream_that_is_spent_is_not_taken_for_no_rows(client: tamp.Client, hours: str) -> None:
    stream = pa.table({"k": [4]}).to_reader()
    client.append(hours, stream, producer="p", sequence=1)
    with pytest.raises(tamp.BadDataError, match="stream"):
        client.append(hours, stream, producer="p", sequence=2)
    with client.snapshot(hours) as read, pytest.raises(tamp.BadDataError, match="stream"):
        client.replace(read, stream, partition="", window=1)
    with pytest.raises(tamp.FlushError, match="stream"):
        client.flush([tamp.Append(hours, stream, producer="p", sequence=2)])
    assert (values(client, hours), client.sequence(hours, "p")) == ([1, 2, 3, 4], 1)
    assert not client.append(hours, stream.read_all(), producer="p", sequence=2).duplicate


def test_a_query_of_a_spent_stream_is_not_taken_for_no_rows(client: tamp.Client, hours: str) -> None:
    with duckdb.connect() as db:
        db.register("source", pa.table({"k": [4]}).to_reader())
        query = db.sql("FROM source")
        client.append(hours, query)
        with client.snapshot(hours) as read, pytest.raises(tamp.BadDataError, match="stream"):
            client.replace(read, query, partition="", window=1)
    assert values(client, hours) == [1, 2, 3, 4]
    none = pa.table({"k": [1]})[:0]
    for sequence, rows in enumerate([none, none.to_pandas(), pl.DataFrame(none), {"k": none["k"]}], 1):
        assert not client.append(hours, rows, producer="p", sequence=sequence).duplicate


def test_a_replacement_may_be_a_stream(client: tamp.Client, hours: str) -> None:
    with client.snapshot(hours, min_window=3) as read:
        client.replace(read, read.dataset().scanner({"k": ds.field("k") * 10}).to_reader())
    assert values(client, hours) == [1, 2, 30]


def test_no_key_of_a_newest_wins_table_leaves_its_cell(client: tamp.Client, table: str) -> None:
    rows = pa.table({"k": [1, 2, 3, 3], "v": list("abcd")})
    client.create_table(table, rows.schema, sort_by=["k"], newest_wins=True)
    client.append(table, rows, window=[1, 1, 2, 3])
    with client.snapshot(table) as read:
        bucketed = pa.table({"k": [0]})
        for moved, windows in (rows, [3, 3, 3, 3]), (rows, [1, 2, 2, 3]), (rows[:1], [4]), (bucketed, [3]):
            with pytest.raises(tamp.RefusedError, match="could move keys"):
                client.replace(read, moved, window=windows, remove_rows=True)
        assert values(client, table) == [1, 2, 3, 3]
        client.replace(read, pa.table({"k": [3, 2], "v": ["corrected", "b"]}), window=[3, 1], remove_rows=True)
    with client.snapshot(table, min_window=3) as read:
        with pytest.raises(tamp.RefusedError, match="could move keys"):
            client.replace(read, read.dataset().to_table(), window=1)
        client.replace(read, pa.table({"k": [3, 4]}))
    assert values(client, table) == [2, 3, 4]


@pytest.mark.parametrize("newest_wins", [False, True])
def test_a_replacement_removes_rows_only_with_consent(client: tamp.Client, table: str, newest_wins: bool) -> None:
    table = table.replace("[", "-").strip("]")
    rows = pa.table({"k": [1, 2, 3]})
    client.create_table(table, rows.schema, sort_by=["k"], newest_wins=newest_wins)
    client.append(table, rows)
    client.append(table, rows[:1])
    with client.snapshot(table) as read:
        whole = read.dataset().to_table()
        for short in whole[1:], whole[:0]:
            with pytest.raises(tamp.RefusedError, match="remove_rows=True"):
                client.replace(read, short)
        # An overwritten row does not count as removed.
        client.replace(read, whole)
    with client.snapshot(table) as read:
        assert read.dataset().count_rows() == (3 if newest_wins else 4)
        client.replace(read, rows[:1], remove_rows=True)
    with client.snapshot(table) as read:
        assert read.dataset().to_table() == rows[:1]
