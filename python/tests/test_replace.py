"""Replacing the cells that a snapshot read."""

import pyarrow as pa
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
        assert client.replace(read, pa.table({"k": [12]}), window=1, producer="p", sequence=1) == tamp.Appended(3)
        assert client.replace(read, pa.table({"k": [12]}), window=1, producer="p", sequence=1).duplicate
    assert values(client, hours) == [3, 4, 12]
    client.replace(client.follow(hours, min_window=3).current(), pa.table({"k": pa.array([], pa.int64())}))
    assert values(client, hours) == [12]


@pytest.mark.parametrize("window", [1, 0], ids=["old", "new"])
def test_a_write_to_one_of_the_cells_is_a_conflict(client: tamp.Client, hours: str, window: int) -> None:
    with client.snapshot(hours, max_window=2) as read:
        client.append(hours, pa.table({"k": [9]}), window=window)
        with pytest.raises(tamp.ConflictError, match=f"window {window}"):
            client.replace(read, pa.table({"k": [12]}), window=1)
    assert values(client, hours) == [1, 2, 3, 9]


def test_a_part_of_a_cell_cannot_stand_for_the_whole(client: tamp.Client, hours: str) -> None:
    with client.snapshot(hours, key=1) as read, pytest.raises(ValueError, match="range of keys"):
        client.replace(read, pa.table({"k": [12]}), window=1)
    with client.snapshot(hours, min_window=1) as read, pytest.raises(ValueError, match="which window"):
        client.replace(read, pa.table({"k": [12]}))
    assert values(client, hours) == [1, 2, 3]
