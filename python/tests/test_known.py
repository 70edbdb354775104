"""Each of these shows one of the README's known issues, and fails once that is gone."""

import base64
import contextlib
import io
import pickle
import threading
import zlib
from collections.abc import Callable
from pathlib import Path

import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from test_ranges import Gateway, sealed_file, serving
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
def test_int96_times_that_cannot_be_merged_are_refused(
    client: tamp.Client, command: Command, table: str, tmp_path: Path
) -> None:
    client.create_table(table, pa.schema({"k": pa.int64()}), sort_by=["k"])
    for zone in None, "Asia/Tokyo":
        rows = pa.table({"k": [1], "at": pa.array([0], pa.timestamp("us", zone))})
        pq.write_table(rows, tmp_path / "a.parquet", use_deprecated_int96_timestamps=True)
        outcome = command("put", table, f"{tmp_path}/a.parquet")
    assert outcome.startswith("failed")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="pyarrow pickles a fragment without its footer")
def test_a_fragment_that_is_pickled_alone_takes_no_other_footer() -> None:
    with serving() as store:
        store.add("other", pa.table({"k": [1]}))
        sent = pickle.dumps(store.open(store.add("k", pa.table({"k": [1, 2]}))))
        # This stands for a buffer that still has the footer that was read before.
        store.objects["/b/k"] = store.objects["/b/other"]
        with contextlib.suppress(tamp.Error, OSError):
            assert pickle.loads(sent).count_rows() == 2


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="pyarrow fetches the pages again after their check")
def test_damage_after_the_check_of_a_file_with_no_seal_is_an_error() -> None:
    rows = pa.table({"k": pa.repeat(-1, 200_000)})
    with serving() as store:
        fragment, sound = store.open(store.add("k", rows)), store.objects["/b/k"]
        store.objects["/b/k"] = sound[:5000] + b"\xfe" + sound[5001:]
        with contextlib.suppress(tamp.Error, OSError):
            assert fragment.to_table() == rows


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="pyarrow compares no checksum of parts' checksums")
def test_damage_to_a_file_with_only_a_checksum_of_its_parts_is_an_error() -> None:
    rows = pa.table({"k": pa.repeat(-1, 200_000)})
    with serving() as store:
        file, sound = store.add("k", rows, has_checksum=False), store.objects["/b/k"]
        of_parts = zlib.crc32(zlib.crc32(sound).to_bytes(4))
        store.checksums["/b/k"] = base64.b64encode(of_parts.to_bytes(4)).decode() + "-1"
        store.objects["/b/k"] = sound[:5000] + b"\xfe" + sound[5001:]
        with contextlib.suppress(tamp.Error, OSError):
            assert store.open(file).to_table() == rows


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="pyarrow locks a Python file for each read")
def test_the_columns_of_a_sealed_file_are_fetched_at_once(monkeypatch: pytest.MonkeyPatch) -> None:
    both, answer = threading.Barrier(2, timeout=2), Gateway.do_GET

    def answer_in_pairs(gateway: Gateway) -> None:
        with contextlib.suppress(threading.BrokenBarrierError):
            both.wait()
        answer(gateway)

    with serving() as store:
        fragment = store.open(sealed_file(store, pa.table({name: range(100_000) for name in "abc"})))
        monkeypatch.setattr(Gateway, "do_GET", answer_in_pairs)
        fragment.to_table(columns=["a", "c"])
    assert not both.broken
