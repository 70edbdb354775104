import time
from collections.abc import Callable
from typing import Any

import pyarrow as pa
import pytest

import tamp


def create(client: tamp.Client, table: str) -> None:
    client.create_table(table, pa.schema({"k": pa.int64()}), sort_by=["k"], policy={"fan_in": 2})


def keys(snapshot: tamp.Snapshot) -> list[int]:
    return sorted(snapshot.dataset().to_table()["k"].to_pylist())


def test_a_follower_has_every_table_under_its_prefix(
    client: tamp.Client, command: Callable[..., str], table: str
) -> None:
    a, b = f"{table}/a é&", f"{table}/b"
    create(client, a)
    create(client, table)
    follower = client.follow_tables(f"{table}/", interval=0.05)
    first = follower.current()
    assert (list(first), first.changed, len(first), b in first) == ([a], [a], 1, False)
    promised = first.safe_until
    assert follower.next(timeout=0.2) is None
    assert first.safe_until > promised

    create(client, b)
    for k in range(6):
        client.append(a, pa.table({"k": [k, k]}), window=[k % 2, 2])
        client.append(table, pa.table({"k": [k]}))
    changed = set()
    for tables in follower:
        changed |= set(tables.changed)
        if keys(tables.snapshot(a)) == sorted([*range(6)] * 2):
            break
    assert changed == {a, b}
    assert keys(first.snapshot(a)) == []

    assert not command("table", "drop", b, "--yes").startswith("failed")
    assert not command("table", "drop", a, "--yes").startswith("failed")
    create(client, a)
    client.append(a, pa.table({"k": [7], "added": ["x"]}))
    tables = follower.current()
    assert (list(tables), tables.changed, tables.cut_off) == ([a], [a, b], None)
    assert tables.snapshot(a).dataset().to_table().to_pylist() == [{"k": 7, "added": "x"}]
    with pytest.raises(tamp.RefusedError, match="no table"):
        tables.snapshot(b)
    with pytest.raises(ValueError, match="are followed"):
        tables.snapshot(table)


def test_a_change_of_many_parts_is_one_version(client: tamp.Client, table: str) -> None:
    client.create_table(table, pa.schema({"k": pa.string()}), sort_by=["k"])
    follower = client.follow_tables(table)
    follower.current()
    client.append(table, pa.table({"k": ["x" * 900] * 150}), window=list(range(150)))
    with client.snapshot(table) as listed:
        assert follower.current().snapshot(table).files == listed.files


def test_only_a_snapshot_that_is_still_current_is_renewed(
    client: tamp.Client, table: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    idle, busy = f"{table}/idle", f"{table}/busy"
    create(client, idle)
    create(client, busy)
    follower = client.follow_tables(table, interval=0.05)
    first, real = follower.current(), time.monotonic
    client.append(busy, pa.table({"k": [1]}))
    monkeypatch.setattr(time, "monotonic", lambda: real() + 3600)
    with pytest.raises(tamp.Error, match="delete delay"):
        keys(first.snapshot(idle))
    assert follower.next() is not None
    assert keys(first.snapshot(idle)) == []
    with pytest.raises(tamp.Error, match="delete delay"):
        keys(first.snapshot(busy))


def test_the_tables_of_a_silent_shard_are_refused_until_it_is_back(
    client: tamp.Client, table: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    create(client, table)
    follower = client.follow_tables(table, interval=0.05)
    follower.current()
    stream, real = client._nodes.stream, time.monotonic

    def without_its_shard(*arguments: Any, **options: Any) -> Any:
        lines = stream(*arguments, **options)
        lines[-1]["result"]["shards"][follower._tables[table].shard] |= {"trouble": "no leader", "safe_ms": "0"}
        return lines

    with monkeypatch.context() as patch:
        patch.setattr(client._nodes, "stream", without_its_shard)
        assert follower.next(timeout=0.1) is None
        patch.setattr(time, "monotonic", lambda: real() + 3600)
        tables = follower.next()
    assert tables is not None
    assert tables.changed == [table]
    with pytest.raises(tamp.NoVerdictError, match="no leader"):
        tables.snapshot(table)
    tables = follower.next()
    assert tables is not None
    assert (tables.changed, tables.cut_off, keys(tables.snapshot(table))) == ([table], None, [])


def test_its_arguments_are_checked(client: tamp.Client) -> None:
    wrong: Any = ["a"]
    with pytest.raises(TypeError, match="prefix"):
        client.follow_tables(wrong)
    with pytest.raises(ValueError, match="interval"):
        client.follow_tables("", interval=1000)


@pytest.mark.parametrize("step", ["TablesFollower._applied", "TablesFollower._renew", "Tables.__init__"])
def test_an_interrupt_loses_no_change(client: tamp.Client, step: str, monkeypatch: pytest.MonkeyPatch) -> None:
    def interrupt(*_: Any) -> None:
        raise KeyboardInterrupt

    create(client, name := f"{step}/a")
    follower = client.follow_tables(f"{step}/", interval=0.05)
    follower.current()
    client.append(name, pa.table({"k": [1]}))
    with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
        patch.setattr(f"tamp._follow_tables.{step}", interrupt)
        follower.next(timeout=60)
    tables = follower.next(timeout=5)
    assert tables is not None
    assert (tables.changed, keys(tables.snapshot(name))) == ([name], [1])
