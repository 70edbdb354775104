"""Appends that could not be merged faithfully are refused, and the others merge."""

import datetime as dt
import json
from decimal import Decimal
from typing import Any

import pandas as pd
import polars as pl
import pyarrow as pa
import pytest
from test_types import merged

import tamp


def frame(values: Any) -> pa.Table:
    return pa.table(pd.DataFrame({"k": range(len(values)), "v": values}))


def column(values: list[Any], kind: Any = None, **field: Any) -> pa.Table:
    array = pa.array(values, kind)
    return pa.table({"k": range(len(values))}).append_column(pa.field("v", array.type, **field), [array])


def levels(order: str) -> pa.Table:
    return frame(pd.Categorical(["b", "a"], list(order), ordered=True))


def enum(categories: list[str]) -> pa.Table:
    return pl.DataFrame({"k": [1], "v": pl.Series(["a"], dtype=pl.Enum(categories))}).to_arrow()


def periods(unit: str) -> pa.Table:
    return frame(pd.period_range("2024-03-05", periods=2, freq=unit))


def tensors(*shape: int) -> pa.Table:
    kind = pa.fixed_shape_tensor(pa.int32(), shape)
    return pa.table({"k": [1], "v": kind.wrap_array(pa.array([range(6)], kind.storage_type))})


def places(**more: Any) -> pa.Table:
    geo = {"version": "1.1.0", "primary_column": "v", "columns": {"v": {"encoding": "WKB", **more}}}
    return column([b"point"]).replace_schema_metadata({"geo": json.dumps(geo)})


def nested(rows: pa.Table) -> pa.Table:
    return rows.set_column(1, "v", pa.StructArray.from_arrays([rows["v"].chunk(0)], ["inner"]))


CONFLICTS = {
    "order": (levels("cba"), levels("abc"), "ordered 1;c1;b1;a"),
    "nested_order": (nested(levels("cba")), nested(levels("abc")), '"v.inner" has the mark "ordered'),
    "enum": (enum(["a"] + [f"é{i}" for i in range(99)]), enum(["a", "b"]), "enum 1;a1;b"),
    "period": (periods("D"), periods("M"), "pandas.period"),
    "period_and_integer": (periods("D"), column([5]), "pandas.period"),
    "tensor": (tensors(2, 3), tensors(3, 2), "shape"),
    "no_tensor": (tensors(2, 3), pa.table({"k": [1]}), "cannot be null"),
    "system": (places(crs={"name": "b", "axes": [1.5]}), places(crs={"id": {"authority": "A", "code": 1}}), "A:1"),
    "calendar": (
        column([dt.date.min]),
        column([dt.date.min]).replace_schema_metadata({"org.apache.spark.version": "2.4.8"}),
        "julian",
    ),
}


@pytest.mark.parametrize("name", CONFLICTS)
def test_values_that_mean_something_else_are_refused(client: tamp.Client, name: str) -> None:
    table, (first, other, cause) = f"marks_{name}", CONFLICTS[name]
    client.create_table(table, first.schema, sort_by=["k"], policy={"fan_in": 2})
    client.append(table, first)
    with pytest.raises(tamp.BadDataError, match=cause):
        client.append(table, other)
    client.append(table, first)
    assert merged(client, table).num_rows == 2 * first.num_rows


WIDENINGS = {
    "nullable": (column([1], nullable=False), column([None], pa.int64()), [1, None]),
    "struct": (column([{"a": 1}]), column([{"b": "x", "a": 2}]), [{"a": 1, "b": None}, {"a": 2, "b": "x"}]),
    "listed_struct": (column([[{"a": 1}]]), column([[{"b": 2}]]), [[{"a": 1, "b": None}], [{"a": None, "b": 2}]]),
    "decimal": (column([Decimal(1)], pa.decimal32(9, 2)), column([Decimal(-2)], pa.decimal128(9, 2)), [1, -2]),
    "pairs": (column([[1, 2]], pa.list_(pa.int64(), 2)), pa.table({"k": [0]}), [[1, 2], None]),
}


@pytest.mark.parametrize("name", WIDENINGS)
def test_a_column_widens_to_hold_both(client: tamp.Client, name: str) -> None:
    first, second, want = WIDENINGS[name]
    before, after = f"unmerged_{name}", f"merged_{name}"
    for table, fan_in in (before, 10), (after, 2):
        client.create_table(table, first.schema, sort_by=["k"], policy={"fan_in": fan_in})
        client.append(table, first)
        client.append(table, second)
    with client.snapshot(before) as snapshot:
        assert snapshot.dataset().to_table()["v"].to_pylist() == want
    assert merged(client, after)["v"].to_pylist() == want
