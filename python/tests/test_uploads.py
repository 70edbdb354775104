"""Uploads take few requests, need no checksum trailers, and write no key twice."""

import base64
import contextlib
import hashlib
import io
import json
import os
import select
import shutil
import socket
import ssl
import subprocess
import sys
import threading
from collections.abc import Callable, Iterator
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from types import SimpleNamespace
from typing import Any

import botocore.auth
import botocore.awsrequest
import botocore.config
import botocore.credentials
import botocore.session
import pyarrow as pa
import pyarrow.fs
import pytest
from test_ranges import Gateway, serving
from test_retrying import skip_body

import tamp
from tamp import _requests, _signing, _store, _uploads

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


@pytest.mark.parametrize("size", [10 << 20, 32 << 20])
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
    monkeypatch.setattr(_uploads, "_WHOLE_BYTES", 4)
    monkeypatch.setattr(_uploads, "_PART_BYTES", 2)
    monkeypatch.setattr(_uploads, "_PARTS_AT_ONCE", 1)
    with bucket(monkeypatch, 5, lambda _, number: None if number == 3 else 200) as (place, writes):
        key = _store.Store(place).put("t/1-a", pa.py_buffer(b"abcde"))
    # The third part may have begun when the second fails.
    assert [write.path.partition("?")[0] for write in writes] in [
        ["/b/t/1-a"] * spoiled + [f"/b/{key}"] * 5 for spoiled in (3, 4)
    ]
    assert len({write.path for write in writes}) == len(writes)
    assert [write.headers["Content-Length"] for write in writes[-4:-1]] == ["2", "2", "1"]


def test_the_parts_of_a_large_file_are_sent_at_once(monkeypatch: pytest.MonkeyPatch) -> None:
    parts = threading.Barrier(5, timeout=20)

    def fault(gateway: Gateway, _: int) -> int:
        if "partNumber" in gateway.path:
            parts.wait()
        return 200

    with bucket(monkeypatch, 33 << 20, fault) as (place, writes):
        assert _store.Store(place).put("t/1-a", pa.py_buffer(bytes(33 << 20))) == "t/1-a"
    assert len(writes) == 7
    assert all(write.headers["Content-MD5"] for write in writes[1:-1])


def test_a_large_file_is_stored_though_every_upload_in_parts_loses_an_answer(monkeypatch: pytest.MonkeyPatch) -> None:
    def fault(gateway: Gateway, _: int) -> int | None:
        return None if "partNumber=2" in gateway.path else 200

    with bucket(monkeypatch, 33 << 20, fault) as (place, writes):
        key = _store.Store(place).put("t/1-a", pa.py_buffer(bytes(33 << 20)))
    assert writes[-1].path == f"/b/{key}" != "/b/t/1-a"


@pytest.mark.parametrize("body", [b"", b" <Error><Code>InternalError</Code></Error>", b"<html>"])
def test_a_failure_after_the_status_of_success_is_a_failure(body: bytes) -> None:
    with pytest.raises(botocore.exceptions.ClientError) as raised:
        _requests.result_of(SimpleNamespace(content=body, headers={}), "CompleteMultipartUpload")
    assert raised.value.response["ResponseMetadata"]["HTTPStatusCode"] == 500


def test_a_large_body_waits_for_the_store_to_accept_its_headers(monkeypatch: pytest.MonkeyPatch) -> None:
    came_early = []

    def accept(gateway: Gateway) -> bool:
        came_early.append(bool(select.select([gateway.connection], [], [], 0.1)[0]))
        return BaseHTTPRequestHandler.handle_expect_100(gateway)

    monkeypatch.setattr(Gateway, "handle_expect_100", accept)
    monkeypatch.setattr(botocore.awsrequest.urllib3.util, "wait_for_read", lambda *_: True)  # It waits only 1 s.
    with bucket(monkeypatch, 2 << 20, lambda *_: 200) as (place, _):
        _store.Store(place).put("t/1-a", pa.py_buffer(bytes(2 << 20)))
    assert came_early == [False]


@pytest.mark.parametrize("token", [None, "a/token+"])
@pytest.mark.parametrize(
    "url",
    [
        "https://s3.test:443/b/t/1-a",
        "https://s3.test:80/b/caf%C3%A9%20%2B~?uploads=",
        "http://[::1]:9000/b/a//b?partNumber=2&uploadId=x%2Fy%3D",
    ],
)
def test_a_request_is_signed_as_botocore_signs_it(url: str, token: str | None) -> None:
    keys, headers = botocore.credentials.Credentials("id", "secret", token), {"Cache-Control": " no-cache,  private"}
    signed = _signing.signed("PUT", url, headers, keys, "eu-west-1")
    assert signed.get("x-amz-security-token") == token
    others = {name: value for name, value in signed.items() if name.startswith("x-amz-")}
    request = botocore.awsrequest.AWSRequest("PUT", url, headers | others)
    request.context["timestamp"] = signed["x-amz-date"]
    signer = botocore.auth.S3SigV4Auth(keys, "s3", "eu-west-1")
    signature = signer.signature(signer.string_to_sign(request, signer.canonical_request(request)), request)
    signer._inject_signature_to_request(request, signature)
    assert signed["authorization"] == request.headers["Authorization"]


def test_a_small_body_does_not_wait_for_its_headers_to_be_acknowledged(monkeypatch: pytest.MonkeyPatch) -> None:
    options, connect = [], socket.socket.connect

    def noting(opened: socket.socket, address: Any) -> None:
        options.append(opened.getsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY))
        connect(opened, address)

    monkeypatch.setattr(socket.socket, "connect", noting)
    with bucket(monkeypatch, 1, lambda *_: 200) as (place, _):
        _store.Store(place).put("t/1-a", pa.py_buffer(b"a"))
    assert options
    assert all(options)


@pytest.mark.parametrize(
    ("bucket", "endpoint", "is_virtual", "url"),
    [
        ("data", "https://s3.test:9000", False, "https://s3.test:9000/data"),
        ("data", "https://s3.test:9000/", True, "https://data.s3.test:9000"),
        ("my.data", "https://s3.test", True, "https://s3.test/my.data"),
        ("data", "http://127.0.0.1:9000", True, "http://127.0.0.1:9000/data"),
    ],
)
def test_a_bucket_is_part_of_the_host_only_where_it_can_be(
    bucket: str, endpoint: str, is_virtual: bool, url: str
) -> None:
    assert _requests._url_of(bucket, endpoint, is_virtual) == url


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
