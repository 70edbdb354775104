"""Engines read tables that are divided into cells, that change, and that have a past."""

import collections
import concurrent.futures
import datetime as dt
import json
import os
import random
import threading
from pathlib import Path
from typing import Any

import pyarrow as pa
import pyarrow.fs
import pyarrow.parquet as pq
import pytest
from readers import (
    READERS,
    Filter,
    Reader,
    Row,
    catalog,
    check,
    cli,
    client,
    files,
    merge,
    planning_catalog,
    publish,
    scanned,
    sql,
    until,
)

HOUR = dt.timedelta(hours=1)
EVENTS = pa.schema({"id": pa.int64(), "tenant": pa.string(), "at": pa.timestamp("us", "UTC")})
START = dt.datetime(2025, 12, 31, 22, tzinfo=dt.UTC)


def events(first: int, tenants: list[Any], times: list[Any], schema: pa.Schema = EVENTS) -> pa.Table:
    cells = [(tenant, time) for tenant in tenants for time in times]
    return pa.table([range(first, first + len(cells)), *zip(*cells)], schema=schema)


def store() -> Any:
    return pyarrow.fs.S3FileSystem(endpoint_override=os.environ["AWS_ENDPOINT_URL"], region="us-east-1")


def planned(name: str, where: Filter) -> list[int]:
    """Counts the files of a scan: as the client plans it, and as the server does."""
    own, served = (each.load_table(("default", name)) for each in [catalog(), planning_catalog()])
    plans = [(own, None), (served, served.current_snapshot().snapshot_id)]
    return [len(list(t.scan(where.for_pyiceberg(), snapshot_id=at).plan_files())) for t, at in plans]


def test_cells_are_partitions_and_bounds_prune(name: str) -> None:
    publish(name, EVENTS, partition_by="tenant", window_by="at", window_length=HOUR)
    client.append(name, events(0, ["", "a/b", "é"], [START + n * HOUR / 2 for n in range(8)]))
    filters = [Filter("tenant", "=", "a/b"), Filter("at", ">=", START + 3 * HOUR), Filter("id", "=", 5)]
    assert [planned(name, where) for where in filters] == [[4] * 2, [3] * 2, [1] * 2]
    check(name, [None, *filters, Filter("tenant", "=", ""), Filter("at", "<", START + HOUR / 2)])


@pytest.mark.parametrize(
    ("kind", "length"),
    [
        (pa.timestamp("us", "UTC"), dt.timedelta(minutes=10)),
        (pa.timestamp("us"), 7 * HOUR),
        (pa.timestamp("us", "UTC"), dt.timedelta(days=7)),
        (pa.date32(), dt.timedelta(days=1)),
        (pa.date32(), dt.timedelta(days=20)),
    ],
)
def test_windows_of_any_length(name: str, kind: pa.DataType, length: dt.timedelta) -> None:
    schema = pa.schema({"id": pa.int64(), "1st tenant": pa.int32(), "at": kind})
    publish(name, schema, partition_by="1st tenant", window_by="at", window_length=length)
    instants = [
        dt.datetime(year, 12, 31, 23, tzinfo=dt.UTC) + n * length for year in [1969, 2026] for n in range(-1, 6)
    ]
    times = pa.array(instants).cast(kind, safe=False).to_pylist()
    client.append(name, events(0, [-10, 9, 10], times, schema))
    check(name, [None, Filter("at", "<=", times[1]), Filter("at", ">", times[9]), Filter("1st tenant", "<", 10)])


def test_zstandard_that_merges_wrote(name: str) -> None:
    draw, count = random.Random(1), 30_000
    words = [draw.randbytes(draw.randrange(1, 30)).hex() for _ in range(3000)]
    batches = [
        pa.table(
            {
                "id": range(first, 3 * count, 3),
                "constant": [7] * count,
                "noise": [draw.random() for _ in range(count)],
                "skewed": [int(draw.expovariate(1e-7)) for _ in range(count)],
                "text": [" ".join(draw.choices(words, k=2)) for _ in range(count)],
                "digits": [str(draw.getrandbits(60)) for _ in range(count)],
            }
        )
        for first in range(3)
    ]
    publish(name, batches[0].schema)
    for batch in batches:
        client.append(name, batch)
    merge(name)
    (task,) = catalog().load_table(("default", name)).scan().plan_files()
    group = pq.read_metadata(task.file.file_path.removeprefix("s3://"), filesystem=store()).row_group(0)
    assert {group.column(i).compression for i in range(group.num_columns)} == {"ZSTD"}
    check(name)


def test_each_read_is_one_version_with_all_that_was_acknowledged(name: str) -> None:
    publish(name, EVENTS, "--fan-in", "2", partition_by="tenant", window_by="at", window_length=HOUR)
    acknowledged, stop = 0, threading.Event()

    def write() -> None:
        nonlocal acknowledged
        while not stop.wait(0.05):
            client.append(name, events(acknowledged, ["a", "b"], [START, START + HOUR]))
            acknowledged += 4

    with concurrent.futures.ThreadPoolExecutor() as pool:
        writer = pool.submit(write)
        try:
            until(lambda: acknowledged or writer.done())
            for reader in READERS * 8:
                least = acknowledged
                ids = sorted(row["id"] for row in reader(name, None, "main"))
                assert ids == list(range(len(ids))) and len(ids) >= least and len(ids) % 4 == 0, reader
        finally:
            stop.set()
        writer.result()
    assert files(name) < acknowledged / 2
    check(name)


def test_windows_that_are_joined_and_expire(name: str) -> None:
    publish(name, EVENTS, partition_by="tenant", window_by="at", window_length=HOUR)
    # One of these weeks is in two years, and one in two months.
    start = dt.datetime(2019, 12, 20, tzinfo=dt.UTC)
    times = [start + n * 11 * HOUR for n in range(110)]
    client.append(name, events(0, ["a"], times))
    filters = [None, Filter("at", "=", times[27]), Filter("at", ">", times[95]), Filter("at", "<", times[3])]
    check(name, filters[1:2])
    cli("table", "alter", name, "--join-windows", "1d@2d,7d@30d")
    check(name, filters)
    until(lambda: files(name) == 8)
    client.append(name, events(1000, ["a", "b"], times[27:28]))
    check(name, filters)
    assert planned(name, Filter("at", "=", times[50])) == [1] * 2
    assert {task.file.spec_id for task in catalog().load_table(("default", name)).scan().plan_files()} == {0, 3, 4}
    age = dt.datetime.now(dt.UTC) - times[60]
    cli("table", "retain", name, f"{age.days}d", "--yes")
    cli("table", "delete-rows", name, "--where", "id IN (70, 100)", "--yes", "--wait")
    assert {row["id"] for row in READERS[0](name, None, "main")} & {30, 70, 71, 100} == {71}
    check(name, filters)


def test_reads_while_a_table_is_downsampled_and_joined(name: str) -> None:
    schema = EVENTS.append(pa.field("value", pa.int32())).append(pa.field("peak", pa.float64()))
    publish(name, schema, sort_by=["id", "at"], partition_by="tenant", window_by="at", window_length=HOUR)
    draw, start = random.Random(1), dt.datetime(2019, 12, 30, tzinfo=dt.UTC)

    def samples(minute: int) -> list[Row]:
        times = [start + n * HOUR / 6 + dt.timedelta(minutes=minute) for n in range(6 * 72)]
        return [
            {"id": series, "tenant": "a", "at": at, "value": draw.randrange(100), "peak": draw.random()}
            for series in range(3)
            for at in times
        ]

    def by_step(rows: list[Row]) -> dict[tuple[int, int], tuple[int, int, float]]:
        """Returns what no fold or join may change."""
        steps = collections.defaultdict(list)
        for row in rows:
            steps[row["id"], (row["at"] - start) // (HOUR / 2)].append(row)
        return {
            key: (sum(r["value"] for r in step), sum(r.get("n") or 1 for r in step), max(r["peak"] for r in step))
            for key, step in steps.items()
        }

    written = samples(0)
    client.append(name, pa.Table.from_pylist(written, schema))
    whole_steps = [None, Filter("at", ">=", start + 47.5 * HOUR), Filter("id", "=", 1)]

    def read_until(reader: Reader, aged: threading.Event) -> None:
        while not aged.is_set():
            for where in whole_steps:
                wanted = [row for row in written if where is None or where.passes(row)]
                assert by_step(reader(name, where, "main")) == by_step(wanted), (reader, where)

    check(name)
    aged = threading.Event()
    with concurrent.futures.ThreadPoolExecutor(len(READERS)) as pool:
        reading = [pool.submit(read_until, reader, aged) for reader in READERS]
        try:
            # Each day ages in turn, so that reads meet a table that is partly folded.
            for day in [1, 2, 3]:
                after = dt.timedelta(hours=(dt.datetime.now(dt.UTC) - start) // HOUR - 24 * day)
                client.downsample(
                    name, after=after, step=HOUR / 2, columns={"value": "sum", "n": "count", "peak": "max"}
                )
                left = len(written) - day * 3 * 24 * 4
                until(lambda: len(scanned(name)[1]) <= left)  # noqa: B023
            cli("table", "alter", name, "--join-windows", "1d@2d")
            until(lambda: files(name) == 3)
        finally:
            aged.set()
        for each in reading:
            each.result()
    filters = [*whole_steps, Filter("n", "IS NULL"), Filter("n", "=", 3), Filter("value", ">", 99)]
    cli("table", "alter", name, "--merging", "paused")
    client.append(name, pa.Table.from_pylist(samples(1)[::50], schema))
    check(name, filters)


def test_backups_are_tags(name: str) -> None:
    cli("backup", "create")  # It lacks the table.
    publish(name, EVENTS, "--iceberg-tags", "3", partition_by="tenant")
    tags = []
    for first in [0, 10]:
        client.append(name, events(first, ["a", "b"], [START]))
        tags.append(cli("backup", "create").strip())
    cli("table", "drop-windows", name, "--partition", "a", "--yes")
    merge(name)
    until(lambda: set(catalog().load_table(("default", name)).refs()) >= {"main", *tags})
    for tag, rows in zip([*tags, "main"], [2, 4, 2]):
        check(name, [None, Filter("tenant", "=", "a")], tag=tag)
        assert len(READERS[0](name, None, tag)) == rows


def test_files_without_ids_are_rewritten_first(name: str, tmp_path: Path) -> None:
    for n, rows in enumerate([{"id": [1], "s": [{"a": 1}]}, {"id": [2], "more": ["b"]}]):
        pq.write_table(pa.table(rows), f"tamp/outside/{name}/{n}.parquet", filesystem=store())
    options = json.dumps({"sort_by": ["id"]})
    cli("table", "create", name, "--format", "parquet", "--format-options", options)
    cli("import", "--prefix", f"outside/{name}", "--table", name)
    with pytest.raises(RuntimeError, match="merging is paused.*field id"):
        cli("table", "alter", name, "--iceberg")
    assert not catalog().table_exists(("default", name))
    cli("table", "alter", name, "--iceberg", "--merging", "on")
    paths = [task.file.file_path for task in catalog().load_table(("default", name)).scan().plan_files()]
    assert paths and not any("outside" in path for path in paths)
    check(name)


def test_slashes_make_namespaces() -> None:
    for table in ["team/events", "team/inner/events"]:
        publish(table, EVENTS)
        client.append(table, events(len(table), ["a"], [START]))
    client.create_table("team/private", EVENTS, sort_by=["id"])
    assert catalog().list_tables("team") == [("team", "events")]
    assert catalog().list_namespaces("team") == [("team", "inner")]
    assert catalog().load_table("team.inner.events").scan().to_arrow()["id"].to_pylist() == [17]
    assert {"Schema": "team"} in sql("SHOW SCHEMAS")
    assert sql("SELECT id FROM team.events") == [{"id": 11}]


def test_an_empty_table(name: str) -> None:
    publish(name, EVENTS, partition_by="tenant", window_by="at", window_length=HOUR)
    check(name, [None, Filter("tenant", "=", "a")])
