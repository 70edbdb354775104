"""Each of these shows one of the README's known issues, and fails once that is gone."""

import base64
import contextlib
import io
from collections.abc import Callable

import duckdb
import pandas as pd
import pyarrow as pa
import pyarrow.dataset as ds
import pyarrow.parquet as pq
import pytest
from test_ranges import Gateway, run_apart, serving
from test_readable import stored
from test_types import merged
from test_values import create

import tamp

Command = Callable[..., str]


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="pandas has no exact type for nested integers beside a null"
)
def test_pandas_reads_the_same_nested_integers_after_a_merge(client: tamp.Client, table: str) -> None:
    create(client, table)
    client.append(table, pa.table({"k": [1], "s": [{"id": 2**60 + 1}]}))
    client.append(table, pa.table({"k": [2], "s": [{"other": "a"}]}))
    merged(client, table)
    assert int(pd.read_parquet(io.BytesIO(stored(client, table)[0]))["s"][0]["id"]) == 2**60 + 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a table does not declare the zone of an INT96 column")
def test_an_import_refuses_int96_times_that_cannot_be_merged(client: tamp.Client, command: Command, table: str) -> None:
    client.create_table(table, pa.schema({"k": pa.int64()}), sort_by=["k"])
    with client.snapshot(table) as snapshot:
        for zone in None, "Japan":
            rows, path = (
                pa.table({"k": [1], "at": pa.array([0], pa.timestamp("us", zone))}),
                f"tamp/int96/{zone}.parquet",
            )
            pq.write_table(rows, path, filesystem=snapshot.filesystem, use_deprecated_int96_timestamps=True)
    outcome = command("import", "--prefix", "int96", "--table", table)
    if "INT96" not in outcome and "Imported 2 files" not in outcome:
        raise RuntimeError(outcome)
    assert outcome.startswith("failed")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a union is pyarrow's own class, and calls none of ours")
def test_duckdb_finds_nan_in_a_union_of_datasets(client: tamp.Client, table: str) -> None:
    create(client, table)
    client.append(table, pa.table({"k": [1, 2], "f": [1.0, float("nan")]}))
    with client.snapshot(table) as snapshot, duckdb.connect() as db:
        db.register("t", ds.dataset([snapshot.dataset(), snapshot.dataset()]))
        with contextlib.suppress(tamp.Error, duckdb.Error):
            assert db.sql("SELECT count(*) FROM t WHERE f > 5").fetchall() == [(2,)]


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="pyarrow's UnionDataset drops the filters of its children"
)
def test_a_union_that_is_made_by_hand_keeps_a_range_of_keys(client: tamp.Client, table: str) -> None:
    create(client, table)
    client.append(table, pa.table({"k": [1, 2]}))
    with client.snapshot(table, key=1) as snapshot:
        assert ds.UnionDataset(snapshot.schema, [snapshot.dataset()]).count_rows() == 1


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="pyarrow holds a lock for each request, across a fork too"
)
def test_a_process_that_is_forked_during_a_read_makes_a_new_client() -> None:
    assert run_apart("import test_relay; test_relay.fork_during_a_read(is_new=True)") == "0\n"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its parent has taken the only spare S3 client")
def test_a_grandchild_that_is_forked_during_a_read_uses_the_first_client() -> None:
    code = """
import multiprocessing, threading, pyarrow as pa, tamp._store, test_ranges
fork = multiprocessing.get_context("fork")
asked, forked, answer = fork.Event(), fork.Event(), test_ranges.Gateway.do_GET
def child():
    threading.Thread(target=store.filesystem.open_input_file("b/k").read, daemon=True).start()
    asked.wait()
    (grandchild := fork.Process(target=lambda: store.opener)).start()
    forked.set()
    grandchild.join(5)
    print(grandchild.exitcode, flush=True)
    grandchild.kill()
test_ranges.Gateway.do_GET = lambda gateway: (asked.set(), forked.wait(), answer(gateway))
with test_ranges.serving() as served:
    served.add("k", pa.table({"k": [1]}))
    store = tamp._store.Store({"endpoint": "http://127.0.0.1", "bucket": "b", "region": ""}, served.filesystem)
    store.opener
    (process := fork.Process(target=child)).start()
    process.join()
"""
    if (shown := run_apart(code)) not in ("0\n", "None\n"):
        raise RuntimeError(shown)
    assert shown == "0\n"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only on_exit is told the status")
def test_a_forked_process_that_has_read_exits_without_glibc() -> None:
    code = """
import os, signal, sys, threading, time, pyarrow as pa, tamp._exit, test_ranges, types
tamp._exit.ctypes = types.SimpleNamespace(CDLL=lambda _: None)
with test_ranges.serving() as store:
    file = store.add("k", pa.table({"k": [1]}))
    store.open(file).to_table()
    if not (child := os.fork()):
        signal.alarm(10)
        for _ in range(200):  # They take over the stacks of the parent's threads.
            threading.Thread(target=time.sleep, args=(999,), daemon=True).start()
        store.shutdown = lambda: None
        sys.exit(7)
    print(os.waitstatus_to_exitcode(os.waitpid(child, 0)[1]))
"""
    assert run_apart(code) == "7\n"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it shares its parent's relay, and so its keys")
def test_a_forks_open_dataset_reads_with_keys_that_it_renews() -> None:
    assert run_apart("import test_renewal; test_renewal.renew(in_a_fork=True)") == "second\n"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its relay is a thread, which needs the GIL")
def test_polars_reads_a_stream_through_a_filesystem_of_pythons() -> None:
    code = """
import faulthandler, polars, pyarrow, tamp._relay, test_ranges
tamp._relay._is_native = lambda _: False
with test_ranges.serving() as store:
    scanner = store.open(store.add("k", pyarrow.table({"k": range(1000)}))).scanner()
    faulthandler.dump_traceback_later(5, exit=True)
    polars.DataFrame(scanner.to_reader())
"""
    run_apart(code)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="pyarrow neither shows nor pickles a retry strategy")
def test_a_scan_tries_as_often_as_its_filesystem_is_set_to(monkeypatch: pytest.MonkeyPatch) -> None:
    answer, tries = Gateway.do_GET, []

    def refuse_the_first(gateway: Gateway) -> None:
        tries.append(gateway.path)
        return gateway.send_error(503) if len(tries) == 1 else answer(gateway)

    with serving() as store:
        once = pa.fs.AwsStandardS3RetryStrategy(max_attempts=1)
        store.filesystem = pa.fs.S3FileSystem(**store.filesystem.__reduce__()[1][0], retry_strategy=once)
        fragment = store.open(store.add("k", pa.table({"k": [1]})))
        monkeypatch.setattr(Gateway, "do_GET", refuse_the_first)
        with contextlib.suppress(OSError):
            fragment.to_table()
        assert len(tries) == 1


@pytest.mark.xfail(strict=True, raises=tamp.Error, reason="none of the package's libraries computes an xxhash")
def test_a_sound_file_is_read_though_the_stores_checksum_is_an_xxhash() -> None:
    one_row = base64.b64decode(
        "UEFSMRUAFRwVHCwVAhUAFQYVBhwAAAACAAAAAgEBAAAAAAAAABUEGSw1ABgGc2NoZW1hFQIAFQQlAhgBawAWAhkcGRwmABwVBBklBgAZ"
        "GAFrFQAWAhZCFkImCEkcFQAVABUCADwpBhkmAAIAAAAWQhYCJggWQgAoIHBhcnF1ZXQtY3BwLWFycm93IHZlcnNpb24gMjUuMC4wGRwc"
        "AAAAegAAAFBBUjE="
    )
    with serving() as store:
        store.objects["/b/k"], store.checksums["/b/k"], store.algorithm = one_row, "3yBROm0K+E4=", "xxhash64"
        assert store.open(tamp.File("b/k", len(one_row), 1, "", 0)).to_table()["k"].to_pylist() == [1]
