"""Every read is compared with what was known of the file when it was opened."""

import base64
import contextlib
import hashlib
import itertools
import multiprocessing
import pickle
import random
import threading
import zlib
from collections.abc import Callable
from typing import Any

import google_crc32c
import pyarrow as pa
import pyarrow.dataset as ds
import pyarrow.parquet as pq
import pytest
from test_ranges import Gateway, Store, sealed_file, serving

import tamp
from tamp import _opening, _relay, _seal
from tamp._columns import columns_in
from tamp._crc64 import Crc64
from tamp._dataset import files_dataset
from tamp._options import Options

pytestmark = pytest.mark.usefixtures("relayed")


def flipped(data: bytes, at: int) -> bytes:
    return data[:at] + bytes([data[at] ^ 1]) + data[at + 1 :]


def dataset_of(store: Store, file: tamp.File, schema: pa.Schema) -> ds.Dataset:
    opener = _opening.Opener(store.filesystem)
    return files_dataset([[[file]]], Options(sort_by=["a"]), schema, opener, None, for_view=False)


@pytest.mark.parametrize("count", [2000, 200_000])
def test_damage_after_the_check_of_a_file_with_no_seal_is_an_error(count: int) -> None:
    rows = pa.table({"k": pa.repeat(-1, count)})
    with serving() as store:
        fragment, sound = store.open(store.add("k", rows)), store.objects["/b/k"]
        for at in 5, 5000, count * 8:
            store.objects["/b/k"] = flipped(sound, at)
            with pytest.raises(OSError, match="damaged"):
                fragment.to_table()
        store.objects["/b/k"] = sound
        assert fragment.to_table() == rows


@pytest.mark.parametrize("known_by", ["catalog", "store", "seal"])
def test_a_kept_file_is_what_was_checked(known_by: str, monkeypatch: pytest.MonkeyPatch) -> None:
    answer = Gateway.do_GET

    def answer_and_rot(gateway: Gateway) -> None:
        store.objects["/b/k"] = next(versions)
        answer(gateway)

    monkeypatch.setattr("tamp._dataset._KEPT_BYTES", _opening.WHOLE_BYTES)
    rows = pa.table({"a": range(2000)})
    with serving() as store:
        file = sealed_file(store, rows) if known_by == "seal" else store.add("k", rows, known_by == "catalog")
        if known_by == "store":
            record(store, "crc32", None)
        sound = store.objects["/b/k"]
        versions = itertools.chain([sound], itertools.repeat(flipped(sound, 5000)))
        monkeypatch.setattr(Gateway, "do_GET", answer_and_rot)
        made = dataset_of(store, file, rows.schema)
        assert made.to_table() == pickle.loads(pickle.dumps(made)).to_table() == rows
        with pytest.raises((tamp.Error, OSError), match="checksum"):
            dataset_of(store, file, rows.schema).to_table()


def test_damage_after_the_check_of_a_seal_is_an_error() -> None:
    with serving() as store:
        fragment, sound = store.open(sealed_file(store, pa.table({"k": range(200_000)}))), store.objects["/b/k"]
        start = _seal.start_of_sealed(sound)
        assert start
        store.objects["/b/k"] = flipped(sound, start)
        # The client has no room for the cause in the buffer of a tiny range.
        for count, cause in (10, "400"), (100, "damaged"):
            with fragment.open() as source, pytest.raises(OSError, match=cause):
                source.read_at(count, start)


@pytest.mark.parametrize("has_checksum", [False, True])
def test_a_fragment_that_is_pickled_alone_takes_no_other_footer(has_checksum: bool) -> None:
    with serving() as store:
        store.add("other", pa.table({"k": [1, 3]}))
        sent, own = (
            pickle.dumps(store.open(store.add("k", pa.table({"k": [1, 2]}), has_checksum))),
            store.objects["/b/k"],
        )
        # This stands for a buffer that still has the footer that was read before.
        store.objects["/b/k"] = store.objects["/b/other"]
        with pytest.raises(OSError, match="footer"):
            pickle.loads(sent).count_rows()
        store.objects["/b/k"] = own
        assert pickle.loads(sent).to_table()["k"].to_pylist() == [1, 2]


def crc64(data: bytes) -> bytes:
    crc = ones = (1 << 64) - 1
    for byte in data:
        crc ^= byte
        for _ in range(8):
            crc = crc >> 1 ^ (0x9A6C9329AC4BC9B5 if crc & 1 else 0)
    return (crc ^ ones).to_bytes(8)


SUMS: dict[str, Callable[[bytes], bytes]] = {
    "crc32": lambda data: zlib.crc32(data).to_bytes(4),
    "crc32c": lambda data: google_crc32c.value(data).to_bytes(4),
    "crc64nvme": crc64,
    "sha1": lambda data: hashlib.sha1(data).digest(),
    "md5": lambda data: hashlib.md5(data).digest(),
    "sha512": lambda data: hashlib.sha512(data).digest(),
    "sha256": lambda data: hashlib.sha256(data).digest(),
}


def record(store: Store, algorithm: str, cuts: list[int] | None) -> None:
    data, suffix, store.algorithm = store.objects["/b/k"], "", algorithm
    if cuts is not None:
        parts = [data[start:end] for start, end in itertools.pairwise([0, *cuts, len(data)])]
        data, suffix, store.parts = b"".join(map(SUMS[algorithm], parts)), f"-{len(parts)}", list(map(len, parts))
    store.checksums["/b/k"] = base64.b64encode(SUMS[algorithm](data)).decode() + suffix


@pytest.mark.parametrize("cuts", [None, [], [7, 50_000, 50_000, 100_000, 1 << 30]])
@pytest.mark.parametrize("algorithm", SUMS)
def test_damage_to_a_file_with_only_a_checksum_of_its_parts_is_an_error(
    algorithm: str, cuts: list[int] | None, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(_opening, "WHOLE_BYTES", 0)
    monkeypatch.setattr(_opening, "_PIECE_BYTES", 50_000)
    rows = pa.table({"k": range(25_000)})
    with serving() as store:
        file, sound = store.add("k", rows, has_checksum=False), store.objects["/b/k"]
        record(store, algorithm, cuts)
        assert store.open(file).to_table() == rows
        store.objects["/b/k"] = flipped(sound, 5000)
        with pytest.raises(tamp.Error, match="differ from its checksum"):
            store.open(file)


def test_a_file_whose_parts_the_store_does_not_tell_is_read() -> None:
    rows = pa.table({"k": range(1000)})
    with serving() as store:
        file = store.add("k", rows, has_checksum=False)
        record(store, "crc32", [100])
        store.parts = []
        assert store.open(file).to_table() == rows


def test_a_file_is_not_read_unchecked_because_the_store_fails() -> None:
    with serving() as store:
        store.for_botocore = 409
        with pytest.raises(OSError, match="did not tell the checksum"):
            store.open(store.add("k", pa.table({"k": [1]}), has_checksum=False))


def test_the_crc64_is_that_of_its_definition() -> None:
    assert crc64(b"123456789").hex() == "ae8b14860a799888"
    chance = random.Random(1)
    for size in 0, 7, 2047, 2048, 2049, 64 * 2048, 65 * 2048, 200_001:
        data, cut, found = chance.randbytes(size), chance.randint(0, size), Crc64()
        found.update(data[:cut])
        found.update(data[cut:])
        assert found.digest() == crc64(data)


def test_a_union_of_datasets_is_read_across_a_fork() -> None:
    rows = pa.table({"a": [1]})
    with serving() as store:
        union = ds.dataset([dataset_of(store, store.add("k", rows), rows.schema)] * 2)

        def child() -> None:
            assert union.to_table()["a"].to_pylist() == [1, 1]

        process = multiprocessing.get_context("fork").Process(target=child)
        process.start()
        process.join()
        assert process.exitcode == 0


@pytest.mark.parametrize("is_sealed", [False, True])
@pytest.mark.parametrize("scan", [{"columns": ["a", "c"]}, {"columns": ["c"], "filter": ds.field("a") > 5}])
def test_the_columns_of_a_sealed_file_are_fetched_at_once(
    is_sealed: bool, scan: dict[str, Any], monkeypatch: pytest.MonkeyPatch
) -> None:
    both, answer = threading.Barrier(2, timeout=60), Gateway.do_GET

    def answer_in_pairs(gateway: Gateway) -> None:
        if not paired:
            with contextlib.suppress(threading.BrokenBarrierError):
                both.wait()
                paired.append(True)
        answer(gateway)

    rows = pa.table({name: range(100_000) for name in "abc"})
    with serving() as store:
        made = dataset_of(store, sealed_file(store, rows) if is_sealed else store.add("k", rows), rows.schema)
        datasets = made, pickle.loads(pickle.dumps(made)), made.filter(ds.field("c") >= 0)
        monkeypatch.setattr(Gateway, "do_GET", answer_in_pairs)
        for dataset in datasets:
            paired: list[bool] = []
            assert dataset.to_table(**scan) == ds.dataset(rows).to_table(**scan)
            assert not both.broken


@pytest.mark.parametrize("filter", [None, ds.field("a") < 20_000])
def test_nothing_is_fetched_ahead_that_the_scan_does_not_read(
    filter: ds.Expression | None, monkeypatch: pytest.MonkeyPatch
) -> None:
    asked, answer = set[tuple[int, ...]](), Gateway.do_GET

    def note(gateway: Gateway) -> None:
        asked.add(tuple(map(int, gateway.headers["Range"].removeprefix("bytes=").split("-"))))
        answer(gateway)

    rows, sink = pa.table({name: range(100_000) for name in "abcd"}), pa.BufferOutputStream()
    pq.write_table(rows, sink, row_group_size=20_000, write_page_checksum=True)
    footer = pq.read_metadata(pa.BufferReader(data := sink.getvalue()))
    with serving() as store:
        sealed = store.objects["/b/k"] = _seal.sealed(data, footer).to_pybytes()
        dataset = dataset_of(store, tamp.File("b/k", len(sealed), len(rows), "", 0), rows.schema)
        monkeypatch.setattr(Gateway, "do_GET", note)
        assert dataset.to_table(["a", "c"], filter) == ds.dataset(rows).to_table(["a", "c"], filter)
    chunks = [footer.row_group(group).column(leaf) for group in range(5 if filter is None else 1) for leaf in (0, 2)]
    assert asked == {(start, end - 1) for start, end in map(_seal.range_of, chunks)}


def test_the_columns_of_a_fragment_that_is_read_alone_are_fetched_at_once(monkeypatch: pytest.MonkeyPatch) -> None:
    both, answer = threading.Barrier(2, timeout=60), Gateway.do_GET

    def answer_in_pairs(gateway: Gateway) -> None:
        with contextlib.suppress(threading.BrokenBarrierError):
            both.wait()
        answer(gateway)

    with serving() as store:
        fragment = store.open(sealed_file(store, pa.table({name: range(100_000) for name in "abc"})))
        monkeypatch.setattr(Gateway, "do_GET", answer_in_pairs)
        fragment.to_table(columns=["a", "c"])
    assert not both.broken


@pytest.mark.parametrize("is_sealed", [False, True])
@pytest.mark.parametrize("is_buffered", [False, True])
def test_no_options_of_a_scan_turn_off_the_check_of_pages(is_sealed: bool, is_buffered: bool) -> None:
    rows = pa.table({"a": range(300_000)})
    options = ds.ParquetFragmentScanOptions(pre_buffer=False, use_buffered_stream=is_buffered)
    with serving() as store:
        file = sealed_file(store, rows) if is_sealed else store.add("k", rows, False, write_page_checksum=True)
        dataset = dataset_of(store, file, rows.schema)
        sources = [dataset, ds.dataset([dataset]), *dataset.get_fragments()] if is_sealed else [dataset]
        assert all(source.to_table(fragment_scan_options=options) == rows for source in sources)
        store.objects["/b/k"] = flipped(store.objects["/b/k"], 500_000)
        for source in sources:
            with pytest.raises(OSError, match="checksum"):
                source.to_table(fragment_scan_options=options)


def partly_overwritten(store: Store, other: float = 1) -> ds.Dataset:
    """Has 30 rows, in a file of three row groups and a file that overwrites one row. A NaN has the first copied."""
    rows, sink = pa.table({"a": range(30), "b": [None, other, 2] * 10}), pa.BufferOutputStream()
    pq.write_table(rows, sink, row_group_size=10)
    old = store.objects["/b/old"] = sink.getvalue().to_pybytes()
    runs = [[tamp.File("b/old", len(old), 30, "", 0)], [store.add("new", rows[:1])]]
    options = Options(sort_by=["a"], columns=columns_in(pq.read_metadata(pa.BufferReader(old))), newest_wins=True)
    return files_dataset([runs], options, rows.schema, _opening.Opener(store.filesystem), None, for_view=False)


@pytest.mark.parametrize("other", [1, float("nan")])
def test_a_union_or_a_scanner_counts_no_overwritten_rows(other: float) -> None:
    with serving() as store:
        dataset = partly_overwritten(store, other)
        assert ds.dataset([dataset]).count_rows() == dataset.scanner().count_rows() == 30
        assert sum(fragment.count_rows() for fragment in dataset.get_fragments()) == 30
        assert sorted(dataset.to_table()["a"].to_pylist()) == list(range(30))


def test_part_of_a_file_keeps_its_count_when_the_relay_checks_it_again(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr("tamp._dataset._KEPT_BYTES", 0)
    with serving() as store:
        (part,) = (f for f in partly_overwritten(store).get_fragments() if f.num_row_groups == 2)
        source = _relay.source_of(part.filesystem)
        assert source
        again = source[0].check_again(source[1].ticket)
        assert (again.ticket, again.stored, again.ending) == (source[1].ticket, source[1].stored, source[1].ending)


def test_a_count_leaves_out_the_row_groups_that_were_overwritten() -> None:
    with serving() as store:
        made = partly_overwritten(store)
        for dataset in (
            made,
            pickle.loads(pickle.dumps(made)),
            made.filter(ds.scalar(True)),
            made.replace_schema(pa.schema(reversed(list(made.schema)))),
        ):
            assert dataset.count_rows() == dataset.count_rows(ds.scalar(True)) == dataset.to_table().num_rows == 30
