"""pyarrow's threads never wait for Python. Whatever could hang runs in a process of its own."""

import contextlib
import os
import pickle
import shutil
import signal
import socket
import time
import urllib.error
import urllib.request
from pathlib import Path
from typing import Any

import pyarrow as pa
import pyarrow.dataset as ds
import pytest
from test_checked import dataset_of, flipped
from test_ranges import Gateway, run_apart, sealed_file, serving

import tamp
from tamp import _opening, _relay, _serving

pytestmark = pytest.mark.usefixtures("relayed")


@pytest.fixture
def start(client: tamp.Client, table: str) -> str:
    """Is the start of a program that has a snapshot of 20 files, and is killed if it hangs."""
    rows = pa.table({"k": range(400_000), "f": [0.5, 0.0] * 200_000, "w": list(range(20)) * 20_000})
    client.append(table, rows, window=rows["w"])
    return f"""
import os, signal, sys, threading, time, pyarrow as pa, pyarrow.dataset as ds, tamp
signal.alarm(300)
tamp._dataset._KEPT_BYTES = 0
s = tamp.Client().snapshot("{table}")
"""


@pytest.fixture
def table(client: tamp.Client, request: pytest.FixtureRequest) -> str:
    client.create_table(request.node.name, pa.schema({"k": pa.int64()}), sort_by=["k"])
    return str(request.node.name)


def test_a_reader_that_keeps_the_gil_gets_every_stream(start: str) -> None:
    code = """
import polars as pl
dataset, db = s.dataset(), s.duckdb()
for source in dataset, ds.dataset([dataset]):
    print(pl.DataFrame(source.scanner().to_reader()).height)
print(sum(pl.DataFrame(part.scanner().to_reader()).height for part in dataset.get_fragments()))
print(pl.DataFrame(db.sql(f'FROM "{s.table}"').arrow()).height)
"""
    assert run_apart(start + code) == "400000\n" * 4


def test_many_scans_at_once_filter_floats(start: str) -> None:
    code = """
dataset = s.dataset()
readers = [dataset.scanner(filter=ds.field("f") > 0).to_reader() for _ in range(2 * pa.io_thread_count())]
print({reader.read_all().num_rows for reader in readers}, dataset.count_rows(filter=ds.field("f").isin([0.0])))
"""
    assert run_apart(start + code) == "{200000} 200000\n"


def test_a_process_ends_though_a_daemon_thread_goes_on_reading(start: str) -> None:
    code = """
dataset, has_read = s.dataset(), threading.Event()
part = next(dataset.get_fragments())
def poll():
    while True:
        try:
            part.to_table()
            has_read.set()
        except Exception:
            pass
        time.sleep(0.02)
threading.Thread(target=poll, daemon=True).start()
has_read.wait()
"""
    run_apart(start + code)


def test_a_process_whose_relay_is_a_thread_ends_during_a_read(start: str) -> None:
    code = """
asked, stored = threading.Event(), s.filesystem
class Slow(pa.fs.FSSpecHandler):
    def open_input_file(self, path):
        if self.fs:
            asked.set()
            time.sleep(999)
        return stored.open_input_file(path)
handler = Slow(False)
own = tamp.Client(filesystem=pa.fs.PyFileSystem(handler)).snapshot(s.table)
part = next(own.dataset().get_fragments())
handler.fs = True
threading.Thread(target=part.scanner().to_reader().read_all, daemon=True).start()
asked.wait()
"""
    run_apart(start + code)


def test_the_relay_is_a_process_though_site_packages_has_a_standard_modules_name(tmp_path: Path) -> None:
    shutil.copytree(Path(tamp.__file__).parent, tmp_path / "tamp")
    (tmp_path / "enum.py").write_text("raise ImportError")
    code = f"""
import os, sys
sys.path = [path for path in sys.path if not os.path.exists(os.path.join(path, "tamp"))] + ["{tmp_path}"]
import tamp._relay
print(tamp._relay._relay(apart=True).call("process_id") != os.getpid())
"""
    assert run_apart(code) == "True\n"


def test_the_relay_is_a_process_in_a_program_that_embeds_python() -> None:
    code = """
import os, sys, tamp._relay
sys.executable = "/nowhere/uwsgi"
print(tamp._relay._relay(apart=True).call("process_id") != os.getpid())
"""
    assert run_apart(code) == "True\n"


def test_a_fragment_outlives_the_process_that_pickled_it(start: str, tmp_path: Path) -> None:
    code = f"""
import pickle
with open("{tmp_path}/sent", "wb") as sent:
    pickle.dump(list(s.dataset().get_fragments()), sent)
"""
    run_apart(start + code)
    assert sum(part.to_table().num_rows for part in pickle.loads((tmp_path / "sent").read_bytes())) == 400_000


def test_the_relay_tries_a_busy_store_again(monkeypatch: pytest.MonkeyPatch) -> None:
    rows, answer, refusals = pa.table({"a": range(100_000)}), Gateway.do_GET, [503, 500]

    def refuse(gateway: Gateway) -> None:
        if not refusals:
            return answer(gateway)
        gateway.send_response(refusals.pop())
        gateway.send_header("Content-Length", "0")
        return gateway.end_headers()

    with serving() as store:
        fragment = store.open(store.add("k", rows))
        monkeypatch.setattr(Gateway, "do_GET", refuse)
        assert (fragment.to_table(), refusals) == (rows, [])


def test_a_file_that_the_relay_has_forgotten_is_checked_again(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(_relay, "is_native", lambda _: False)
    monkeypatch.setattr(_serving, "_REMEMBERED_BYTES", 0)
    rows = pa.table({"a": range(200_000)})
    with serving() as store:
        sealed, plain = store.open(sealed_file(store, rows)), store.open(store.add("plain", rows))
        assert sealed.to_table() == plain.to_table() == sealed.to_table() == rows
        store.objects["/b/plain"] = flipped(store.objects["/b/plain"], 5000)
        with pytest.raises(OSError, match="damaged"):
            plain.to_table()


def wait_until_closed(port: int) -> None:
    with contextlib.suppress(ConnectionRefusedError):
        while True:
            with contextlib.suppress(ConnectionResetError):
                socket.create_connection(("127.0.0.1", port)).close()
            time.sleep(0.01)


def kill_the_relay() -> None:
    relay = _relay._relay(apart=True)
    os.kill(relay.call("process_id"), signal.SIGKILL)
    wait_until_closed(relay._port)


def test_a_relay_that_is_killed_is_replaced() -> None:
    rows = pa.table({"a": [1]})
    with serving() as store:
        file = store.add("k", rows)
        earlier = dataset_of(store, file, rows.schema)
        kill_the_relay()
        assert pickle.loads(pickle.dumps(earlier)).to_table() == rows
        assert dataset_of(store, file, rows.schema).to_table() == rows


def test_nobody_else_can_listen_at_a_dead_relays_port() -> None:
    # One that has answered would keep its port for a minute anyway.
    relay: Any = _relay._Relay(apart=True)
    relay._process.stdin.close()
    wait_until_closed(relay._port)
    with pytest.raises(OSError, match="in use"):
        socket.create_server(("127.0.0.1", relay._port))


def test_the_relay_is_no_child_to_wait_for(start: str) -> None:
    code = """
s.dataset()
try:
    os.waitpid(-1, os.WNOHANG)
except ChildProcessError:
    print("none")
"""
    assert run_apart(start + code) == "none\n"


def test_the_relay_serves_only_those_who_have_its_secret() -> None:
    with serving() as store:
        fragment = _opening.Opener(store.filesystem).open(store.add("k", pa.table({"a": [1]})), ds.ParquetFileFormat())
        relay, unsigned = _relay._relay(apart=True), fragment.filesystem.base_path.partition("/")[2]
        for path, data in (f"{'0' * 32}/{unsigned}b/k", None), (f"{fragment.filesystem.base_path}b/j", None), ("", b""):
            with pytest.raises(urllib.error.HTTPError, match="403"):
                urllib.request.build_opener(urllib.request.ProxyHandler({})).open(
                    f"http://127.0.0.1:{relay._port}/{path}", data
                )
