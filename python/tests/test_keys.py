"""For each type of sort column, a read by key gives what a filter of the whole table gives."""

import datetime as dt
import json
import random
import uuid
from collections.abc import Callable
from decimal import Decimal
from pathlib import Path
from typing import Any

import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from test_types import merged

import tamp
from tamp import _dataset, _opening, _seek

Command = Callable[..., str]
# Each makes values that rise with a number from -100 to 99.
KEYS: dict[str, tuple[pa.DataType, Callable[[int], Any]]] = {
    "bool": (pa.bool_(), lambda n: n > 0),
    "int8": (pa.int8(), int),
    "int64": (pa.int64(), lambda n: n << 56),
    "uint32": (pa.uint32(), lambda n: n + 100 << 24),
    "uint64": (pa.uint64(), lambda n: n + 100 << 56),
    "float32": (pa.float32(), lambda n: n / 8),
    "float64": (pa.float64(), lambda n: n / 10),
    "decimal-int32": (pa.decimal128(9, 2), lambda n: Decimal(n) / 4),
    "decimal-int64": (pa.decimal128(18, 2), lambda n: Decimal(n << 40) / 4),
    "decimal": (pa.decimal128(10, 2), lambda n: Decimal(n) / 4),
    "decimal256": (pa.decimal256(50, 0), lambda n: Decimal(n * 10**45)),
    "string": (pa.string(), lambda n: f"é{n + 100:03}"),
    "string-view": (pa.string_view(), lambda n: f"{n + 100:03}"),
    "categories": (pa.dictionary(pa.int32(), pa.string()), lambda n: f"{n + 100:03}"),
    "json": (pa.json_(), lambda n: f"{n + 200}"),
    "binary": (pa.binary(), lambda n: bytes([n + 100, 0, 255])),
    "fixed": (pa.binary(2), lambda n: bytes([n + 100, 0])),
    "uuid": (pa.uuid(), lambda n: uuid.UUID(int=n + 100 << 120).bytes),
    "date32": (pa.date32(), lambda n: 900 * n),
    "date64": (pa.date64(), lambda n: 86_400_000 * n),
    "time-s": (pa.time32("s"), lambda n: n + 100),
    "time-ns": (pa.time64("ns"), lambda n: 250 * (n + 100)),
    "timestamp-s": (pa.timestamp("s"), lambda n: n << 26),
    "timestamp-us": (pa.timestamp("us", "Asia/Tokyo"), int),
    "timestamp-ns": (pa.timestamp("ns"), lambda n: 250 * n),
    "timestamp-ns-zone": (pa.timestamp("ns", "Europe/Oslo"), lambda n: 250 * n),
    "duration-ms": (pa.duration("ms"), int),
    "duration-ns": (pa.duration("ns"), lambda n: 250 * n),
}


@pytest.mark.parametrize("name", KEYS)
def test_a_read_by_key_is_a_filter_of_the_table(
    client: tamp.Client, command: Command, name: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    for module, limit in (_dataset, "LEAST_BYTES"), (_seek, "LEAST_BYTES"), (_opening, "WHOLE_BYTES"):
        monkeypatch.setattr(module, limit, 0)
    (kind, make), pick, table = KEYS[name], random.Random(name), f"keys-{name}"
    assert not command(
        "table", "create", table, "--format", "parquet", "--format-options", '{"sort_by":["k"]}'
    ).startswith("failed")
    values: list[Any] = []
    for file in range(3):
        own = [make(n) for n in sorted(pick.choices(range(50 * file - 100, 50 * file), k=80))]
        rows = pa.table({"k": pa.array(own, kind), "id": range(len(values), len(values) + len(own))})
        values += own
        if file == 2 and "-int" not in name:
            client.append(table, rows)
            continue
        small = {"row_group_size": 50, "max_rows_per_page": 5, "write_page_index": True}
        pq.write_table(rows, tmp_path / "a.parquet", store_decimal_as_integer="-int" in name, **small)
        assert command("put", table, str(tmp_path / "a.parquet")).startswith("Committed")
    printed = {
        row["id"]: row["k"]
        for row in (json.loads(line, parse_float=str) for line in command("scan", table).splitlines())
    }

    def check() -> None:
        with client.snapshot(table) as whole:
            keys = whole.dataset().to_table().sort_by("id")["k"]
        for _ in range(2):
            low, high = sorted(pick.sample(range(len(values)), 2), key=values.__getitem__)
            for ends in {"key": low}, {"min_key": low}, {"max_key": high}, {"min_key": low, "max_key": high}:
                least, most = ends.get("key", ends.get("min_key")), ends.get("key", ends.get("max_key"))
                want = [
                    row
                    for row, value in enumerate(values)
                    if (least is None or value >= values[least]) and (most is None or value <= values[most])
                ]
                # Python's times have no nanoseconds.
                as_python = pick.random() < 0.7 and name != "time-ns"
                asked = {end: keys[row].as_py() if as_python else keys[row] for end, row in ends.items()}
                with client.snapshot(table, **asked) as snapshot, snapshot.duckdb() as db:
                    assert snapshot.dataset().schema == snapshot.schema
                    assert sorted(snapshot.dataset().to_table()["id"].to_pylist()) == want, asked
                    assert db.sql(f'SELECT id FROM "{table}" ORDER BY id').fetchall() == [(row,) for row in want], asked
                flags = [f"--{end.replace('_', '-')}={printed[row]}" for end, row in ends.items()]
                assert sorted(json.loads(line)["id"] for line in command("scan", table, *flags).splitlines()) == want, (
                    flags
                )

    check()
    assert not command("table", "merge", table).startswith("failed")
    merged(client, table)
    check()


@pytest.mark.parametrize(
    ("kind", "key"),
    [
        (pa.int64(), Decimal("1.5")),
        (pa.date32(), dt.datetime(1970, 1, 2, 12, tzinfo=dt.UTC)),
        (pa.time32("ms"), dt.time(microsecond=1500)),
        (pa.duration("ms"), dt.timedelta(microseconds=1500)),
        (pa.timestamp("us"), pd.Timestamp(1500)),
    ],
    ids=["int", "date", "time", "duration", "timestamp"],
)
def test_a_key_is_never_cut(client: tamp.Client, table: str, kind: pa.DataType, key: Any) -> None:
    table = table.replace("[", "-").strip("]")
    client.create_table(table, pa.schema({"k": kind}), sort_by=["k"])
    client.append(table, pa.table({"k": pa.array([1], kind)}))
    with pytest.raises(tamp.BadDataError, match="cannot hold"):
        client.snapshot(table, key=key)
