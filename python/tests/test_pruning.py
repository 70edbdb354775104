"""A filter opens only the files that may have its rows, and gives the rows that it would give with all of them."""

import base64
import datetime as dt
import json
import math
import random
import uuid
from collections.abc import Callable
from decimal import Decimal
from pathlib import Path
from typing import Any

import duckdb
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import tamp
from tamp._opening import Opener

Command = Callable[..., str]
HOUR = dt.timedelta(hours=1)
START = dt.datetime(2026, 3, 1, tzinfo=dt.UTC)
UNMERGED = {"own_planner": True}


@pytest.fixture
def opened(monkeypatch: pytest.MonkeyPatch) -> list[str]:
    paths, real = [], Opener.open

    def noting(opener: Opener, file: tamp.File, parquet: Any, **options: Any) -> Any:
        paths.append(file.path)
        return real(opener, file, parquet, **options)

    monkeypatch.setattr(Opener, "open", noting)
    return paths


@pytest.mark.parametrize(("unit", "tied"), [("us", True), ("ms", False)])
def test_sql_opens_only_its_hour(client: tamp.Client, opened: list[str], unit: str, tied: bool) -> None:
    table, times = f"hours_{unit}", [START + HOUR * n / 2 for n in range(20)]
    rows = pa.table({"tenant": [1, 9, 10] * 20, "at": pa.array(sorted(times * 3), pa.timestamp(unit, "UTC"))})
    rows = rows.append_column("n", pa.array(range(60)))
    if tied:
        client.create_table(
            table, rows.schema, sort_by=["n"], partition_by="tenant", window_by="at", window_length=HOUR
        )
        client.append(table, rows)
    else:
        client.create_table(table, rows.schema, sort_by=["tenant"])
        client.append(table, rows, partition=rows["tenant"].cast("string"), window=tamp.windows_of(rows["at"], HOUR))
    hour = """"at" >= '2026-03-01 04:00:00Z' AND "at" < '2026-03-01 05:00:00Z'"""
    with client.snapshot(table) as snapshot:
        # The snapshot is no longer the table's version.
        client.append(table, rows[24:25])
        sql = snapshot.duckdb().sql
        assert (len(snapshot.files), opened) == (30, [])
        assert sql(f"SELECT sum(n) FROM {table} WHERE {hour} AND tenant = 10").fetchall() == [(26 + 29,)]
        assert len(opened) == 1
        assert sql(f"SELECT sum(n) FROM {table} WHERE {hour}").fetchall() == [(sum(range(24, 30)),)]
        assert len(opened) == 3
        listed = """"at" IN ('2026-03-01 04:00:00Z', '2026-03-01 04:30:00.0001Z', '2026-03-01 06:30:00Z')"""
        assert sql(f"SELECT count(*) FROM {table} WHERE {listed}").fetchall() == [(6,)]
        assert sql(f"SELECT count(*) FROM {table}").fetchall() == [(60,)]
    with client.snapshot(table, where=f"{hour} AND tenant IN (9, 10) AND n != 25") as snapshot:
        assert (len(snapshot.files), sorted(snapshot.pandas()["n"])) == (2, [26, 28, 29])
        with pytest.raises(ValueError, match="whole"):
            client.replace(snapshot, rows[:0])
    with pytest.raises(tamp.RefusedError, match='no column "other"'):
        client.snapshot(table, where="other = 1")


def test_a_skipped_file_uncovers_no_older_row(client: tamp.Client, table: str, command: Command) -> None:
    old = pa.table({"k": [1, 2], "v": [5, 5]})
    client.create_table(table, old.schema, sort_by=["k"], newest_wins=True, policy=UNMERGED)
    client.choose_bounds(table, ["v"])
    for rows in old, pa.table({"k": [1], "v": [9]}), pa.table({"k": [7], "v": [5]}):
        client.append(table, rows)
    where = "v = 5 AND k < 5"
    with client.snapshot(table) as whole, client.snapshot(table, where=where) as chosen:
        assert whole.duckdb().sql(f"SELECT k FROM {table} WHERE {where}").fetchall() == [(2,)]
        assert (len(chosen.files), chosen.polars()["k"].to_list()) == (2, [2])
    assert json.loads(command("scan", table, "--where", where)) == {"k": 2, "v": 5}
    assert "bounds of v." in command("table", "bounds", table)
    assert "bounds of no column" in command("table", "bounds", table, "--none")
    assert 'no column "w"' in command("table", "bounds", table, "w")


LONG = "x" * 47
VALUES: list[tuple[pa.DataType, list[Any]]] = [
    (pa.int8(), [-128, -1, 0, 1, 127]),
    (pa.int64(), [-(2**63) + 1, -257, -256, 255, 256, 2**63 - 1]),
    (pa.uint32(), [0, 2**31 - 1, 2**31, 2**32 - 1]),
    (pa.uint64(), [0, 2**63 - 1, 2**63, 2**64 - 1]),
    (pa.bool_(), [False, True]),
    (pa.float32(), [-math.inf, -1.5, -0.0, 0.0, 0.1, math.nan]),
    (pa.float64(), [-1e300, -0.0, 0.1, math.inf, math.nan]),
    (pa.decimal128(9, 2), [Decimal(text) for text in ("-2.57", "-2.56", "0", "1.28", "9999999.99")]),
    (pa.decimal128(38, 0), [Decimal(-(10**37)), Decimal(-1), Decimal(2**64), Decimal(10**37)]),
    (pa.string(), ["", "a", "it's", LONG, LONG + "éa", LONG + "éb", "é"]),
    (pa.uuid(), [uuid.UUID(int=n) for n in (0, 255, 2**120, 2**126)]),
    (pa.date32(), [dt.date(1969, 12, 31), dt.date(1970, 1, 1), dt.date(2026, 3, 1)]),
    (pa.time64("us"), [dt.time(0), dt.time(0, 0, 0, 1), dt.time(23, 59)]),
    (pa.timestamp("ms", "Europe/Paris"), [START.replace(year=1960), START, START + dt.timedelta(milliseconds=1)]),
    (pa.timestamp("us", "Asia/Kolkata"), [START, START + dt.timedelta(microseconds=1), START + HOUR]),
    (pa.timestamp("ns"), [START.replace(tzinfo=None) + HOUR * n for n in range(3)]),
]


def random_filter(draw: random.Random, columns: dict[str, list[Any]], depth: int = 0) -> str:
    if draw.random() < 0.4 - depth / 5:
        parts = (random_filter(draw, columns, depth + 1) for _ in range(2))
        return draw.choice(["(", "NOT ("]) + draw.choice([" AND ", " OR "]).join(parts) + ")"
    name = draw.choice(list(columns))
    values = draw.choices(columns[name], k=2)
    a, b = (str(value) if isinstance(value, int) else "'" + str(value).replace("'", "''") + "'" for value in values)
    comparisons = [f"{sign} {a}" for sign in ("=", "!=", "<", "<=", ">", ">=")]
    return f"{name} {draw.choice([*comparisons, f'IN ({a}, {b})', f'NOT IN ({a}, {b})', 'IS NULL', 'IS NOT NULL'])}"


@pytest.mark.parametrize("seed", range(0, len(VALUES), 2))
def test_every_reader_agrees_with_duckdb(client: tamp.Client, command: Command, tmp_path: Path, seed: int) -> None:
    draw, table = random.Random(seed), f"filtered_{seed}"
    kinds = {name: VALUES[(seed + 5 * n) % len(VALUES)] for n, name in enumerate("abcd")}

    def some(kind: pa.DataType, values: list[Any]) -> pa.Array:
        few = draw.choices([None, *(getattr(value, "bytes", value) for value in values)], k=draw.choice([1, 2]))
        return pa.array(draw.choices(few, k=3), kind)

    batches = [
        pa.table({"id": range(n, n + 3)} | {name: some(*kind) for name, kind in kinds.items()}) for n in range(0, 24, 3)
    ]
    batches[0] = batches[0].drop_columns("d")
    for name in table, f"{table}_put":
        client.create_table(name, batches[1].schema, sort_by=["a", "b"], policy=UNMERGED)
        client.choose_bounds(name, ["c", "d"])
    for batch in batches:
        client.append(table, batch)
    model = duckdb.connect(config={"autoinstall_known_extensions": False})
    model.from_arrow(pa.concat_tables(batches, promote_options="default")).create(table)

    skipped = 0
    with client.snapshot(table) as whole:
        view = whole.duckdb()
        for number in range(15):
            where = random_filter(draw, {name: values for name, (_, values) in kinds.items()})
            query = f"SELECT id FROM {table} WHERE {where} ORDER BY id"
            expected = [row for (row,) in model.sql(query).fetchall()]
            assert [row for (row,) in view.sql(query).fetchall()] == expected, where
            with client.snapshot(table, where=where) as chosen:
                assert sorted(chosen.dataset().to_table()["id"].to_pylist()) == expected, where
                assert sorted(chosen.polars(["id"])["id"]) == expected, where
                skipped += len(batches) - len(chosen.files)
            if number < 6:
                lines = command("scan", table, "--where", where).splitlines()
                assert sorted(json.loads(line)["id"] for line in lines) == expected, where
        for number, file in enumerate(whole.files):
            pq.write_table(
                pq.ParquetFile(file.path, filesystem=whole.filesystem).read(), tmp_path / f"{number}.parquet"
            )
    assert skipped > 15

    assert "failed" not in command("put", f"{table}_put", *map(str, sorted(tmp_path.iterdir())))
    ours, gos = (
        sorted(
            base64.b64decode(file["bounds"])
            for line in command("files", name, "--json").splitlines()
            for file in json.loads(line)["files"]
        )
        for name in (table, f"{table}_put")
    )
    assert ours == gos


@pytest.mark.parametrize("column", ["k", "f"])
def test_a_long_list_of_values_is_one_test(client: tamp.Client, column: str) -> None:
    table, rows = f"long_list_{column}", pa.table({"k": range(40_000), "f": pa.array(range(40_000), pa.float64())})
    client.create_table(table, rows.schema, sort_by=["k"])
    client.append(table, rows)
    wanted = [n for n in range(36_000 if column == "k" else 22_000) if n % 3 < 2]
    with client.snapshot(table, where=f"{column} IN ({','.join(map(str, wanted))})") as snapshot:
        assert snapshot.dataset().to_table()["k"].to_pylist() == wanted


@pytest.mark.parametrize("terms", [900, 1500])
def test_sql_may_have_a_long_chain_of_ors(client: tamp.Client, terms: int) -> None:
    table, rows = f"chain_{terms}", pa.table({"k": range(5000)})
    client.create_table(table, rows.schema, sort_by=["k"])
    client.append(table, rows)
    with client.snapshot(table) as snapshot:
        chain = " OR ".join(f"k = {3 * n}" for n in range(terms))
        assert snapshot.duckdb().sql(f"SELECT count(*) FROM {table} WHERE {chain}").fetchall() == [(terms,)]
