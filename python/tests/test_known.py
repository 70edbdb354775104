"""Each of these shows a bug in docs/known-issues.md, and fails once that is gone."""

import contextlib
from collections.abc import Callable

import pyarrow as pa
import pytest
from test_other_systems import statuses_of_forks
from test_ranges import Gateway, run_apart, serving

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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only glibc tells such a program's status")
def test_a_fork_of_an_embedded_python_exits_without_glibc() -> None:
    assert statuses_of_forks("sys.orig_argv = []; tamp._forks.note_use()") == [7, 0, 1, 1, 0]
