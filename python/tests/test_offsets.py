import time
from typing import Any

import pyarrow as pa
import pytest

import tamp

ROWS = pa.table({"k": [2, 1], "v": ["b", "a"]})


def count(client: tamp.Client, table: str) -> int:
    with client.snapshot(table) as snapshot:
        return int(snapshot.dataset().to_table().num_rows)


def test_an_append_applies_only_from_the_stored_offset(client: tamp.Client, table: str) -> None:
    log, a, b = "log&0", f"{table}-a", f"{table}-b"
    for name in a, b:
        client.create_table(name, ROWS.schema, sort_by=["k"], packs=name == b)
    assert client.offsets(log, prefix=table) == {}
    client.flush([tamp.Append(name, ROWS, producer=log, offsets=(0, 500)) for name in (a, b)])
    client.append(a, ROWS, producer=log, offsets=(500, 1 << 60))
    for name in a, b:
        assert client.append(name, ROWS, producer=log, offsets=(0, 500)).duplicate
        with pytest.raises(tamp.SequenceUsedError, match="from offset 0 to 400"):
            client.append(name, ROWS, producer=log, offsets=(0, 400))
    for offsets in (499, 600), (501, 600):
        with pytest.raises(tamp.WrongOffsetError, match="at offset 500"):
            client.append(b, ROWS, producer=log, offsets=offsets)
    client.append(b, ROWS.slice(0, 0), producer=log, offsets=(500, 700))
    assert client.offsets(log, prefix=table) == {a: 1 << 60, b: 700}
    assert (client.sequence(b, log), count(client, a), count(client, b)) == (700, 4, 2)

    with client.snapshot(b) as read:
        client.replace(read, ROWS, producer=log, offsets=(700, 800))
    assert client.offsets(log, prefix=b) == {b: 800}


@pytest.mark.parametrize("offsets", [(), (5,), (5, 5), (6, 5), (-1, 5), (0, 1.5), (0, (1 << 63) + 1), "05", 5])
def test_bad_offsets_add_nothing(client: tamp.Client, table: str, offsets: Any) -> None:
    client.create_table(table, ROWS.schema, sort_by=["k"])
    with pytest.raises(tamp.BadDataError, match="offset"):
        client.append(table, ROWS, producer="p", offsets=offsets)
    with pytest.raises(ValueError, match="go with a producer"):
        client.append(table, ROWS, producer="p", sequence=1, offsets=offsets)
    assert count(client, table) == 0


def test_a_restored_table_has_its_writer_read_again(client: tamp.Client, table: str, command: Any) -> None:
    client.create_table(table, ROWS.schema, sort_by=["k"])
    client.append(table, ROWS, producer="log", offsets=(0, 100), read_from=50)
    copy = f"{table}-copy"
    command("backup", "create")
    command("table", "restore", table, "--backup", "latest", "--as", copy)
    with pytest.raises(tamp.WrongOffsetError, match="again from 100") as refused:
        client.append(copy, ROWS, producer="log", offsets=(100, 600), read_from=500)
    assert refused.value.read_again
    with pytest.raises(tamp.WrongOffsetError) as refused:
        client.append(copy, ROWS, producer="log", offsets=(500, 600), read_from=500)
    assert not refused.value.read_again
    client.append(copy, ROWS, producer="log", offsets=(100, 600), read_from=100)
    assert count(client, copy) == 4


@pytest.mark.parametrize("packs", [False, True])
def test_an_expired_row_stops_no_writer_of_a_log(client: tamp.Client, table: str, command: Any, packs: bool) -> None:
    client.create_table(table, ROWS.schema, sort_by=["k"], packs=packs)
    command("table", "retain", table, "7d", "--window-length=1h", "--yes")
    hour = int(time.time()) // 3600 * 3600
    windows = pa.array([hour, hour - 30 * 86400])
    with pytest.raises(tamp.LateRowsError, match="expired") as late:
        client.append(table, ROWS, window=windows)
    assert hour - 8 * 86400 < late.value.cutoff < hour - 6 * 86400
    with pytest.warns(UserWarning, match="left out 1 rows"):
        assert client.append(table, ROWS, window=windows, producer="log", offsets=(0, 2)).expired_rows == 1
    with pytest.warns(UserWarning, match="left out 2 rows"):
        client.append(table, ROWS, window=hour - 30 * 86400, producer="log", offsets=(2, 4))
    with pytest.raises(tamp.RefusedError):
        client.append(table, ROWS, window=pa.array([hour * 1000, 3600]), producer="log", offsets=(4, 6))
    assert (client.sequence(table, "log"), count(client, table)) == (4, 1)
