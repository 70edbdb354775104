"""A table's layout decides how its files are written."""

import random
from collections.abc import Callable

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from test_types import merged

import tamp


def groups_of(client: tamp.Client, table: str) -> list[pq.RowGroupMetaData]:
    with client.snapshot(table) as snapshot:
        footers = [pq.read_metadata(file.path, filesystem=snapshot.filesystem) for file in snapshot.files]
    return [footer.row_group(group) for footer in footers for group in range(footer.num_row_groups)]


def test_appends_and_merges_follow_it(client: tamp.Client, command: Callable[..., str], table: str) -> None:
    rows = pa.table({"k": range(40_000), "v": [random.Random(k).random() for k in range(40_000)]})
    layout: dict[str, int | str] = {"compression": "snappy", "block_bytes": 50_000}
    client.create_table(table, rows.schema, sort_by=["k"], policy={"fan_in": 2, "layout": layout})
    client.append(table, rows[:20_000])
    groups = groups_of(client, table)
    assert {group.column(1).compression for group in groups} == {"SNAPPY"}
    assert all(25_000 < sum(group.column(i).total_compressed_size for i in (0, 1)) < 100_000 for group in groups[:-1])

    command("table", "alter", table, "--compression=zstd", "--compression-level=9", "--block-size=auto")
    assert "compression zstd, level 9\n" in command("table", "show", table)
    client.append(table, rows[20_000:])
    merged(client, table)
    assert [group.column(1).compression for group in groups_of(client, table)] == ["ZSTD"]


def test_a_layout_that_cannot_be_followed_is_refused(client: tamp.Client, table: str) -> None:
    schema = pa.schema({"k": pa.int64()})
    with pytest.raises(ValueError, match="one of none, snappy, zstd"):
        client.create_table(table, schema, sort_by=["k"], policy={"layout": {"compression": "lzo"}})
    for layout, words in ({"compression_level": 23}, "level of compression"), ({"block_bytes": 5}, "1 KiB"):
        with pytest.raises(tamp.Error, match=words):
            client.create_table(table, schema, sort_by=["k"], policy={"layout": layout})
