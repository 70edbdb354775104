"""Each of these shows a bug in docs/known-issues.md, and fails once that is gone."""

import base64
import contextlib
from collections.abc import Callable

import pyarrow as pa
import pytest
from test_ranges import Gateway, run_apart, serving
from test_xxh64 import ITS_XXH64, ONE_ROW

import tamp
from tamp._xxh64 import Xxh64

Command = Callable[..., str]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its relay is a thread, which needs the GIL")
def test_polars_reads_a_stream_through_a_filesystem_of_pythons() -> None:
    code = """
import faulthandler, polars, pyarrow, tamp._relay, test_ranges
tamp._relay.is_native = lambda _: False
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


@pytest.mark.xfail(strict=True, raises=tamp.Error, reason="the package computes only XXH64, of a whole object")
def test_a_sound_file_is_read_though_the_stores_checksum_is_an_xxhash() -> None:
    with serving() as store:
        (of_parts := Xxh64()).update(base64.b64decode(ITS_XXH64))
        store.objects["/b/k"], store.algorithm = ONE_ROW, "xxhash64"
        store.checksums["/b/k"] = base64.b64encode(of_parts.digest()).decode() + "-1"
        assert store.open(tamp.File("b/k", len(ONE_ROW), 1, "", 0)).to_table()["k"].to_pylist() == [1]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only glibc's on_exit is told the status")
def test_a_fork_exits_without_glibc(client: tamp.Client, table: str) -> None:
    rows = pa.table({"k": [1]})
    client.create_table(table, rows.schema, sort_by=["k"])
    client.append(table, rows)
    code = f"""
import ctypes, os, signal, sys, tamp, tamp._exit, types
tamp._exit.ctypes = types.SimpleNamespace(CDLL=lambda _: None)
with tamp.Client() as client, client.snapshot("{table}") as snapshot:
    snapshot.dataset().to_table()
    if not (child := os.fork()):
        signal.alarm(60)
        # This stands for the AWS SDK's destructors, which crash or hang only now and then.
        libc = ctypes.CDLL(None)
        libc["__cxa_atexit"](libc["_exit"], ctypes.c_void_p(9), None)
        sys.exit(7)
    print(os.waitstatus_to_exitcode(os.waitpid(child, 0)[1]))
"""
    assert int(run_apart(code)) == 7
