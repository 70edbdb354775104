"""A forked process works, or raises at once and asks for spawn. Each parent is a process of its own."""

import contextlib
import functools
import multiprocessing
import platform
import threading
from collections.abc import Callable
from typing import Any

import pyarrow as pa
import pytest
from test_ranges import Gateway, run_apart, serving
from test_values import create, read

import tamp

ROWS = pa.table({"k": [1]})
FORK = multiprocessing.get_context("fork")


def in_a_fork(child: Callable[[], object], after: Callable[[], object] = lambda: None) -> None:
    (process := FORK.Process(target=child)).start()
    after()
    process.join(60)
    code = process.exitcode
    process.kill()
    assert code == 0


def refused(*calls: Callable[[], object]) -> None:
    for call in calls:
        with pytest.raises(tamp.Error, match="spawn"):
            call()


def apart(function: Callable[..., None], *arguments: str) -> None:
    run_apart(f"import tamp, test_forks; tamp._dataset._KEPT_BYTES = 0; test_forks.{function.__name__}(*{arguments!r})")


def fork_before_the_store_is_used(table: str) -> None:
    with tamp.Client() as client, contextlib.ExitStack() as holding:
        create(client, table)
        holding.enter_context(client._nodes._lock)

        def child() -> None:
            client.append(table, ROWS)
            assert read(client, table) == ROWS.to_pylist()
            in_a_fork(lambda: refused(lambda: client.append(table, ROWS)))

        in_a_fork(child, holding.close)
        assert read(client, table) == ROWS.to_pylist()


def test_a_fork_works_if_its_parent_has_not_used_the_store(table: str) -> None:
    apart(fork_before_the_store_is_used, table)


def fork_after_a_read(table: str) -> None:
    with tamp.Client() as client:
        create(client, table)
        client.append(table, ROWS)
        with client.snapshot(table) as snapshot:
            dataset, follower, union = snapshot.dataset(), client.follow(table), tamp.union([snapshot])
            pin: Any = snapshot._hold

            def child() -> None:
                for own in client, tamp.Client():
                    refused(functools.partial(own.append, table, ROWS), functools.partial(own.snapshot, table))
                for reader in snapshot, union:
                    refused(reader.dataset, reader.duckdb, reader.pandas, reader.polars)
                refused(dataset.to_table, dataset.count_rows, follower.current, lambda: snapshot.filesystem)
                snapshot.close()
                client.close()

            with client._nodes._lock, pin._ending._cond:
                in_a_fork(child)
            assert client._nodes.call("POST", "/v1/renew", {"token": pin.granted["token"]})["kind"].endswith("RENEWED")
            assert dataset.to_table().to_pylist() == ROWS.to_pylist()


def test_a_fork_is_refused_once_its_parent_has_used_the_store(table: str) -> None:
    apart(fork_after_a_read, table)


def fork_during_a_request(table: str) -> None:
    """pyarrow holds a lock meanwhile, for which the making of an S3 client would wait."""
    asked, forked, answer = threading.Event(), threading.Event(), Gateway.do_GET

    def answer_late(gateway: Gateway) -> None:
        asked.set()
        forked.wait()
        answer(gateway)

    setattr(Gateway, "do_GET", answer_late)  # noqa: B010
    with serving() as served:
        (reading := threading.Thread(target=served.filesystem.open_input_file(served.add("k", ROWS).path).read)).start()
        asked.wait()
        in_a_fork(lambda: refused(lambda: tamp.Client().append(table, ROWS)), forked.set)
        reading.join()


def test_a_fork_is_refused_if_only_pyarrow_has_used_s3(client: tamp.Client, table: str) -> None:
    create(client, table)
    apart(fork_during_a_request, table)


def count(source: Any) -> int:
    return len(source.to_table())


def send_to_a_pool(table: str) -> None:
    with tamp.Client() as client, client.snapshot(table) as snapshot:
        nested = pa.fs.SubTreeFileSystem("", snapshot.filesystem)
        with tamp.Client(filesystem=nested) as other, other.snapshot(table) as through:
            sources = [source for s in (snapshot, through) for source in (s.dataset(), *s.dataset().get_fragments())]
            with FORK.Pool(1) as pool:
                refused(*(functools.partial(pool.apply_async(count, [source]).get, 60) for source in sources))
            with multiprocessing.get_context("spawn").Pool(1) as pool:
                assert pool.map(count, sources) == [1] * 4


def test_a_pool_of_forks_raises_and_one_that_is_spawned_reads(client: tamp.Client, table: str) -> None:
    create(client, table)
    client.append(table, ROWS)
    apart(send_to_a_pool, table)


@pytest.mark.skipif(platform.libc_ver()[0] != "glibc", reason="only it has on_exit")
@pytest.mark.parametrize("seconds", [0, 999])
def test_a_fork_that_is_refused_exits(client: tamp.Client, seconds: int) -> None:
    table = f"fork-exit-{seconds}"
    create(client, table)
    client.append(table, ROWS)
    code = f"""
import os, signal, sys, threading, time, tamp
with tamp.Client() as client, client.snapshot("{table}") as snapshot:
    snapshot.dataset().to_table()
    if not (child := os.fork()):
        signal.alarm(60)
        for _ in range(200):  # They take over the stacks of the parent's threads.
            threading.Thread(target=time.sleep, args=({seconds},), daemon=True).start()
        sys.exit(7)
    print(os.waitstatus_to_exitcode(os.waitpid(child, 0)[1]))
"""
    assert run_apart(code) == "7\n"
