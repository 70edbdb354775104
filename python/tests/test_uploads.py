"""Uploads take few requests, need no checksum trailers, and write no key twice."""

import base64
import contextlib
import hashlib
import io
import json
import os
import shutil
import ssl
import subprocess
import sys
from collections.abc import Callable, Iterator
from http.server import ThreadingHTTPServer
from pathlib import Path
from types import SimpleNamespace
from typing import Any

import botocore.config
import botocore.session
import pyarrow as pa
import pyarrow.fs
import pytest
from test_ranges import Gateway, serving
from test_retrying import skip_body

import tamp
from tamp import _store, _uploads

Fault = Callable[[Gateway, int], int | None]


@contextlib.contextmanager
def bucket(monkeypatch: pytest.MonkeyPatch, size: int, fault: Fault) -> Iterator[tuple[dict[str, str], list[Any]]]:
    """fault gives the status of the nth write, or None to lose its answer. Yields the settings, and the writes."""
    writes: list[Any] = []

    def write(gateway: Gateway) -> None:
        if gateway.headers["Transfer-Encoding"]:
            skip_body(gateway)
        elif len(gateway.rfile.read(length := int(gateway.headers["Content-Length"] or 0))) < length:
            return  # No store keeps a part of a body.
        writes.append(SimpleNamespace(path=gateway.path, headers=gateway.headers))
        gateway.server.objects[gateway.path.partition("?")[0]] = bytes(size)
        if not (status := fault(gateway, len(writes))):
            gateway.close_connection = True
            return
        body = b"<Error><Code>SignatureDoesNotMatch</Code><Message>no</Message></Error>" if status != 200 else b""
        if status == 200 and gateway.command == "POST":
            body = b"<InitiateMultipartUploadResult><UploadId>u</UploadId></InitiateMultipartUploadResult>"
        if status == 200 and gateway.headers["X-Amz-Copy-Source"]:
            body = b"<CopyObjectResult><ETag>e</ETag></CopyObjectResult>"
        gateway.send_response(status)
        gateway.send_header("ETag", "e")
        gateway.send_header("Content-Length", str(len(body)))
        gateway.end_headers()
        gateway.wfile.write(body)

    monkeypatch.setattr(Gateway, "protocol_version", "HTTP/1.1")
    monkeypatch.setattr(Gateway, "do_PUT", write, raising=False)
    monkeypatch.setattr(Gateway, "do_POST", write, raising=False)
    with serving() as served:
        yield {"endpoint": f"http://127.0.0.1:{served.server_port}", "bucket": "b", "region": ""}, writes


def has_trailer(headers: Any) -> bool:
    return "TRAILER" in headers["X-Amz-Content-Sha256"]


def stores(place: dict[str, str]) -> list[_store.Store]:
    own = _store.Store(place)
    return [own, _store.Store(place, own.filesystem), _store.Store(place, pa.fs.SubTreeFileSystem("", own.filesystem))]


def test_uploads_have_an_md5_and_no_trailer(monkeypatch: pytest.MonkeyPatch) -> None:
    with bucket(monkeypatch, 1, lambda gateway, _: 403 if has_trailer(gateway.headers) else 200) as (place, writes):
        for number, store in enumerate(stores(place), 1):
            assert f"/b/{store.put(f't/{number}-a', pa.py_buffer(b'a'))}" == writes[-1].path
            assert writes[-1].headers["Content-MD5"] == base64.b64encode(hashlib.md5(b"a").digest()).decode()
            assert len(writes) == number


@pytest.mark.parametrize("size", [10 << 20, 33 << 20])
def test_a_large_file_takes_one_write(size: int, monkeypatch: pytest.MonkeyPatch) -> None:
    with bucket(monkeypatch, size, lambda *_: 200) as (place, writes):
        _store.Store(place).put("t/1-a", pa.py_buffer(bytes(size)))
    assert len(writes) == 1


@pytest.mark.parametrize("checksums", ["when_required", "when_supported"])
def test_no_key_is_written_again_when_a_used_connection_closes(checksums: str, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("AWS_REQUEST_CHECKSUM_CALCULATION", checksums)
    monkeypatch.setattr(Gateway, "handle_expect_100", lambda _: True)  # libcurl repeats only if it has heard nothing.
    with bucket(monkeypatch, 1, lambda _, number: None if number % 3 == 2 else 200) as (place, writes):
        for number, store in enumerate(stores(place)):
            for name in "ab":
                assert f"/b/{store.put(f't/{number}-{name}', pa.py_buffer(b'a'))}" == writes[-1].path
    assert len({write.path for write in writes}) == len(writes) == 9


def test_a_file_that_needs_parts_has_no_part_written_twice(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(_uploads, "MAX_REQUEST_BYTES", 4)
    monkeypatch.setattr(_uploads, "_PART_BYTES", 2)
    with bucket(monkeypatch, 5, lambda _, number: None if number == 3 else 200) as (place, writes):
        key = _store.Store(place).put("t/1-a", pa.py_buffer(b"abcde"))
    assert [write.path.partition("?")[0] for write in writes] == ["/b/t/1-a"] * 3 + [f"/b/{key}"] * 5
    assert [write.headers["Content-Length"] for write in writes[4:7]] == ["2", "2", "1"]


def test_uploads_have_the_metadata_of_a_given_filesystem(monkeypatch: pytest.MonkeyPatch) -> None:
    with bucket(monkeypatch, 1, lambda *_: 200) as (place, writes):
        arguments = _store.Store(place).filesystem.__reduce__()[1][0]
        given = pa.fs.S3FileSystem(**arguments | {"default_metadata": {"ACL": "bucket-owner-full-control"}})
        _store.Store(place, given).put("t/1-a", pa.py_buffer(b"a"))
    assert writes[-1].headers["X-Amz-Acl"] == "bucket-owner-full-control"


@pytest.mark.parametrize("variable", ["SSL_CERT_FILE", "SSL_CERT_DIR"])
def test_uploads_have_the_trust_and_the_route_of_reads(
    variable: str, command: Callable[..., str], tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    keys, authorities = tmp_path / "keys", tmp_path / "authorities"
    assert "failed" not in command("secure", str(keys), "--hosts", "127.0.0.1", "--store-hosts", "127.0.0.1")
    authorities.mkdir()
    shutil.copy(keys / "ca.crt", authorities)
    subprocess.run(["openssl", "rehash", authorities], check=True)
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls.load_cert_chain(keys / "store/tls.crt", keys / "store/tls.key")

    def accept(server: ThreadingHTTPServer) -> tuple[ssl.SSLSocket, Any]:
        connection, address = server.socket.accept()
        return tls.wrap_socket(connection, server_side=True), address

    monkeypatch.setattr(ThreadingHTTPServer, "get_request", accept)
    program = "import sys, json, pyarrow as pa; from tamp import _store\n"
    program += "_store.Store(json.loads(sys.argv[1])).put('t/1-a', pa.py_buffer(bytes(15 << 20)))"
    with bucket(monkeypatch, 15 << 20, lambda *_: 200) as (place, writes):
        place["endpoint"] = place["endpoint"].replace("http", "https")
        trust = {variable: str(authorities if variable == "SSL_CERT_DIR" else keys / "ca.crt")}
        # pyarrow reads the variables as it is loaded. The store itself refuses to act as a proxy.
        variables = os.environ | trust | {"HTTPS_PROXY": place["endpoint"], "NO_PROXY": "", "no_proxy": ""}
        subprocess.run([sys.executable, "-c", program, json.dumps(place)], env=variables, check=True)
    assert len(writes) == 1


KEYS = "[default]\naws_access_key_id = filed\naws_secret_access_key = secret\n"


@pytest.mark.parametrize(
    ("variables", "credentials"),
    [
        ({"REQUESTS_CA_BUNDLE": ""}, ""),
        ({"AWS_CA_BUNDLE": ""}, ""),
        ({"AWS_SECURITY_TOKEN": "stale"}, ""),
        ({"AWS_CREDENTIAL_EXPIRATION": "2020-01-01T00:00:00Z"}, ""),
        ({"AWS_USE_FIPS_ENDPOINT": "true", "AWS_USE_DUALSTACK_ENDPOINT": "true"}, ""),
        ({}, KEYS + "[other]\nx = 1\n" * 2),
        ({}, KEYS + "a stray line\n"),
    ],
)
def test_uploads_ignore_what_only_botocore_would_mind(
    variables: dict[str, str], credentials: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    with bucket(monkeypatch, 1, lambda *_: 200) as (place, writes):
        (file := tmp_path / "credentials").write_text(credentials)
        key = "" if credentials else "given"
        keys = {"AWS_ACCESS_KEY_ID": key, "AWS_SECRET_ACCESS_KEY": key, "AWS_SHARED_CREDENTIALS_FILE": str(file)}
        monkeypatch.delenv("AWS_CA_BUNDLE", raising=False)  # It would hide the other.
        for name, value in (keys | variables).items():
            monkeypatch.setenv(name, value)
        _store.Store(place).put("t/1-a", pa.py_buffer(b"a"))
    assert f"Credential={key or 'filed'}/" in writes[0].headers["Authorization"]
    assert "X-Amz-Security-Token" not in writes[0].headers


class LikeS3fs:
    """Repeats a call as s3fs does: by itself, in its botocore, and once more in aiohttp."""

    retries = 5

    def __init__(self, endpoint: str, **options: Any) -> None:
        self.storage_args, self.storage_options = (endpoint,), options
        self.config_kwargs = options.get("config_kwargs", {})
        config = botocore.config.Config(**self.config_kwargs)
        self._client = botocore.session.Session().create_client("s3", "us-east-1", endpoint_url=endpoint, config=config)

    def call_s3(self, method: str, **arguments: Any) -> Any:
        for _ in range(self.retries):
            with contextlib.suppress(botocore.exceptions.HTTPClientError):
                return getattr(self._client, method)(**arguments)
            arguments["Body"].seek(0)
        return getattr(self._client, method)(**arguments)

    def invalidate_cache(self, path: str) -> None:
        pass

    def info(self, path: str) -> dict[str, Any]:
        return {"type": "file", "size": 1}

    def open(self, path: str, mode: str) -> Any:
        self.call_s3("put_object", Bucket="b", Key=path.partition("/")[2], Body=io.BytesIO(b"a"))
        return pa.BufferOutputStream()


def keys_written_through(wrap: Callable[[LikeS3fs], Any], monkeypatch: pytest.MonkeyPatch) -> list[str]:
    def fault(gateway: Gateway, number: int) -> int | None:
        return None if number == 1 else 200 if gateway.headers["Authorization"] else 403

    with bucket(monkeypatch, 1, fault) as (place, writes):
        filesystem = pa.fs.PyFileSystem(pa.fs.FSSpecHandler(wrap(LikeS3fs(place["endpoint"]))))
        key = _store.Store(place, filesystem).put("t/1-a", pa.py_buffer(b"a"))
    signed = [write.path for write in writes if write.headers["Authorization"]]
    assert f"/b/{key}" == signed[-1]
    return signed


def test_s3fs_repeats_an_upload_under_another_key(monkeypatch: pytest.MonkeyPatch) -> None:
    first, second = keys_written_through(lambda s3fs: s3fs, monkeypatch)
    assert first != second


def of_another_kind(s3fs: LikeS3fs) -> Any:
    return SimpleNamespace(open=s3fs.open, info=s3fs.info)


def test_what_a_filesystem_of_another_kind_may_have_repeated_is_committed_as_a_copy(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    first, second, committed = keys_written_through(of_another_kind, monkeypatch)
    assert first == second != committed


@pytest.mark.parametrize("server", ["MinIO", "nginx", "VERSITYGW"])
def test_what_cannot_be_copied_is_committed_only_where_a_repeat_does_no_harm(
    server: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    def without_keys_elsewhere(s3fs: LikeS3fs) -> Any:
        for name in "AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY":
            monkeypatch.delenv(name)
        monkeypatch.setenv("AWS_SHARED_CREDENTIALS_FILE", "/nonexistent")
        return of_another_kind(s3fs)

    monkeypatch.setattr(Gateway, "version_string", lambda _: server)
    with contextlib.nullcontext() if server == "VERSITYGW" else pytest.raises(tamp.Error, match="a safe copy"):
        assert keys_written_through(without_keys_elsewhere, monkeypatch) == ["/b/t/1-a"] * 2
