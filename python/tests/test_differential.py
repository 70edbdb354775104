"""Random tables are written, read, filtered, merged, cut and written back, and must always equal a plain list of rows.

SEEDS=100-500 in the environment tries those in place of the usual few.
"""

import contextlib
import datetime as dt
import json
import math
import operator
import os
import uuid
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path
from typing import Any

import numpy as np
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
import test_random_schemas
from random_rows import Drawer, Family
from scanned_rows import rows_of_scan
from test_random_schemas import assert_same, of_duckdb, write_with_pyarrow

import tamp
from tamp._columns import holds, plain

Row = dict[str, Any]
Choice = Callable[[Row], bool]
# One filter as text, as a predicate, and as a test of the model's rows.
Condition = tuple[str, tamp.Predicate, Choice]

SEEDS = range(*map(int, os.environ.get("SEEDS", "0-6").split("-")))
LEVELS = ["debug", "info", "warn", "error"]
# More rows than a scan has in a batch. They sort first, and the model leaves them out.
FILLER = 131_100
HOURS = [1_799_366_400, 1_799_370_000]
TESTS = {"=": operator.eq, "!=": operator.ne, "<": operator.lt, "<=": operator.le, ">": operator.gt, ">=": operator.ge}


class HardDrawer(Drawer):
    """Also draws matrices, maps by numbers, parts that have had only nulls, parts of seconds, and bytes of any length."""

    def _family(self, depth: int) -> Family:
        pick, shape = self.pick, self.pick.random()
        if shape < 0.15:
            return Family(lambda: pa.list_(pa.list_(pick.choice([pa.int32(), pa.int64()]), 2), 3))
        if shape < 0.3 and depth < 2:
            item = pick.choice([pa.null(), pa.struct({"n": pa.null()})])
            return Family(lambda: pa.list_(item))
        if 0.3 <= shape < 0.35 and depth:
            inner = self._family(depth - 1)
            return Family(lambda: pa.map_(pa.int32(), inner.draw()))
        return super()._family(depth)

    def _value(self, kind: pa.DataType, nulls: float, *, is_nested: bool = True) -> Any:
        if pa.types.is_null(kind):
            return None
        # One null would make a matrix a list of any size.
        has_matrix = holds(kind, lambda part: getattr(part, "list_size", 0) == 3)
        value = super()._value(kind, 0 if has_matrix else nulls, is_nested=is_nested)
        if value is None:
            return None
        if pa.types.is_map(kind) and kind.key_type == pa.int32():
            return [(ord(key), item) for key, item in value]
        if pa.types.is_timestamp(kind) or pa.types.is_time(kind):  # A table's unit is a millisecond at most.
            return value + self.pick.choice([0, 1, 999]) * {"s": 0, "ms": 1, "us": 10**3, "ns": 10**6}[kind.unit]
        if kind in (pa.binary(), pa.large_binary(), pa.binary_view()):
            return self.pick.choice([b"", b"\0", b"\0\0", b"\xff", b"\xff" * 70 + value, value])
        return value

    def _array(self, kind: pa.DataType, count: int) -> pa.Array:
        """pyarrow's cast to an extension would spoil the nulls beside it, so those are left out."""
        if holds(kind, lambda part: isinstance(part, pa.BaseExtensionType)) and holds(kind, pa.types.is_null):
            return pa.nulls(count)
        return super()._array(kind, count)

    def rows(self) -> pa.Table:
        rows = self.batch(only_common=False)
        small = [self.pick.randrange(4) for _ in range(len(rows))]
        more = {
            "tenant": pa.array(self.pick.choices("ab", k=len(rows))),
            "level": pa.DictionaryArray.from_arrays(pa.array(small, pa.int8()), LEVELS, ordered=True),
            "user": pa.array([uuid.UUID(int=n << 100).bytes for n in small], pa.binary(16)),
            "tick": pa.array([1000 + n for n in small], pa.time64("ns")),
            "fine": pa.array([1000 + n for n in small], pa.timestamp("ns")),
            "small": pa.array(small),
            "coded": pa.array(small).dictionary_encode(),
            "time": pa.array([self.pick.choice(HOURS) + n for n in small], pa.timestamp("s")),
            "tensor": pa.FixedShapeTensorArray.from_numpy_ndarray(np.outer(rows["id"], range(4)).reshape(-1, 2, 2)),
        }
        for name, values in more.items():
            rows = rows.append_column(name, values)
        return rows[self.pick.randrange(len(rows)) // 2 :]


def by_id(rows: Iterable[Row]) -> dict[int, Row]:
    """Some readers show a time in UTC, with no zone."""

    def in_utc(value: Any) -> Any:
        if isinstance(value, dict):
            return {name: in_utc(member) for name, member in value.items()}
        if isinstance(value, list):
            return list(map(in_utc, value))
        return value.replace(tzinfo=None) if isinstance(value, dt.datetime) else value

    return dict(in_utc(test_random_schemas.by_id(rows)))


def rank(name: str, row: Row) -> Any:
    """Orders a column's values. Python's times have no nanoseconds, so two columns go by the number that they were made of."""
    value = row.get("small" if name in ("level", "tick") and name in row else name)
    return None if value is None else (1, 0) if isinstance(value, float) and math.isnan(value) else (0, value)


def as_sql(value: Any) -> str:
    if isinstance(value, dt.timedelta):
        return f"'{int(value.total_seconds())}s'"
    if isinstance(value, dt.datetime) and value.tzinfo:
        value = value.astimezone(dt.UTC)
    return f"x'{value.hex()}'" if isinstance(value, bytes) else str(value) if isinstance(value, bool) else f"'{value}'"


def literal(name: str, row: Row) -> tuple[Any, str]:
    """Returns a row's value as a program would give it, and as text."""
    value, text = row[name], as_sql(row[name].encode() if isinstance(row[name], str) else row[name])
    if name == "tick":
        return pa.scalar(1000 + row["small"], pa.time64("ns")), f"'00:00:00.00000100{row['small']}'"
    return uuid.UUID(bytes=value) if name == "user" else value, text


def as_flags(chosen: dict[str, Any]) -> list[str] | None:
    """Returns None for keys that a command line cannot spell."""
    flags = ["--where=id >= 0" + (f" AND {chosen['where']}" if "where" in chosen else "")]
    for name in chosen.keys() - {"where"}:
        if isinstance(value := chosen[name], tuple | bytes) or value == "" or "\0" in str(value):
            return None
        flags.append(f"--{name.replace('_', '-')}={value.isoformat() if isinstance(value, dt.date) else value}")
    return flags


class History:
    def __init__(self, client: tamp.Client, command: Callable[..., str], seed: int, path: Path) -> None:
        self.client, self.command, self.table, self.path = client, command, f"differential_{seed}", path
        self.drawer, self.newest_wins = HardDrawer(seed), seed % 3 == 0
        self.pick, self.has_windows = self.drawer.pick, seed % 2 == 0
        self.model: dict[int, Row] = {}
        self.written: list[pa.Table] = []
        # The first write decides how times are stored. Python reads INT96 in microseconds.
        self.has_int96 = False
        rule = "--newest-wins" if self.newest_wins else "--append-only"
        self.sort_by = ["id"] if seed % 4 == 1 else ["key", "id"]
        order = "--format-options=" + json.dumps({"sort_by": self.sort_by})
        ties = ["--partition-by=tenant", "--window-by=time", "--window-length=1h"][: 3 if self.has_windows else 1]
        self.run("table", "create", self.table, "--format=parquet", rule, order, *ties)
        self.follower = client.follow(self.table)

    def run(self, *arguments: str) -> str:
        output = self.command(*arguments)
        assert not output.startswith("failed"), output
        return output

    def noted(self, rows: pa.Table) -> pa.Table:
        self.written.append(rows)
        self.model |= {row["id"]: row for row in rows.to_pylist()}
        return rows

    def append(self) -> None:
        self.client.append(self.table, self.noted(self.drawer.rows()))

    def flush(self) -> None:
        def parts() -> Iterator[tamp.Append]:
            reused = np.zeros(99, "i8")
            for rows in self.drawer.rows(), self.drawer.rows():
                reused[: len(rows)] = rows["id"]
                yield tamp.Append(self.table, self.noted(rows).set_column(0, "id", pa.array(reused[: len(rows)])))

        self.client.flush(parts())

    def put(self) -> None:
        rows = self.noted(self.drawer.rows().drop_columns("level"))  # Its order needs a dictionary page.
        try:
            if self.pick.random() < 0.3 and not self.has_windows and not pa.types.is_timestamp(rows["key"].type):
                pq.write_table(rows, self.path, use_deprecated_int96_timestamps=True)
                self.has_int96 = len(self.written) == 1
            else:
                write_with_pyarrow(rows, self.path, self.pick)
        except pa.ArrowException:  # It cannot write a few nested types.
            self.client.append(self.table, rows)
        else:
            self.run("put", self.table, str(self.path))

    def fill(self) -> None:
        """Puts the rows of one append beyond the first batch of their row group."""
        rows = self.noted(self.drawer.rows())
        some = pa.concat_tables([rows[:1]] * 300).combine_chunks()
        filler = pa.concat_tables([some] * (FILLER // 300)).combine_chunks().set_column(0, "id", pa.arange(-FILLER, 0))
        self.client.append(self.table, pa.concat_tables([filler, rows]))

    def overwrite(self) -> None:
        if self.newest_wins:
            rows = self.pick.choice(self.written)[-2:]
            self.client.append(self.table, self.noted(rows.append_column("again", pa.repeat(True, len(rows)))))

    def condition(self) -> Condition:
        if self.pick.random() < 0.7:
            return self.comparison()
        (a, p, first), (b, q, second) = self.condition(), self.comparison()
        if self.pick.random() < 0.5:
            return f"({a} AND {b})", p & q, lambda row: first(row) and second(row)
        return f"NOT (NOT ({a}) AND NOT ({b}))", p | q, lambda row: first(row) or second(row)

    def comparison(self) -> Condition:
        with self.client.snapshot(self.table) as snapshot:
            kinds = {field.name: plain(field.type) for field in snapshot.schema}
        row, (sign, test) = self.pick.choice(list(self.model.values())), self.pick.choice(list(TESTS.items()))
        names = [
            n for n, kind in kinds.items() if row.get(n) is not None and not kind.num_fields and kind != "halffloat"
        ]
        name = self.pick.choice(sorted(names))
        quoted, column, shape = '"{}"'.format(name.replace('"', '""')), tamp.column(name), self.pick.random()
        if shape < 0.1:
            return f"{quoted} IS NULL", column.is_null(), lambda other: rank(name, other) is None
        if shape < 0.15:
            return f"{quoted} IS NOT NULL", column.is_not_null(), lambda other: rank(name, other) is not None
        if shape < 0.35:
            some = self.pick.choices([other for other in self.model.values() if other.get(name) is not None], k=3)
            values, texts = zip(*(literal(name, other) for other in some), strict=True)
            ranks = [rank(name, other) for other in some]
            return f"{quoted} IN ({', '.join(texts)})", column.isin(values), lambda other: rank(name, other) in ranks
        value, text = literal(name, row)
        return (
            f"{quoted} {sign} {text}",
            test(column, value),
            lambda other: rank(name, other) is not None and test(rank(name, other), rank(name, row)),
        )

    def check(self, wanted: Choice = lambda row: True, **chosen: Any) -> None:
        want = by_id(filter(wanted, self.model.values()))
        with self.client.snapshot(self.table, **chosen) as snapshot, snapshot.duckdb() as db:
            polars, pandas = snapshot.polars(), snapshot.pandas()
            found = {
                "dataset()": without_filler(snapshot.dataset().to_table()),
                "a union": without_filler(tamp.union([snapshot]).dataset().to_table()),
                "pandas()": without_filler(pa.table(pandas)),
            }
            if not chosen:
                with self.follower.current() as followed:
                    found["a follower"] = without_filler(followed.dataset().to_table())
            odd = [field.name for field in snapshot.schema if holds(field.type, is_shown_otherwise)] + ["fine"]
            others = {
                "polars()": polars.filter(polars["id"] >= 0).to_dicts(),
                "lazy polars": snapshot.polars(lazy=True).filter(pl.col("id") >= 0).collect().to_dicts(),
                "duckdb()": of_duckdb(db.sql(f"FROM {self.table} WHERE id >= 0")),
            }
        if flags := as_flags(chosen):
            scanned = rows_of_scan(self.run("scan", self.table, *flags), snapshot.schema)
            assert_same(by_id(scanned), want, f"tamp scan of {chosen}")
        if self.has_int96:
            want = {id: row | {"fine": row["fine"].floor("us")} for id, row in want.items()}
        for reader, rows in found.items():
            assert_same(by_id(rows), want, f"{reader} of {chosen}")
        for reader, rows in others.items():
            got, some = (by_id(row | dict.fromkeys(odd) for row in side) for side in (rows, want.values()))
            assert_same(got, some, f"{reader} of {chosen}")

    def filter(self) -> None:
        where, _, wanted = self.condition()
        try:
            self.check(wanted, where=where)
        except tamp.RefusedError as refusal:
            assert "categories have another order" in str(refusal)

    def seek(self) -> None:
        names = self.sort_by[: self.pick.randint(1, 2)]

        def place(row: Row) -> list[Any]:
            return [rank(name, row) for name in names]

        if keyed := [row for row in self.model.values() if place(row)[0] and not place(row)[0][0]]:
            rows = sorted(self.pick.choices(keyed, k=2), key=place)
            low, high = map(place, rows)
            least, most = (operator.itemgetter(*names)(row) for row in rows)
            self.check(lambda row: place(row)[0] and low <= place(row), min_key=least)
            if self.pick.random() < 0.5:
                self.check(lambda row: place(row)[0] and place(row) <= high, max_key=most)
            else:
                self.check(lambda row: place(row)[0] and low <= place(row) <= high, min_key=least, max_key=most)

    def read_cells(self) -> None:
        start = HOURS[1] if self.has_windows else 0
        late = dt.datetime.fromtimestamp(start, dt.UTC).replace(tzinfo=None)
        self.check(lambda row: row["tenant"] == "a" and row["time"] >= late, partition="a", min_window=start)

    def delete(self) -> None:
        where, predicate, goes = self.condition()
        print(where)
        try:
            self.client.delete_rows(self.table, predicate).wait(120)
        except tamp.RefusedError as refusal:
            assert "categories have another order" in str(refusal)
        else:
            self.model = {id: row for id, row in self.model.items() if not goes(row)}
        self.check()

    def merge(self) -> None:
        self.run("table", "merge", self.table)
        deadline = dt.datetime.now(dt.UTC) + dt.timedelta(minutes=2)
        while True:
            with self.client.snapshot(self.table) as snapshot:
                runs = {(file.partition, file.window, file.position) for file in snapshot.files}
                if len(runs) == len({run[:2] for run in runs}):
                    return
            assert dt.datetime.now(dt.UTC) < deadline, self.run("jobs", "--failing")

    def write_back(self) -> None:
        with self.client.snapshot(self.table) as snapshot:
            would_cut = self.has_int96 and any(row["small"] for row in self.model.values())
            with pytest.raises(tamp.BadDataError, match="INT96") if would_cut else contextlib.nullcontext():
                self.client.replace(snapshot, snapshot.dataset().to_table())


def is_shown_otherwise(kind: pa.DataType) -> bool:
    """polars or DuckDB gives these in a type of its own."""
    return bool(pa.types.is_map(kind) or pa.types.is_decimal256(kind) or kind == pa.duration("ns"))


def without_filler(rows: pa.Table) -> list[Row]:
    """Goes by slices, since pyarrow's filter is under test."""
    rows.validate(full=True)
    return [rows.slice(at, 1).to_pylist()[0] for at in np.flatnonzero(rows["id"].to_numpy() >= 0)]


@pytest.mark.parametrize("seed", SEEDS)
def test_a_table_is_its_list_of_rows(
    client: tamp.Client, command: Callable[..., str], seed: int, tmp_path: Path, request: pytest.FixtureRequest
) -> None:
    if seed % 5 == 0:
        request.getfixturevalue("relayed")
    h = History(client, command, seed, tmp_path / "input.parquet")
    writes = [h.fill if h.sort_by == ["id"] else h.append, h.flush, h.put]
    changes = [h.overwrite, h.filter, h.filter, h.seek, h.read_cells, h.delete, h.delete, h.merge, h.write_back]
    for step in *h.pick.sample(writes, 3), h.check, *h.pick.sample(changes, len(changes)), h.check:
        if not h.model and h.written:
            h.append()
        print(step.__name__)
        step()
