import base64
import hashlib
import re
import secrets
from collections.abc import Iterator
from typing import Any
from urllib.parse import urlsplit

import google_crc32c
import pyarrow as pa
import pyarrow.fs

from ._aws import aws_client, aws_keys, aws_variables, metadata_only_if_configured, retries
from ._errors import Error
from ._forks import note_use
from ._nodes import Message
from ._opening import Opener
from ._retrying import REQUEST_SECONDS, retried

_CHECKSUM_PIECE_BYTES = 1 << 20


def _region_of(host: str) -> str:
    """A cluster's region may be left out if its endpoint shows it, and AWS refuses a request signed for another."""
    shown = re.search(r"[.-]([a-z]{2}(?:-[a-z]+)+-\d+)(?:\.vpce)?\.amazonaws\.com(?:\.cn)?$", host)
    return shown[1] if shown else "us-east-1"


def _keys_like(key: str) -> Iterator[str]:
    """Yields the key, and then others with the same lease's prefix and extension: for t/a7-0.x, t/a7-r1c9f03be-0.x."""
    yield key
    start = key.rfind("/") + 1
    start = max(start, key.find("-", start) + 1)
    while True:
        yield f"{key[:start]}r{secrets.token_hex(4)}-{key[start:]}"


def _trying_once(filesystem: pa.fs.FileSystem) -> pa.fs.FileSystem:
    """Returns a twin of a program's filesystem that repeats no write under the same key, if it is pyarrow's own."""
    if isinstance(filesystem, pa.fs.SubTreeFileSystem):
        return pa.fs.SubTreeFileSystem(filesystem.base_path, _trying_once(filesystem.base_fs))
    if isinstance(filesystem, pa.fs.S3FileSystem):
        return pa.fs.S3FileSystem(**filesystem.__reduce__()[1][0], retry_strategy=retries(1))
    return filesystem


class Store:
    """The cluster's bucket."""

    def __init__(
        self, settings: Message, filesystem: pa.fs.FileSystem | None = None, given_with: dict[str, str] | None = None
    ) -> None:
        """given_with has the AWS variables that the filesystem was made under, if those may differ."""
        if not settings.get("endpoint"):
            raise Error('the cluster has no object store. See "tamp config"')
        note_use()
        self.bucket: str = settings["bucket"]
        self._settings = settings
        self._region = settings["region"] or _region_of(urlsplit(settings["endpoint"]).hostname or "")
        self._encryption = "" if settings.get("encryption") == "none" else settings.get("encryption", "")
        self._is_given = filesystem is not None
        # A program may read through the first, and then nothing else repeats its requests.
        self.filesystem = self._connect(retries()) if filesystem is None else filesystem
        self._own = self._connect(retries(1)) if filesystem is None else filesystem
        self._writing = self._own if filesystem is None else _trying_once(filesystem)
        place = {"endpoint_override": settings["endpoint"], "region": self._region}
        self.opener = Opener(self._own, self._is_given, place, given_with if self._is_given else None)
        self._encrypting: tuple[dict[str, str], Any] | None = None

    def _connect(self, strategy: "pa.fs.S3RetryStrategy") -> pa.fs.FileSystem:
        endpoint = urlsplit(self._settings["endpoint"])
        with metadata_only_if_configured():
            return pa.fs.S3FileSystem(
                scheme=endpoint.scheme,
                endpoint_override=endpoint.netloc,
                region=self._region,
                allow_delayed_open=True,  # A small file then takes one request, not three.
                connect_timeout=10,
                request_timeout=REQUEST_SECONDS,
                retry_strategy=strategy,
            )

    def put(self, key: str, data: pa.Buffer) -> str:
        """Stores an object, checks that it is there at its size, and returns its key.

        Each try after the first has another key, since a write that got no answer may still destroy a later one.
        Some stores and proxies answer 200 and yet keep nothing, or keep the upload's framing as part of the object.
        """
        try:
            key = self._upload(_keys_like(key), data)
            path = f"{self.bucket}/{key}"
            stored = retried(lambda: self._own.get_file_info(path)).size
        except OSError as error:
            raise Error(
                f"nothing was added, because an upload failed: {error}\n"
                "Check the store, and its keys in AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY or ~/.aws/credentials"
            ) from error
        if stored != len(data):
            found = "is not there" if stored is None else f"has {stored} bytes"
            raise Error(
                f"nothing was added: the store took {len(data)} bytes as {path}, but the object {found}\n"
                "If the store does not know checksum trailers, set AWS_REQUEST_CHECKSUM_CALCULATION=when_required"
            )
        return key

    def _upload(self, keys: Iterator[str], data: pa.Buffer) -> str:
        if self._encryption and not self._is_given:
            return self._upload_encrypted(keys, data)
        if self._encryption and isinstance(self.filesystem, pa.fs.S3FileSystem):
            raise Error(
                f"nothing was added: the cluster asks for {self._encryption} encryption on each upload, which "
                "pyarrow's S3FileSystem cannot request. Give Client no filesystem, or one that can, such as s3fs's"
            )
        return retried(lambda: self._upload_plain(next(keys), data), changes=True)

    def _upload_plain(self, key: str, data: pa.Buffer) -> str:
        with self._writing.open_output_stream(f"{self.bucket}/{key}", compression=None) as stream:
            stream.write(data)
        return key

    def _upload_encrypted(self, keys: Iterator[str], data: pa.Buffer) -> str:
        """pyarrow's client cannot send the encryption headers."""
        from botocore.exceptions import BotoCoreError, ClientError

        encryption = {"ServerSideEncryption": self._encryption}
        kms_key = self._settings.get("encryption_key", "")
        if self._encryption != "AES256" and kms_key not in ("", "none"):
            encryption["SSEKMSKeyId"] = kms_key
        # Every server checks an MD5.
        md5 = base64.b64encode(hashlib.md5(data, usedforsecurity=False).digest()).decode()

        def put() -> str:
            key = next(keys)
            self._botocore.put_object(
                Bucket=self.bucket, Key=key, Body=pa.BufferReader(data), ContentMD5=md5, **encryption
            )
            return key

        try:
            try:
                return retried(put, changes=True)
            except ClientError as error:
                if error.response["ResponseMetadata"]["HTTPStatusCode"] not in (400, 401, 403):
                    raise
                # The keys may have expired, and only a new client reads their file again.
                self._encrypting = None
                return retried(put, changes=True)
        except (BotoCoreError, ClientError) as error:
            raise OSError(error) from error

    @property
    def _botocore(self) -> Any:
        """botocore reads the environment's keys only when a client is made."""
        keys, made = aws_keys(), self._encrypting
        if not made or made[0] != keys:
            made = self._encrypting = keys, self._connect_botocore()
        return made[1]

    def _connect_botocore(self) -> Any:
        config = {"request_checksum_calculation": "when_required", "s3": {"addressing_style": "path"}}
        return aws_client(
            "s3", config, self.opener.variables, region_name=self._region, endpoint_url=self._settings["endpoint"]
        )


class Stores:
    """Opens the store that each lease names, so that a client follows a store that has moved."""

    def __init__(self, filesystem: pa.fs.FileSystem | None) -> None:
        self._filesystem, self._variables = filesystem, aws_variables()
        self._opened: tuple[Message, Store] | None = None

    def of(self, lease: Message) -> Store:
        location, opened = lease.get("store") or {}, self._opened
        if opened and opened[0] == location:
            return opened[1]
        if opened and self._filesystem is not None and opened[0]["endpoint"] != location["endpoint"]:
            raise Error(f"the store has moved to {location['endpoint']}. Make a new Client, with a filesystem for it")
        store = Store(location, self._filesystem, self._variables)
        self._opened = location, store
        return store


def checksum(data: pa.Buffer) -> int:
    """Returns the CRC32C, against which a merge checks the stored bytes."""
    crc = 0
    # The library takes only bytes, so the data is copied a piece at a time.
    for start in range(0, len(data), _CHECKSUM_PIECE_BYTES):
        crc = google_crc32c.extend(crc, data[start : start + _CHECKSUM_PIECE_BYTES].to_pybytes())
    return crc
