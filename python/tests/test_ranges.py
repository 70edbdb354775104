"""An answer that lacks some of its bytes gives no wrong rows."""

import base64
import contextlib
import http.server
import io
import os
import pickle
import resource
import subprocess
import sys
import threading
import zlib
from collections.abc import Iterator
from pathlib import Path
from types import SimpleNamespace
from typing import Any

import google_crc32c
import pyarrow as pa
import pyarrow.dataset as ds
import pyarrow.parquet as pq
import pytest

import tamp
from tamp import _opening, _ranges, _seal
from tamp._dataset import files_dataset
from tamp._listing import columns_of_files
from tamp._options import Options

pytestmark = pytest.mark.usefixtures("relayed")


class Gateway(http.server.BaseHTTPRequestHandler):
    server: "Store"

    def do_HEAD(self) -> None:
        path, _, part = self.path.partition("?partNumber=")
        is_botocore = "botocore" in self.headers["User-Agent"].lower()
        self.send_response(self.server.for_botocore if is_botocore else 200)
        size = self.server.parts[int(part) - 1] if part and self.server.parts else len(self.server.objects[path])
        self.send_header("Content-Length", str(size))
        if self.headers["x-amz-checksum-mode"] and path in self.server.checksums:
            self.send_header(f"x-amz-checksum-{self.server.algorithm}", self.server.checksums[path])
        self.end_headers()

    def do_GET(self) -> None:
        if self.server.cuts:
            self.server.cuts -= 1
            self.wfile.write(b"HTTP/1.1 206 Partial Content\r\nAccept-Ranges: by")
            return
        data = self.server.objects[self.path]
        first, last = map(int, self.headers["Range"].removeprefix("bytes=").split("-"))
        body = data[first : last + 1][: self.server.cap]
        self.send_response(206)
        self.send_header("Content-Range", f"bytes {first}-{first + len(body) - 1}/{len(data)}")
        self.send_header("Content-Length", str(len(body)))
        if len(body) == len(data) and self.path in self.server.checksums:
            self.send_header(f"x-amz-checksum-{self.server.algorithm}", self.server.checksums[self.path])
        self.end_headers()
        self.wfile.write(body)


class Store(http.server.ThreadingHTTPServer):
    def __init__(self) -> None:
        super().__init__(("127.0.0.1", 0), Gateway)
        self.objects: dict[str, bytes] = {}
        self.checksums: dict[str, str] = {}
        self.algorithm, self.for_botocore = "crc32", 200
        self.parts: list[int] = []
        self.cap: int | None = None
        self.cuts = 0
        address = f"127.0.0.1:{self.server_port}"
        self.filesystem = pa.fs.S3FileSystem(
            scheme="http", endpoint_override=address, region="us-east-1", anonymous=True
        )

    def add(self, name: str, rows: pa.Table, has_checksum: bool = True, **options: Any) -> tamp.File:
        sink = pa.BufferOutputStream()
        pq.write_table(rows, sink, compression="none", use_dictionary=False, row_group_size=len(rows), **options)
        data = self.objects[f"/b/{name}"] = sink.getvalue().to_pybytes()
        return tamp.File(
            f"b/{name}", len(data), len(rows), "", 0, 0, google_crc32c.value(data) if has_checksum else None
        )

    def open(self, file: tamp.File) -> ds.ParquetFileFragment:
        return _opening.Opener(self.filesystem).open(file, ds.ParquetFileFormat())


@contextlib.contextmanager
def serving() -> Iterator[Store]:
    with Store() as store:
        threading.Thread(target=store.serve_forever, args=(0.01,), daemon=True).start()
        try:
            yield store
        finally:
            store.shutdown()


@pytest.mark.parametrize("missing", [1, 1000])
@pytest.mark.parametrize("has_checksum", [False, True])
def test_a_store_that_shortens_ranges_gives_no_wrong_rows(missing: int, has_checksum: bool) -> None:
    rows = pa.table({"k": pa.repeat(-1, 1_200_000)})
    with serving() as store:
        file = store.add("k", rows, has_checksum)
        footer = pq.read_metadata(pa.BufferReader(store.objects["/b/k"]))
        store.cap = footer.row_group(0).column(0).total_compressed_size - missing
        with pytest.raises(OSError, match="shortens"):
            store.open(file).to_table()
        store.cap = None
        assert store.open(file).to_table() == rows


def read_through_cuts() -> None:
    with serving() as store:
        tables = [pa.table({"k": pa.repeat(k, 20_000)}) for k in (1, 2)]
        earlier, wanted = (store.open(store.add(str(i), rows)) for i, rows in enumerate(tables))
        assert pickle.loads(pickle.dumps(wanted)).to_table() == tables[1]
        for _ in range(20):
            for _ in range(10):
                earlier.to_table()
            store.cuts = 1
            with contextlib.suppress(OSError, pa.ArrowException):
                assert wanted.to_table() == tables[1], "it gave another file's rows"
        # The process must exit though reads are under way.
        ds.FileSystemDataset([wanted] * 200, tables[1].schema, wanted.format).head(1)


@pytest.mark.parametrize("allocator", pa.supported_memory_backends())
def test_an_answer_that_ends_in_its_headers_gives_no_other_files_rows(allocator: str) -> None:
    run_apart("import test_ranges; test_ranges.read_through_cuts()", ARROW_DEFAULT_MEMORY_POOL=allocator)


def run_apart(code: str, **variables: str) -> str:
    env = os.environ | variables | {"PYTHONPATH": os.pathsep.join(sys.path)}
    done = subprocess.run(
        [sys.executable, "-c", code], env=env, capture_output=True, text=True, timeout=600, check=False
    )
    assert done.returncode == 0, done.stderr[-2000:]
    return done.stdout


def test_a_read_is_whole_whatever_its_last_byte() -> None:
    class Short(io.BytesIO):
        def readinto(self, buffer: Any) -> int:
            return super().readinto(memoryview(buffer)[:-1]) + 1

    for last in range(256):
        data = bytes([last]) * 50
        assert _ranges.read_range(io.BytesIO(data), 0, 50) == data
        with pytest.raises(OSError, match="without"):
            _ranges.read_range(Short(data), 0, 50)


def test_a_pickled_dataset_takes_no_other_footer() -> None:
    with serving() as store:
        store.add("other", pa.table({"k": [1]}))
        rows = pa.table({"k": [1, 2]})
        files, options = [[[store.add("k", rows)]]], Options(sort_by=["k"])
        dataset = files_dataset(files, options, rows.schema, _opening.Opener(store.filesystem), None, for_view=False)
        sent, own = pickle.dumps(dataset), store.objects["/b/k"]
        # This stands for a buffer that still has the footer that was read before.
        store.objects["/b/k"] = store.objects["/b/other"]
        with pytest.raises(OSError, match="footer"):
            pickle.loads(sent).count_rows()
        store.objects["/b/k"] = own
        assert pickle.loads(sent).to_table() == rows


@pytest.mark.parametrize("count", [200_000, 5_000_000])
def test_an_imported_file_is_compared_with_the_stores_checksum(count: int) -> None:
    rows = pa.table({"k": pa.repeat(-1, count)})
    with serving() as store:
        file = store.add("k", rows, has_checksum=False)
        sound = store.objects["/b/k"]
        store.checksums["/b/k"] = base64.b64encode(zlib.crc32(sound).to_bytes(4)).decode()
        opener = _opening.Opener(store.filesystem)
        earlier = opener.open(file, ds.ParquetFileFormat())
        assert earlier.to_table() == rows
        store.objects["/b/k"] = sound[:5000] + b"\xfe" + sound[5001:]
        with pytest.raises(tamp.Error, match="(?i)checksum"):
            opener.open(file, ds.ParquetFileFormat()).to_table()
        with pytest.raises((tamp.Error, OSError), match="checksum"):
            earlier.to_table()


def test_a_cut_answer_changes_no_columns_that_are_taken_from_files() -> None:
    with serving() as store:
        files = [store.add(name, pa.table({name: range(20_000)})) for name in "ab"]
        stored: Any = SimpleNamespace(filesystem=store.filesystem, opener=_opening.Opener(store.filesystem))
        for _ in range(10):
            assert list(columns_of_files(files[:1], stored)) == [{"a": "INT64"}]
            store.cuts = 1
            assert list(columns_of_files(files[1:], stored)) == [{"b": "INT64"}]


def test_a_seal_of_the_first_layout_counts_as_none(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(_opening, "WHOLE_BYTES", 0)
    sound = (Path(__file__).parents[2] / "format/parquet/testdata/first-seal.parquet").read_bytes()
    file = tamp.File("b/k", len(sound), 9000, "", 0, 0, google_crc32c.value(sound))
    with serving() as store:
        store.objects["/b/k"] = sound
        assert store.open(file).to_table() == pa.table({"k": range(9000)})
        store.objects["/b/k"] = sound[:5] + b"\2" + sound[6:]
        with pytest.raises(tamp.Error, match="differ from its checksum"):
            store.open(file)


@pytest.mark.parametrize("has_checksum", [False, True])
def test_a_file_that_was_found_whole_before_is_checked_again(has_checksum: bool) -> None:
    rows = pa.table({"k": range(200_000)})
    with serving() as store:
        file = store.add("k", rows, has_checksum, write_page_checksum=True)
        sound, opener = store.objects["/b/k"], _opening.Opener(store.filesystem)
        store.checksums["/b/k"] = base64.b64encode(zlib.crc32(sound).to_bytes(4)).decode()
        assert opener.open(file, ds.ParquetFileFormat()).to_table() == rows
        # The first page's type, which its checksum does not cover.
        store.objects["/b/k"] = sound[:5] + b"\2" + sound[6:]
        with pytest.raises((tamp.Error, OSError), match="(?i)checksum"):
            opener.open(file, ds.ParquetFileFormat())


def open_with_no_room_for_files() -> None:
    with serving() as store:
        file = store.add("k", pa.table({"k": pa.repeat(-1, 5_000_000)}), has_checksum=False)
        store.checksums["/b/k"] = base64.b64encode(zlib.crc32(store.objects["/b/k"]).to_bytes(4)).decode()
        resource.setrlimit(resource.RLIMIT_FSIZE, (1 << 20, 1 << 20))
        assert store.open(file).count_rows() == file.rows


def test_the_check_of_an_imported_file_needs_no_disk() -> None:
    run_apart("import test_ranges; test_ranges.open_with_no_room_for_files()")


def sealed_file(store: Store, rows: pa.Table) -> tamp.File:
    store.add("k", rows, write_page_checksum=True)
    data = pa.py_buffer(store.objects["/b/k"])
    sealed = store.objects["/b/k"] = _seal.sealed(data, pq.read_metadata(pa.BufferReader(data))).to_pybytes()
    return tamp.File("b/k", len(sealed), len(rows), "", 0, 0, google_crc32c.value(sealed))


def test_an_exit_handler_reads_whenever_it_was_registered() -> None:
    code = """
import atexit
atexit.register(lambda: print(fragment.to_table().num_rows))
import pyarrow as pa, test_ranges, threading
store = test_ranges.Store()
threading.Thread(target=store.serve_forever, daemon=True).start()
fragment = store.open(test_ranges.sealed_file(store, pa.table({"k": range(200_000)})))
"""
    assert run_apart(code) == "200000\n"


def test_a_table_is_written_and_read_once_the_main_thread_has_ended() -> None:
    code = """
import atexit, threading, pyarrow as pa, tamp
tamp._dataset._KEPT_BYTES = 0
client, rows = tamp.Client(), pa.table({"k": [1, 2], "p": ["a", "b"]})
client.create_table("at-exit", rows.schema, sort_by=["k"])
def use():
    client.append("at-exit", rows, partition=rows["p"])
    with client.snapshot("at-exit") as snapshot:
        print(snapshot.dataset().count_rows())
atexit.register(use)
threading.Thread(target=lambda: (threading.main_thread().join(), use())).start()
"""
    assert run_apart(code) == "2\n4\n"


def test_a_pool_that_began_before_the_main_thread_ended_takes_more_work() -> None:
    code = """
import threading
from tamp._pool import Pool
began = threading.Event()
def use():
    with Pool(2) as pool:
        pool.submit(began.set)
        threading.main_thread().join()
        print(*pool.map(abs, [-1, -2]))
threading.Thread(target=use).start()
began.wait()
"""
    assert run_apart(code) == "1 2\n"


def test_a_forked_process_that_ends_releases_no_pin() -> None:
    code = """
import os, sys, pyarrow as pa, tamp
with tamp.Client() as client:
    client.create_table("fork-exit", pa.schema({"k": pa.int64()}), sort_by=["k"])
    with client.snapshot("fork-exit") as snapshot:
        if not (child := os.fork()):
            sys.exit()
        assert os.waitpid(child, 0)[1] == 0
        print(client._nodes.call("POST", "/v1/renew", {"token": snapshot._hold.granted["token"]})["kind"])
"""
    assert run_apart(code) == "VERDICT_KIND_RENEWED\n"
