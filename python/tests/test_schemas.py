"""A table has one schema, which every writer is held to."""

import runpy
from collections.abc import Callable
from pathlib import Path
from typing import Any

import pandas as pd
import polars as pl
import pyarrow as pa
import pyarrow.dataset as ds
import pyarrow.parquet as pq
import pytest
from test_readable import stored
from test_types import merged
from test_values import create, read

import tamp
from tamp import _writing

Command = Callable[..., str]
# Go's tests run the same.
SHARED = runpy.run_path(str(Path(__file__).parents[2] / "format/parquet/testdata/cases.py"))


@pytest.mark.parametrize("writer", ["append", "put"])
@pytest.mark.parametrize("name", SHARED["CASES"])
def test_a_shared_case(client: tamp.Client, command: Command, name: str, writer: str, tmp_path: Path) -> None:
    table, case = f"{writer}-{name}", SHARED["CASES"][name]
    command("table", "create", table, "--format=parquet", "--append-only", '--format-options={"sort_by":["k"]}')

    def refusal_of(rows: pa.Table) -> str:
        if writer == "put":
            pq.write_table(rows, tmp_path / "rows.parquet")
            outcome = command("put", table, str(tmp_path / "rows.parquet"))
            return "" if outcome.startswith("Committed") else outcome
        try:
            client.append(table, rows)
        except tamp.BadDataError as refusal:
            return str(refusal)
        return ""

    *earlier, last = map(refusal_of, case.writes)
    assert not any(earlier) and case.refusal in last and bool(last) == bool(case.refusal), [*earlier, last]
    SHARED["check"](name, stored(client, table))
    before = sorted(map(repr, read(client, table)))
    command("table", "merge", table)
    assert sorted(map(repr, merged(client, table).to_pylist())) == before
    SHARED["check"](name, stored(client, table))


@pytest.mark.parametrize("newest_wins", [False, True])
def test_narrower_files_are_read_in_the_wider_types(client: tamp.Client, newest_wins: bool) -> None:
    table = f"widened_{newest_wins}"
    narrow = pa.table({"k": [1, 2], "f": [0.5, 1.5]}, pa.schema({"k": pa.int8(), "f": pa.float32()}))
    client.create_table(table, narrow.schema, sort_by=["k"], newest_wins=newest_wins)
    client.append(table, narrow)
    with client.snapshot(table) as earlier:
        client.create_table(table, pa.schema({"k": pa.int32()}), sort_by=["k"], newest_wins=newest_wins)
        client.append(table, pa.table({"k": [2, 2**40], "f": [1e300, 0.1]}))
        assert earlier.dataset().to_table() == narrow
    with client.snapshot(table, min_key=2, max_key=2**39) as some, client.snapshot(table) as whole:
        assert some.dataset().to_table()["f"].to_pylist() == [1.5, 1e300][newest_wins:]
        assert whole.dataset().count_rows(ds.field("k") > 2**39) == 1
        assert whole.duckdb().sql(f"SELECT count(*) FROM {table} WHERE k < 1000").fetchall() == [(3 - newest_wins,)]


def test_a_dropped_column_is_hidden_and_then_discarded(client: tamp.Client, command: Command, table: str) -> None:
    create(client, table)
    client.append(table, pa.table({"k": [1], "old": ["a"], "kept": [5]}))
    with client.snapshot(table) as earlier:
        for _ in range(2):
            client.drop_columns(table, ["old"])
        assert list(earlier.pandas()) == ["k", "old", "kept"]
    assert read(client, table) == [{"k": 1, "kept": 5}]
    with pytest.raises(tamp.BadDataError, match="was dropped"):
        client.append(table, pa.table({"k": [2], "old": ["b"]}))
    for column, cause in ("k", "cannot be dropped"), ("absent", "no column"):
        with pytest.raises(tamp.BadDataError, match=cause):
            client.drop_columns(table, [column])
    client.append(table, pa.table({"k": [2]}))
    command("table", "merge", table)
    merged(client, table)
    assert pq.read_schema(pa.BufferReader(stored(client, table)[0])).names == ["k", "kept"]


def test_rows_are_written_again_if_another_writer_declares_first(
    client: tamp.Client, table: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    create(client, table)
    upload = _writing.Writer._upload

    def overtaken(*arguments: Any) -> Any:
        monkeypatch.undo()
        client.append(table, pa.table({"k": [1], "other": ["x"], "at": pa.array([1], pa.timestamp("us"))}))
        return upload(*arguments)

    monkeypatch.setattr(_writing.Writer, "_upload", overtaken)
    client.append(table, pa.table({"k": [2], "at": pa.array([5], pa.timestamp("ms"))}))
    assert merged(client, table)["at"].cast(pa.int64()).to_pylist() == [1, 5000]


def test_alike_batches_ask_about_their_schema_once(
    client: tamp.Client, table: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    frames = [pd.DataFrame({"k": range(count)}) for count in (1, 2, 3)]
    for name in "ab":
        create(client, table + name)
    client.append(table + "a", frames[0])
    call, asked = client._nodes.call, []

    def note(method: str, path: str, *rest: Any) -> Any:
        asked.append(path)
        return call(method, path, *rest)

    monkeypatch.setattr(client._nodes, "call", note)
    client.flush([tamp.Append(table + "a", frames[1]), tamp.Append(table + "b", frames[2])])
    assert set(asked) == {"/v1/batch"}


def test_a_table_has_ten_thousand_columns(client: tamp.Client, table: str) -> None:
    rows = pa.table({"k": [1]} | {f"label_{i}": [i] for i in range(9999)})
    create(client, table)
    client.append(table, rows)
    with pytest.raises(tamp.BadDataError, match="10001 columns"):
        client.append(table, pa.table({"k": [2], "more": [1]}))
    assert read(client, table) == rows.to_pylist()


def test_frames_get_their_own_types_back(client: tamp.Client, table: str) -> None:
    frame = pd.DataFrame(
        {
            "k": [1, 2],
            "month": pd.period_range("2027-01", periods=2, freq="M"),
            "level": pd.Categorical(["low", "high"], ["low", "mid", "high"], ordered=True),
        }
    )
    levels = pl.DataFrame({"k": [1, 2], "level": pl.Series(["low", "high"], dtype=pl.Enum(["low", "mid", "high"]))})
    for name, rows in (table, frame), (f"{table}-polars", levels):
        create(client, name)
        client.append(name, rows[:1])
        client.append(name, rows[1:])
    with client.snapshot(table) as snapshot, client.snapshot(f"{table}-polars") as other:
        pd.testing.assert_frame_equal(snapshot.pandas(["month", "level"]), frame[["month", "level"]])
        assert other.polars().equals(levels) and other.polars().schema == levels.schema
        assert other.polars(lazy=True).filter(pl.col("level") > "low").collect()["k"].to_list() == [2]


def test_the_elements_of_a_tensor_have_an_id(client: tamp.Client, table: str) -> None:
    rows = SHARED["tensors"](2, 3)
    client.create_table(table, rows.schema, sort_by=["k"])
    client.append(table, rows)
    file = pq.ParquetFile(pa.BufferReader(stored(client, table)[0]))
    assert file.read()["v"] == rows["v"]
    assert str(file.schema).count("field_id=-1") == 2  # The root, and the group that repeats.


def test_nulls_fit_a_struct_that_has_required_fields(client: tamp.Client, table: str) -> None:
    kind = pa.struct([pa.field("a", pa.int8(), nullable=False), pa.field("b", pa.list_(pa.string()), nullable=False)])
    create(client, table)
    client.append(
        table, pa.table({"k": [1], "v": pa.array([{"a": 1, "b": []}], kind), "l": pa.array([[]], pa.list_(kind))})
    )
    client.append(table, pa.table({"k": [2], "v": [None], "l": [[None]]}))
    assert read(client, table)[1] == {"k": 2, "v": None, "l": [None]}


def test_what_lies_under_a_null_is_passed_over(client: tamp.Client, table: str) -> None:
    create(client, table)
    client.append(
        table, pa.table({"k": [1], "v": pa.array([None], pa.struct({"a": pa.string(), "at": pa.timestamp("ms")}))})
    )
    no_category = pa.array([None], pa.struct({"a": pa.dictionary(pa.int8(), pa.string())}))
    finer_time = pa.StructArray.from_arrays([pa.array([1], pa.timestamp("ns"))], ["at"], mask=pa.array([True]))
    for hidden in no_category, finer_time:
        client.append(table, pa.table({"k": [1], "v": hidden}))
    assert read(client, table) == 3 * [{"k": 1, "v": None}]
