"""The relay reads with the keys that the program itself would use. Each test has a process and a relay of its own."""

import contextlib
import gc
import os
import time
from collections.abc import Iterator
from pathlib import Path

import pyarrow as pa
import pyarrow.dataset as ds
import pytest
from test_ranges import Gateway, Store, run_apart, serving

from tamp import _dataset, _serving, _store
from tamp._dataset import files_dataset
from tamp._opening import Opener
from tamp._options import Options

ROWS = pa.table({"k": [1]})


class Reader:
    def __init__(self, store: Store) -> None:
        self.store, self.file, self.key = store, store.add("k", ROWS, has_checksum=False), ""
        self.address, self.heads = f"127.0.0.1:{store.server_port}", set[str]()
        get, head = Gateway.do_GET, Gateway.do_HEAD

        def key_of(gateway: Gateway) -> str:
            return str(gateway.headers["Authorization"].partition("Credential=")[2].partition("/")[0])

        def note_get(gateway: Gateway) -> None:
            self.key = key_of(gateway)
            get(gateway)

        def note_head(gateway: Gateway) -> None:
            self.heads.add(key_of(gateway))
            head(gateway)

        setattr(Gateway, "do_GET", note_get)  # noqa: B010
        setattr(Gateway, "do_HEAD", note_head)  # noqa: B010

    def client(self) -> Opener:
        return _store.Store({"endpoint": f"http://{self.address}", "bucket": "b", "region": ""}).opener

    def dataset(self, opener: Opener) -> ds.Dataset:
        return files_dataset([[[self.file]]], Options(sort_by=["k"]), ROWS.schema, opener, None, for_view=False)

    def key_of(self, source: ds.Dataset | ds.Fragment) -> str:
        assert source.to_table() == ROWS
        return self.key


@contextlib.contextmanager
def reading(**variables: str) -> Iterator[Reader]:
    for name in "AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY":
        os.environ.pop(name, None)
    os.environ.update(variables or {"AWS_ACCESS_KEY_ID": "first", "AWS_SECRET_ACCESS_KEY": "secret"})
    _dataset._KEPT_BYTES = 0
    with serving() as store:
        yield Reader(store)


def renew() -> None:
    with reading() as reader:
        dataset = reader.dataset(reader.client())
        os.environ["AWS_ACCESS_KEY_ID"] = "second"
        print(reader.key_of(dataset))


def test_an_open_dataset_reads_with_keys_that_are_renewed_in_the_environment() -> None:
    assert run_apart("import test_renewal; test_renewal.renew()") == "second\n"


def renew_under_a_fragment() -> None:
    with reading() as reader:
        (fragment,) = reader.dataset(reader.client()).get_fragments()
        os.environ["AWS_ACCESS_KEY_ID"], deadline = "second", time.monotonic() + 60
        while reader.key_of(fragment) != "second":
            assert time.monotonic() < deadline
            time.sleep(0.05)


def test_a_fragment_comes_to_read_with_renewed_keys() -> None:
    run_apart("import test_renewal; test_renewal.renew_under_a_fragment()")


def change_profiles(path: str) -> None:
    profile = "[{}]\naws_access_key_id={}\naws_secret_access_key=secret\n"
    Path(path).write_text(profile.format("a", "first") + profile.format("b", "second"))
    with reading(AWS_SHARED_CREDENTIALS_FILE=path, AWS_PROFILE="a") as reader:
        clients = {"first": reader.client()}
        os.environ["AWS_PROFILE"] = "b"
        clients["second"] = reader.client()
        for key in "first", "second", "first":
            reader.heads.clear()
            assert (reader.key_of(reader.dataset(clients[key])), reader.heads) == (key, {key})


def test_each_client_keeps_its_profile(tmp_path: Path) -> None:
    run_apart(f"import test_renewal; test_renewal.change_profiles('{tmp_path}/keys')")


def renew_often(*, in_the_environment: bool) -> None:
    connections: list[Gateway] = []
    handle = Gateway.handle

    def count(gateway: Gateway) -> None:
        connections.append(gateway)
        try:
            handle(gateway)
        finally:
            connections.remove(gateway)

    setattr(Gateway, "handle", count)  # noqa: B010
    Gateway.protocol_version = "HTTP/1.1"
    with reading() as reader:
        # With a checksum it needs no botocore, which is slow to start.
        reader.file = reader.store.add("k", ROWS)
        opener = reader.client()
        first = reader.dataset(opener)
        for key in map(str, range(4 * _serving._CONNECTED_STORES)):
            if in_the_environment:
                os.environ["AWS_ACCESS_KEY_ID"] = key
            else:
                place = {"scheme": "http", "endpoint_override": reader.address, "region": "us-east-1"}
                opener = Opener(pa.fs.S3FileSystem(access_key=key, secret_key="secret", **place))
            assert reader.key_of(reader.dataset(opener)) == key
        assert first.to_table() == ROWS
        gc.collect()
        deadline = time.monotonic() + 60
        while len(connections) > 3 * _serving._CONNECTED_STORES:
            assert time.monotonic() < deadline, f"{len(connections)} connections are open"
            time.sleep(0.05)


def test_renewed_keys_pile_up_no_connections() -> None:
    for in_the_environment in True, False:
        run_apart(f"import test_renewal; test_renewal.renew_often({in_the_environment=})")


def test_encrypted_uploads_use_keys_that_are_renewed_in_a_file(monkeypatch: pytest.MonkeyPatch, tmp_path: Path) -> None:
    keys = tmp_path / "credentials"

    def put(gateway: Gateway) -> None:
        key = gateway.headers["Authorization"].partition("Credential=")[2].partition("/")[0]
        gateway.server.objects[gateway.path] = b""
        gateway.send_response(200 if f"={key}\n" in keys.read_text() else 403)
        gateway.send_header("Content-Length", "0")
        gateway.end_headers()

    monkeypatch.setattr(Gateway, "do_PUT", put, raising=False)
    monkeypatch.setenv("AWS_SHARED_CREDENTIALS_FILE", str(keys))
    for name in "AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY":
        monkeypatch.delenv(name, raising=False)
    with serving() as served:
        endpoint = f"http://127.0.0.1:{served.server_port}"
        store = _store.Store({"endpoint": endpoint, "bucket": "b", "region": "", "encryption": "AES256"})
        for key in "first", "second":
            keys.write_text(f"[default]\naws_access_key_id={key}\naws_secret_access_key=secret\n")
            store.put("new", pa.py_buffer(b""))


def test_encrypted_uploads_use_keys_that_are_renewed_in_the_environment(monkeypatch: pytest.MonkeyPatch) -> None:
    used = []

    def put(gateway: Gateway) -> None:
        used.append(gateway.headers["Authorization"].partition("Credential=")[2].partition("/")[0])
        gateway.send_response(200)
        gateway.end_headers()

    monkeypatch.setattr(Gateway, "do_PUT", put, raising=False)
    monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", "secret")
    with serving() as served:
        served.objects["/b/new"] = b""
        endpoint = f"http://127.0.0.1:{served.server_port}"
        store = _store.Store({"endpoint": endpoint, "bucket": "b", "region": "", "encryption": "AES256"})
        for key in "first", "second":
            monkeypatch.setenv("AWS_ACCESS_KEY_ID", key)
            store.put("new", pa.py_buffer(b""))
    assert used == ["first", "second"]
