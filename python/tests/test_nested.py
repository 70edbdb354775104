"""Rows keep their own values where pyarrow's kernels, or the caller's reuse of its memory, would give them others."""

import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.dataset as ds
import pyarrow.parquet as pq
import pytest
from test_readable import stored

import tamp


def matrices(ids: range) -> pa.Table:
    numbers = np.array(ids)
    values = pa.FixedSizeListArray.from_arrays(pa.FixedSizeListArray.from_arrays(pa.array(numbers.repeat(4)), 2), 2)
    return pa.table({"id": numbers, "odd": numbers % 2, "half": numbers % 2 / 2, "m": values})


def count_sound(rows: pa.Table) -> int:
    items = rows["m"].combine_chunks().flatten().flatten().to_numpy()
    assert np.array_equal(items, rows["id"].to_numpy().repeat(4))
    return len(rows)


@pytest.mark.parametrize("partition_by", [None, "odd"])
def test_an_append_stores_each_rows_own_matrix(client: tamp.Client, partition_by: str | None) -> None:
    rows, table = matrices(range(40))[10:], f"matrices_by_{partition_by}"
    client.create_table(table, rows.schema, sort_by=["id"], partition_by=partition_by)
    client.append(table, rows)
    with client.snapshot(table) as snapshot:
        assert count_sound(snapshot.dataset().to_table()) == 30


def test_a_filter_gives_each_row_its_own_matrix(client: tamp.Client, table: str) -> None:
    rows, odd = matrices(range(140_000)), ds.field("odd") == 1
    client.create_table(table, rows.schema, sort_by=["id"], newest_wins=True)
    client.append(table, rows)
    for where in "odd = 1", "half > 0":
        with client.snapshot(table, where=where) as snapshot:
            dataset = snapshot.dataset()
            assert count_sound(dataset.to_table()) == count_sound(dataset.sort_by("id").to_table()) == 70_000
            assert count_sound(dataset.to_table(filter=ds.field("id") != 5001, batch_size=1000)) == 69_999
    with client.snapshot(table, min_key=135_000) as snapshot:
        assert count_sound(snapshot.polars().to_arrow()) == 5000
    with client.snapshot(table) as snapshot:
        assert count_sound(snapshot.duckdb().sql(f"FROM {table} WHERE odd = 1").to_arrow_table()) == 70_000
        assert count_sound(pa.table(snapshot.pandas().query("odd == 1"))) == 70_000
        assert count_sound(snapshot.dataset().take([5, 135_000])) == 2
        batches = list(snapshot.dataset().to_batches(filter=odd, batch_size=1000))
        assert max(map(len, batches)) <= 1000 and count_sound(pa.Table.from_batches(batches)) == 70_000
    client.append(table, rows[135_000:135_001])
    with client.snapshot(table) as snapshot:
        assert count_sound(snapshot.dataset().to_table()) == 140_000


@pytest.mark.parametrize("item", [{"ms": 1, "error": None}, None])
def test_a_new_field_leaves_the_lists_of_nulls_beside_it(client: tamp.Client, item: object) -> None:
    table, spans = f"nested_nulls_{item is None}", [item] * 3
    first = pa.table({"id": [0.0, 1.0], "trace": [{"spans": spans}] * 2})
    for name in table, table + "_old":
        client.create_table(name, first.schema, sort_by=["id"])
        client.append(name, first)
    client.append(table, pa.table({"id": [2.0], "trace": [{"spans": spans, "region": "eu"}]}), window=3600)
    with (
        client.snapshot(table) as whole,
        client.snapshot(table, min_key=1) as some,
        tamp.union(map(client.snapshot, (table, table + "_old"))) as both,
    ):
        for reader, count in (whole, 3), (some, 2), (both, 5):
            rows = reader.dataset().to_table()
            rows.validate(full=True)
            for traces in rows["trace"].to_pylist(), reader.polars()["trace"], reader.pandas()["trace"]:
                assert [trace["spans"] for trace in traces] == [spans] * count


def test_views_beside_lists_of_nulls_are_appended(client: tamp.Client, table: str) -> None:
    kind = pa.struct({"name": pa.string_view(), "gaps": pa.list_(pa.null()), "pair": pa.list_(pa.string_view(), 2)})
    traces = [{"name": str(i), "gaps": [None] * 3, "pair": ["a", str(i)] if i % 2 else None} for i in range(5)]
    rows = pa.table({"id": range(5), "trace": pa.array(traces, kind)})[1:]
    client.create_table(table, pa.schema({"id": pa.int64()}), sort_by=["id"])
    client.append(table, rows)
    with client.snapshot(table) as snapshot:
        assert snapshot.dataset().to_table()["trace"].to_pylist() == traces[1:]


def test_each_part_of_a_flush_keeps_the_values_that_it_was_given(client: tamp.Client, table: str) -> None:
    frame, numbers, letter = pd.DataFrame({"id": [0], "note": ""}), np.zeros(1, "i8"), bytearray(1)
    text = pa.Array.from_buffers(pa.string(), 1, [None, pa.py_buffer(np.array([0, 1], "i4")), pa.py_buffer(letter)])
    client.create_table(table, pa.schema({"id": pa.int64(), "tag": pa.string()}), sort_by=["id"])

    def refilled(number: int) -> tamp.Append:
        frame.loc[:, "id"] = numbers[0] = number
        letter[0] = ord("a") + number
        rows = frame[["id"]] if number < 2 else {"id": numbers, "tag": pa.DictionaryArray.from_arrays([0], text)}
        return tamp.Append(table, rows, window=numbers)

    client.flush(map(refilled, range(4)))
    with client.snapshot(table) as snapshot:
        assert snapshot.dataset().to_table().to_pydict() == {"id": [0, 1, 2, 3], "tag": [None, None, "c", "d"]}
        assert [file.window for file in snapshot.files] == [0, 1, 2, 3]


def test_a_file_has_only_the_categories_of_its_own_rows(client: tamp.Client, table: str) -> None:
    rows = pa.table({"id": [1, 2, 3, 4], "user": pa.array(["ann", "bob", "zoe", None]).dictionary_encode()})
    client.create_table(table, rows.schema, sort_by=["id"])
    client.append(table, rows, partition=["a", "b", "a", "c"])
    users = [pq.read_table(pa.BufferReader(data))["user"].chunk(0) for data in stored(client, table)]
    assert [chunk.dictionary.to_pylist() for chunk in users] == [["ann", "zoe"], ["bob"], []]
    assert [chunk.to_pylist() for chunk in users] == [["ann", "zoe"], ["bob"], [None]]
