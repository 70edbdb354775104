"""What is stored is what the caller's own objects held, and what was read can be written back."""

import datetime as dt
import json
import uuid
from collections.abc import Callable
from pathlib import Path
from typing import Any

import duckdb
import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pyarrow.dataset as ds
import pyarrow.parquet as pq
import pytest
from test_marks import CONFLICTS
from test_types import merged

import tamp
from tamp._converting import column_as
from tamp._run import reorderable

Command = Callable[..., str]
KEYS = pa.schema({"k": pa.int64()})
FINE, NOON = pd.Timestamp(1001), dt.datetime.fromisoformat("2027-01-01T12:00")
LATIN = pa.array([b"caf\xe9", b""]).view(pa.string())


def of(values: Any) -> dict[str, Any]:
    return {"k": [1, 2], "v": values}


def read(client: tamp.Client, table: str, **chosen: Any) -> pa.Table:
    with client.snapshot(table, **chosen) as snapshot:
        return snapshot.dataset().to_table()


def put(command: Command, table: str, rows: pa.Table, folder: Path, **settings: Any) -> str:
    pq.write_table(rows, folder / "rows.parquet", **settings)
    return command("put", table, str(folder / "rows.parquet"))


CHANGED: dict[str, Callable[[], Any]] = {
    "nanos": lambda: of([FINE, FINE]),
    "nested": lambda: of([None, {"at": [FINE]}]),
    "index": lambda: pd.DataFrame({"k": [1, 2]}, pd.Index([NOON.date(), NOON], object, name="v")),
    "zone": lambda: pd.DataFrame(of([NOON, NOON.replace(tzinfo=dt.UTC)])),
    "no_zone": lambda: of([NOON.replace(tzinfo=dt.UTC), NOON]),
    "clock": lambda: of([dt.time(1, tzinfo=dt.timezone(dt.timedelta(hours=2))), None]),
    "objects": lambda: pl.DataFrame(of([uuid.UUID(int=1)] * 2)),
    "series": lambda: of(pl.Series([uuid.UUID(int=1)] * 2)),
    "wrapped": lambda: duckdb.sql(f"SELECT 1 AS k, {2**128 - 5}::UHUGEINT AS v"),
    "digits": lambda: duckdb.sql(f"SELECT 1 AS k, [{10**38}::HUGEINT] AS v"),
    "offset": lambda: duckdb.sql("SELECT 1 AS k, '10:00:00+02'::TIMETZ AS v"),
    "number": lambda: of([NOON.date(), 20200102]),
    "labels": lambda: of({0: 5, 1: 6}),
    "unaligned": lambda: {"k": pd.Series([1, 2]), "v": pd.Series([2, 1], [1, 0])},
    "letters": lambda: of("eu"),
    "half": lambda: of([0, np.float16(1.5)]),
    "masked": lambda: pd.DataFrame(of([np.ma.masked_equal([1, -999], -999), None])),
    "keys": lambda: of([{"a": 1}, {b"a": 2}]),
    "halves": lambda: of([[0, 0], np.array([0.25, 1.5], "f2")]),
    "long": lambda: of([1, np.longdouble(1.5)]),
    "byte_keys": lambda: of([{b"a": NOON.date()}, {b"a": NOON}]),
    "latin": lambda: of(LATIN),
}


@pytest.mark.parametrize("name", CHANGED)
def test_values_that_would_change_are_refused(client: tamp.Client, name: str) -> None:
    client.create_table(f"changed_{name}", KEYS, sort_by=["k"])
    with pytest.raises(tamp.BadDataError, match="column .v"):
        client.append(f"changed_{name}", CHANGED[name]())


def test_a_column_need_only_export_itself_to_arrow(client: tamp.Client, table: str) -> None:
    class Column:
        def __arrow_array__(self, type: Any = None) -> pa.Array:
            return pa.array([3, 4], type)

    client.create_table(table, KEYS, sort_by=["k"])
    client.append(table, of(Column()))
    assert read(client, table).to_pydict() == of([3, 4])


def test_a_put_refuses_values_that_their_type_does_not_allow(
    client: tamp.Client, table: str, command: Command, tmp_path: Path
) -> None:
    client.create_table(table, KEYS, sort_by=["k"])
    wide = pa.array([0, -1000], pa.decimal128(4)).view(pa.decimal128(3))
    for values, cause in (LATIN, "not UTF-8"), (wide, "over 3 digits"):
        assert cause in put(command, table, pa.table(of(values)), tmp_path)


def test_over_2_gib_of_text_can_be_sorted_and_converted() -> None:
    """An append of it would take 5 GiB. These zeros take none, since they are never copied whole."""
    zeros, offsets = pa.py_buffer(np.zeros(2**31 + 1, "u1")), pa.py_buffer(np.array([0, 2**30, 2**31, 2**31 + 1]))
    texts = pa.Array.from_buffers(pa.large_binary(), 3, [None, offsets, zeros])
    assert column_as(pa.chunked_array([texts[2:]]), pa.field("v", pa.binary())).to_pylist() == [b"\0"]
    chunked = pa.table({"v": pa.chunked_array([texts[:1].cast(pa.binary())] * 3)})
    assert reorderable(chunked)["v"].type == pa.large_binary()


WHOLE = {
    "bytes": (np.array([b"a\0b", b"\0c"]), [b"a\0b", b"\0c"]),
    "text": (np.array(["a\0b", "c"]), ["a\0b", "c"]),
    "tens": (np.array([1, 2], "timedelta64[10s]"), [dt.timedelta(seconds=10), dt.timedelta(seconds=20)]),
    "series": (pl.Series([1001, None], dtype=pl.Datetime("ns")), [FINE, None]),
}


@pytest.mark.parametrize("name", WHOLE)
def test_columns_of_other_libraries_are_stored_whole(client: tamp.Client, name: str) -> None:
    client.create_table(table := f"whole_{name}", KEYS, sort_by=["k"])
    client.append(table, of(WHOLE[name][0]))
    assert read(client, table)["v"].to_pylist() == WHOLE[name][1]


@pytest.mark.parametrize("name", ["order", "nested_order", "enum", "period", "tensor", "system", "calendar"])
def test_marked_rows_can_be_written_back(client: tamp.Client, name: str) -> None:
    other, rows, _ = CONFLICTS[name]
    for table, written in (f"unlike_{name}", other), (f"back_{name}", rows):
        client.create_table(table, written.schema, sort_by=["k"])
        client.append(table, written)
    with client.snapshot(table) as snapshot:
        client.replace(snapshot, before := snapshot.dataset().to_table())
    client.append(table, before)
    assert read(client, table) == pa.concat_tables([before, before])
    if name != "calendar":  # A table with no mark takes the plain values.
        with pytest.raises(tamp.BadDataError, match="mark"):
            client.append(f"unlike_{name}", before)


def test_int96_times_are_written_beside_others(
    client: tamp.Client, table: str, command: Command, tmp_path: Path
) -> None:
    times = [dt.datetime.fromisoformat(text) for text in ("1969-12-31T23:59:59.999999", "9999-12-31T01:02:03")]
    rows = pa.table({"k": [1, 2], "new": times, "old": times, "listed": [[None, *times], None]})
    client.create_table(table, rows.select(["k", "new"]).schema, sort_by=["k"], policy={"fan_in": 2})
    assert "Committed" in put(command, table, rows.drop_columns("new"), tmp_path, use_deprecated_int96_timestamps=True)
    client.append(table, rows)
    assert merged(client, table).take([1, 3]).to_pylist() == rows.to_pylist()


def test_int96_nanoseconds_are_filtered_and_kept(
    client: tamp.Client, table: str, command: Command, tmp_path: Path
) -> None:
    rows = pa.table({"k": range(4), "at": pa.array([1001, 1000, None, -1], pa.timestamp("ns"))})
    client.create_table(table, KEYS, sort_by=["k"], newest_wins=True)
    put(command, table, rows, tmp_path, use_deprecated_int96_timestamps=True)
    client.append(table, rows[:2].set_column(0, "k", [[4, 0]]))
    at = "'1970-01-01T00:00:00.000001"
    for where, keys in {f"at = {at}001'": [4], f"at <= {at}'": [0, 1, 3], f"at > {at}' OR k = 2": [2, 4]}.items():
        scanned = [json.loads(line)["k"] for line in command("scan", table, "--where", where).splitlines()]
        assert sorted(read(client, table, where=where)["k"].to_pylist()) == scanned == keys
    with client.snapshot(table) as snapshot:
        with pytest.raises(tamp.BadDataError, match="nanoseconds"):
            client.replace(snapshot, snapshot.dataset().to_table())
        client.replace(snapshot, rows, remove_rows=True)


def test_a_refused_write_leaves_the_schema(client: tamp.Client, table: str, command: Command) -> None:
    wider, now = pa.table(of([1, 2])), int(dt.datetime.now(dt.UTC).timestamp())
    client.create_table(table, KEYS, sort_by=["k"])
    with client.snapshot(table) as stale, pytest.raises(tamp.ConflictError):
        client.append(table, wider.select(["k"]), producer="p", sequence=1, window=now)
        client.replace(stale, wider, window=now)
    for sequence in 1, 3:
        with pytest.raises(tamp.Error, match="sequence"):
            client.append(table, wider, producer="p", sequence=sequence, window=now)
    assert "failed" not in command("table", "retain", table, "7d", "--window-length=1h", "--yes")
    with pytest.raises(tamp.RefusedError, match="expired"):
        client.append(table, wider, window=now - 10**7)
    assert read(client, table).schema == KEYS


def test_a_refused_replacement_leaves_the_schema(
    client: tamp.Client, table: str, command: Command, tmp_path: Path
) -> None:
    wider, guard = pa.table(of([1, 2])), str(tmp_path / "guard")
    client.create_table(table, KEYS, sort_by=["k"])
    command("scan", table, "--guard", guard)
    client.append(table, wider.select(["k"]))
    pq.write_table(wider, tmp_path / "rows")
    assert "after it was read" in command("put", table, str(tmp_path / "rows"), "--replace", guard)
    assert read(client, table).schema == KEYS
    command("pause", table)
    client.delete_rows(table, tamp.column("k") == 1)
    with client.snapshot(table) as snapshot, pytest.raises(tamp.ConflictError, match="deletion 1"):
        client.replace(snapshot, wider)
    assert read(client, table).schema == KEYS


def before_the_first_commit(client: tamp.Client, monkeypatch: pytest.MonkeyPatch, rival: Callable[[], object]) -> None:
    """Runs a rival's write once the client's next write has done all but commit."""
    write = client._writer.write

    def write_and_yield(*arguments: Any) -> Any:
        monkeypatch.undo()
        runs = write(*arguments)
        rival()
        return runs

    monkeypatch.setattr(client._writer, "write", write_and_yield)


def test_a_write_that_is_refused_at_the_last_moment_leaves_no_column(
    client: tamp.Client, table: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    client.create_table(table, KEYS, sort_by=["k"])
    before_the_first_commit(client, monkeypatch, lambda: client.append(table, pa.table({"k": [1]})))
    with client.snapshot(table) as snapshot, pytest.raises(tamp.ConflictError):
        client.replace(snapshot, pa.table(of([1, 2])))
    assert read(client, table).schema == KEYS


def test_a_write_whose_rival_adds_another_column_first_keeps_both(
    client: tamp.Client, table: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    client.create_table(table, KEYS, sort_by=["k"])
    before_the_first_commit(client, monkeypatch, lambda: client.append(table, pa.table({"k": [1], "a": ["x"]})))
    client.append(table, pa.table({"k": [2], "b": [2.5]}))
    assert read(client, table).sort_by("k").to_pylist() == [
        {"k": 1, "a": "x", "b": None},
        {"k": 2, "a": None, "b": 2.5},
    ]


def test_a_column_that_was_added_again_is_refused(
    client: tamp.Client, table: str, command: Command, tmp_path: Path
) -> None:
    def numbered(**ids: int) -> pa.Table:
        fields = [pa.field(name, pa.int64(), metadata={"PARQUET:field_id": str(id)}) for name, id in ids.items()]
        return pa.table([[1]] * len(ids), schema=pa.schema(fields))

    command("table", "create", table, "--format=parquet", "--append-only", '--format-options={"sort_by":["k"]}')
    client.create_table(table + "_too", numbered(k=1, v=2).schema, sort_by=["k"])
    for rows in numbered(k=1, v=2), numbered(k=1, new=2, v=3), numbered(k=7, v=9):
        assert "Committed" in put(command, table, rows, tmp_path)
    for name in table, table + "_too":
        assert "added again" in put(command, name, numbered(k=1, v=5), tmp_path)
        with pytest.raises(tamp.BadDataError, match="added again"):
            client.append(name, numbered(k=1, v=5))


@pytest.mark.parametrize("ends", [{"key": 2}, {"min_key": (2, "b")}, {"max_key": 1}])
def test_pyarrows_union_cannot_forget_a_range_of_keys(client: tamp.Client, ends: dict[str, Any]) -> None:
    table, rows = f"fenced_{min(ends)}", pa.table(of(["a", "b"]))
    client.create_table(table, rows.schema, sort_by=["k", "v"])
    client.append(table, rows)
    with client.snapshot(table, **ends) as snapshot:
        dataset = snapshot.dataset()
        assert (
            len(dataset.files)
            == dataset.count_rows()
            == ds.dataset(rows).join(dataset, "k", join_type="left semi").count_rows()
            == 1
        )
        with pytest.raises(OSError, match="tamp.union"):
            ds.UnionDataset(dataset.schema, [dataset]).to_table()


@pytest.mark.parametrize("ends", [{}, {"min_key": 0}])
def test_pyarrows_union_cannot_forget_a_where(client: tamp.Client, ends: dict[str, Any]) -> None:
    table = f"fenced_where_{len(ends)}"
    rows = pa.table({"k": [1, 2, 3, 4], "v": [1, 2, 3, None], "s": list("abcd"), "b": [True, False, None, True]})
    client.create_table(table, rows.schema, sort_by=["k"])
    client.append(table, rows)
    own = (ds.field("k") > 0) & (ds.field("v") > 0) & (ds.field("s") >= "a") & ds.field("b").is_valid()
    counts = {"v = 2": 1, "v != 2": 2, "v IS NULL": 1, "v IS NULL OR v = 2": 2, "v IN (1, 3)": 2, "b = true": 2}
    for where, count in (counts | {"s IN ('a', 'c')": 2, "s != 'b'": 3, "s > 'c' OR v < 2": 2}).items():
        with client.snapshot(table, where=where, **ends) as snapshot:
            dataset = snapshot.dataset()
            assert dataset.count_rows() == len(dataset.sort_by("k").to_table()) == count, where
            for wanted in None, own:
                with pytest.raises(OSError, match="tamp.union"):
                    print(where, wanted, ds.UnionDataset(dataset.schema, [dataset]).to_table(filter=wanted))


@pytest.mark.parametrize("where", [f"v IN {tuple(range(0, 100, 2))}", "u = x'6162'"], ids=["long", "bytes"])
def test_pyarrows_union_cannot_forget_a_where_by_filtering_the_same_column(client: tamp.Client, where: str) -> None:
    table, rows = f"shut_{where[0]}", pa.table(of([98, 99]) | {"u": pa.array([b"ab", b"cd"], pa.binary(2))})
    own = (ds.field("v") > 90) & ds.field("u").is_valid()
    client.create_table(table, KEYS, sort_by=["k"])
    client.append(table, rows)
    with client.snapshot(table, where=where, min_key=0) as snapshot:
        whole = snapshot.dataset()
        for dataset in whole.replace_schema(whole.schema), whole.filter(ds.field("k") > 0), whole:
            with pytest.raises(OSError, match="tamp.union"):
                ds.UnionDataset(snapshot.schema, [dataset]).count_rows(filter=own)
            assert dataset.count_rows(filter=own) == len(dataset.head(5)) == len(dataset.sort_by("k").to_table()) == 1
            assert ds.Scanner.from_dataset(dataset).to_table() == dataset.to_table() == rows[:1]


def replay_as_minus_one(command: Command, table: str, folder: Path, *, is_widened: bool) -> str:
    def put_at(sequence: int, values: pa.Array) -> str:
        pq.write_table(pa.table(of(values)), folder / "rows")
        return command("put", table, str(folder / "rows"), "--producer=p", f"--sequence={sequence}")

    command("table", "create", table, "--format=parquet", "--append-only", '--format-options={"sort_by":["k"]}')
    put_at(1, pa.array([0, 2**32 - 1], pa.uint32()))
    if is_widened:
        put_at(2, pa.array([0, 0]))
    return put_at(1, pa.array([0, -1]))


def test_a_negative_number_is_no_replay_of_an_unsigned_one(table: str, command: Command, tmp_path: Path) -> None:
    assert "cannot tell" in replay_as_minus_one(command, table, tmp_path, is_widened=False)


def test_nor_is_it_once_the_column_has_widened(table: str, command: Command, tmp_path: Path) -> None:
    assert "cannot tell" in replay_as_minus_one(command, table, tmp_path, is_widened=True)
    first, again = (command("put", table, str(tmp_path / "rows"), "--producer=p", "--sequence=3") for _ in range(2))
    assert "Committed" in first
    assert not again.startswith("failed")


def test_a_snapshot_of_nulls_can_be_filtered_by_floats(client: tamp.Client, table: str) -> None:
    nullable = {"s": [None, "x"], "b": [None, True], "u": pa.array([None, b"ab"], pa.binary(2)), "t": [None, NOON]}
    rows = pa.table(of([1.5, 2.5]) | nullable)
    client.create_table(table, rows.schema, sort_by=["k"])
    client.append(table, rows)
    for name in nullable:
        with client.snapshot(table, where=f"{name} IS NULL") as snapshot:
            assert len(snapshot.dataset().to_table(filter=ds.field("v") > 1)) == 1
            with pytest.raises(OSError, match="tamp.union"):
                ds.UnionDataset(snapshot.schema, [snapshot.dataset()]).to_table()


def test_a_writer_replaces_cells_beside_an_open_deletion(
    client: tamp.Client, table: str, command: Command, monkeypatch: pytest.MonkeyPatch
) -> None:
    def as_a_writer(method: str, path: str, *others: Any, **options: Any) -> Any:
        if path.endswith("/deletions"):
            raise tamp.RefusedError("DENIED", "it takes an admin")
        return call(method, path, *others, **options)

    call = client._nodes.call
    client.create_table(table, KEYS, sort_by=["k"])
    client.append(table, {"k": [1, 2]}, partition=["a", "b"])
    command("pause", table)
    client.delete_rows(table, tamp.column("k") == 1, partition="a")
    monkeypatch.setattr(client._nodes, "call", as_a_writer)
    with client.snapshot(table, partition="b") as snapshot:
        client.replace(snapshot, pa.table(of([1, 2])))
    assert read(client, table).schema.names == ["k", "v"]
