"""A file that declares no checksum is compared with the store's, or refused."""

import os
from collections.abc import Iterator
from pathlib import Path
from types import SimpleNamespace
from typing import Any

import botocore.exceptions
import botocore.session
import pyarrow as pa
import pyarrow.dataset as ds
import pytest
from test_checked import flipped, record
from test_ranges import Gateway, Store, serving

import tamp
import tamp._recorded
from tamp import _store
from tamp._opening import Opener
from tamp._recorded import Records

ROWS = pa.table({"k": pa.repeat(-1, 200_000)})


@pytest.fixture
def store(monkeypatch: pytest.MonkeyPatch) -> Iterator[Store]:
    monkeypatch.setenv("AWS_ACCESS_KEY_ID", "first")
    monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", "secret")
    with serving() as store:
        yield store


def imported(store: Store) -> tamp.File:
    file = store.add("k", ROWS, has_checksum=False)
    record(store, "crc32", [1000])
    return file


def reads_only_what_is_sound(store: Store, opener: Opener) -> None:
    file = imported(store)
    assert opener.open(file, ds.ParquetFileFormat()).to_table() == ROWS
    store.objects["/b/k"] = flipped(store.objects["/b/k"], 5000)
    with pytest.raises(tamp.Error, match="differ from its checksum"):
        opener.open(file, ds.ParquetFileFormat())


def answer_only(monkeypatch: pytest.MonkeyPatch, key: str) -> None:
    answer = Gateway.do_HEAD

    def check(gateway: Gateway) -> None:
        gateway.server.for_botocore = 200 if f"={key}/" in gateway.headers.get("Authorization", "") else 403
        answer(gateway)

    monkeypatch.setattr(Gateway, "do_HEAD", check)


@pytest.mark.parametrize(("for_botocore", "algorithm"), [(403, "crc32"), (400, "crc32"), (200, "xxhash3")])
def test_damage_is_an_error_though_python_cannot_use_the_stores_checksum(
    store: Store, for_botocore: int, algorithm: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.delitem(tamp._recorded._HASHES, "xxhash3", raising=False)
    file, store.for_botocore = imported(store), for_botocore
    store.objects["/b"] = b""  # After a 400, botocore asks for the bucket's region.
    if algorithm == "xxhash3":
        store.algorithm, store.checksums["/b/k"] = algorithm, "AAAAAAAAAAA=-2"
    store.objects["/b/k"] = flipped(store.objects["/b/k"], 5000)
    with pytest.raises(tamp.Error, match="cannot be checked.*a merge rewrite it"):
        store.open(file)


@pytest.mark.parametrize("settings", ["[profile other]", "not settings"])
def test_the_stores_checksum_is_used_though_botocore_cannot_load_the_profile(
    store: Store, settings: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    (tmp_path / "config").write_text(settings)
    monkeypatch.setenv("AWS_CONFIG_FILE", str(tmp_path / "config"))
    monkeypatch.setenv("AWS_PROFILE", "missing")
    reads_only_what_is_sound(store, Opener(store.filesystem))


def opener_of(store: Store, filesystem: pa.fs.FileSystem | None) -> Opener:
    settings = {"endpoint": f"http://127.0.0.1:{store.server_port}", "bucket": "b", "region": ""}
    return _store.Store(settings, filesystem).opener


def written_in_python(store: Store, wrapped: object) -> pa.fs.FileSystem:
    class Wrapped(pa.fs.FSSpecHandler):  # type: ignore[misc]
        def open_input_file(self, path: str) -> pa.NativeFile:
            return store.filesystem.open_input_file(path)

        def get_type_name(self) -> str:
            return "wrapped"

    return pa.fs.PyFileSystem(Wrapped(wrapped))


def test_the_stores_checksum_is_used_with_a_filesystem_of_another_kind(store: Store) -> None:
    reads_only_what_is_sound(store, opener_of(store, written_in_python(store, None)))


@pytest.mark.xfail(strict=True, raises=tamp.Error, reason="such a filesystem lends no keys to ask for the checksum")
def test_a_sound_file_is_read_through_a_filesystem_of_another_kind_with_its_own_keys(
    store: Store, monkeypatch: pytest.MonkeyPatch
) -> None:
    opener = opener_of(store, written_in_python(store, None))
    answer_only(monkeypatch, "own")
    assert opener.open(imported(store), ds.ParquetFileFormat()).to_table() == ROWS


def test_the_stores_checksum_is_asked_for_through_s3fs(store: Store, monkeypatch: pytest.MonkeyPatch) -> None:
    def call_s3(method: str, **arguments: Any) -> Any:
        try:
            return getattr(s3, method)(**arguments)
        except botocore.exceptions.ClientError as error:
            raise OSError from error

    s3 = botocore.session.get_session().create_client(
        "s3", endpoint_url=f"http://127.0.0.1:{store.server_port}", aws_access_key_id="own", aws_secret_access_key="s"
    )
    opener = opener_of(store, written_in_python(store, SimpleNamespace(call_s3=call_s3, req_kw={})))
    answer_only(monkeypatch, "own")
    reads_only_what_is_sound(store, opener)
    monkeypatch.setattr(Store, "for_botocore", property(lambda _: 403, lambda *_: None), raising=False)
    with pytest.raises(tamp.Error, match="cannot be checked"):
        opener.open(imported(store), ds.ParquetFileFormat())


def test_the_stores_checksum_is_asked_for_as_a_subtree_would(store: Store, monkeypatch: pytest.MonkeyPatch) -> None:
    keys = {"anonymous": False, "access_key": "own", "secret_key": "secret"}
    own = pa.fs.S3FileSystem(**store.filesystem.__reduce__()[1][0] | keys)
    opener, file = opener_of(store, pa.fs.SubTreeFileSystem("copy", own)), imported(store)
    answer_only(monkeypatch, "own")
    store.objects["/copy/b/k"], store.checksums["/copy/b/k"] = store.objects.pop("/b/k"), store.checksums.pop("/b/k")
    assert opener.open(file, ds.ParquetFileFormat()).to_table() == ROWS
    store.objects["/copy/b/k"] = flipped(store.objects["/copy/b/k"], 5000)
    with pytest.raises(tamp.Error, match="differ from its checksum"):
        opener.open(file, ds.ParquetFileFormat())


def test_the_stores_checksum_is_asked_for_with_no_keys(store: Store, monkeypatch: pytest.MonkeyPatch) -> None:
    for name in "AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY":
        monkeypatch.delenv(name)
    for name in "AWS_CONFIG_FILE", "AWS_SHARED_CREDENTIALS_FILE":
        monkeypatch.setenv(name, os.devnull)
    reads_only_what_is_sound(store, opener_of(store, None))


def test_the_stores_checksum_is_asked_for_in_the_filesystems_role(
    store: Store, monkeypatch: pytest.MonkeyPatch
) -> None:
    def assume(gateway: Gateway) -> None:
        asked.append(gateway.rfile.read(int(gateway.headers["Content-Length"])))
        keys = "<AccessKeyId>role</AccessKeyId><SecretAccessKey>s</SecretAccessKey><SessionToken>t</SessionToken>"
        gateway.send_response(200)
        gateway.end_headers()
        gateway.wfile.write(f"<R><AssumeRoleResult><Credentials>{keys}</Credentials></AssumeRoleResult></R>".encode())

    asked: list[bytes] = []
    monkeypatch.setattr(Gateway, "do_POST", assume, raising=False)
    monkeypatch.setenv("AWS_ENDPOINT_URL_STS", f"http://127.0.0.1:{store.server_port}")
    answer_only(monkeypatch, "role")
    # pyarrow cannot be told where to assume a role, so it gets none.
    role = {"anonymous": False, "role_arn": "arn:aws:iam::123456789012:role/reader", "external_id": "outer"}
    opener = Opener(store.filesystem)
    opener._records = Records(store.filesystem.__reduce__()[1][0] | role, {})
    reads_only_what_is_sound(store, opener)
    assert [b"reader" in body and b"ExternalId=outer" in body for body in asked] == [True]


def test_the_stores_checksum_is_asked_for_with_renewed_keys(store: Store, monkeypatch: pytest.MonkeyPatch) -> None:
    records = Records({"endpoint_override": f"http://127.0.0.1:{store.server_port}", "region": "us-east-1"}, {})
    file = imported(store)
    assert records.of(file.path, file.bytes)
    os.environ["AWS_ACCESS_KEY_ID"] = "second"
    answer_only(monkeypatch, "second")
    assert records.of(file.path, file.bytes)


def test_a_store_that_refuses_to_be_asked_for_checksums_is_read(store: Store, monkeypatch: pytest.MonkeyPatch) -> None:
    answer = Gateway.do_HEAD

    def refuse(gateway: Gateway) -> None:
        store.for_botocore = 501 if gateway.headers["x-amz-checksum-mode"] else 200
        answer(gateway)

    monkeypatch.setattr(Gateway, "do_HEAD", refuse)
    assert store.open(store.add("k", ROWS, has_checksum=False)).to_table() == ROWS


@pytest.mark.parametrize("failures", [1, 1000])
@pytest.mark.parametrize("question", ["checksum", "parts"])
def test_no_file_is_read_unchecked_after_a_400(
    store: Store, question: str, failures: int, monkeypatch: pytest.MonkeyPatch
) -> None:
    answer, left = Gateway.do_HEAD, iter(range(failures))

    def time_out(gateway: Gateway) -> None:
        is_asked = "partNumber=1" in gateway.path if question == "parts" else gateway.headers["x-amz-checksum-mode"]
        store.for_botocore = 400 if is_asked and next(left, None) is not None else 200
        answer(gateway)

    file, store.objects["/b"] = imported(store), b""
    store.parts, store.objects["/b/k"] = [file.bytes], flipped(store.objects["/b/k"], 5000)
    store.checksums["/b/k"] = store.checksums["/b/k"].replace("-2", "-1")
    monkeypatch.setattr(Gateway, "do_HEAD", time_out)
    with pytest.raises(tamp.Error, match="differ from its checksum" if failures == 1 else "cannot be checked"):
        store.open(file)
