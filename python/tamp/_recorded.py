"""The checksum that the store has of an object. pyarrow shows none, so botocore asks."""

import base64
import binascii
import contextlib
import functools
import hashlib
import importlib
import itertools
import threading
import zlib
from collections.abc import Callable
from typing import Any, Protocol

import google_crc32c
import pyarrow as pa
import pyarrow.fs

from ._aws import s3_client, s3fs_in, without_subtrees
from ._crc64 import Crc64
from ._errors import Error
from ._pool import Pool
from ._retrying import retried, status_of
from ._xxh64 import Xxh64

# S3 allows no more in an object.
_MAX_PARTS = 10_000
_PARTS_AT_ONCE = 8


class _Hash(Protocol):
    def update(self, data: bytes, /) -> None: ...

    def digest(self) -> bytes: ...


class _Crc32:
    def __init__(self) -> None:
        self._crc = 0

    def update(self, data: bytes) -> None:
        self._crc = zlib.crc32(data, self._crc)

    def digest(self) -> bytes:
        return self._crc.to_bytes(4)


_HASHES: dict[str, Callable[[], _Hash]] = {
    "crc32c": google_crc32c.Checksum,
    "crc32": _Crc32,
    "sha256": hashlib.sha256,
    "sha512": hashlib.sha512,
    "sha1": functools.partial(hashlib.sha1, usedforsecurity=False),
    "md5": functools.partial(hashlib.md5, usedforsecurity=False),
    "crc64nvme": Crc64,
    "xxhash64": Xxh64,
}
with contextlib.suppress(ImportError, AttributeError):
    _xxhash = importlib.import_module("xxhash")
    _HASHES |= {"xxhash3": _xxhash.xxh3_64, "xxhash128": _xxhash.xxh3_128}


class Recorded:
    """Compares the bytes that it is given with a checksum of them all, or with one of the checksums of parts."""

    def __init__(
        self, new: Callable[[], _Hash], digest: bytes, ends: list[int] | None = None, *, may_be_whole: bool = False
    ) -> None:
        """may_be_whole says that the store does not tell which of the two its checksum is. Either then passes."""
        self._whole = new() if may_be_whole else None
        self._new, self._digest, self._hash = new, digest, new()
        self._of_parts = None if ends is None else new()
        # Where the parts end that are yet to come, from the last back, but for the one that ends the object.
        self._ends = (ends or [])[-2::-1]
        self._at = 0

    def add(self, data: bytes) -> None:
        if self._whole:
            self._whole.update(data)
        while self._of_parts and self._ends and (count := self._ends[-1] - self._at) <= len(data):
            self._hash.update(data[:count])
            self._of_parts.update(self._hash.digest())
            self._hash, self._at, data = self._new(), self._ends.pop(), data[count:]
        self._hash.update(data)
        self._at += len(data)

    def agrees(self) -> bool:
        """Call it once, after the last bytes."""
        if self._whole and self._whole.digest() == self._digest:
            return True
        if self._of_parts:
            self._of_parts.update(self._hash.digest())
        return (self._of_parts or self._hash).digest() == self._digest


def of_crc32c(checksum: int) -> Recorded:
    return Recorded(google_crc32c.Checksum, checksum.to_bytes(4))


class _ShutOutError(Exception):
    """botocore cannot get into the store."""


class Records:
    """Asks a store, with the arguments of pyarrow's S3FileSystem or through s3fs. Each path follows the prefix."""

    def __init__(self, settings: dict[str, Any], variables: dict[str, str], prefix: str = "", s3fs: Any = None) -> None:
        self._settings, self._variables, self._prefix, self._s3fs = settings, variables, prefix, s3fs
        self._connecting = threading.Lock()
        self._client: Any = None

    def of(self, path: str, size: int) -> Recorded | None:
        """Returns None only if the store has none. An ETag does not count, since it is not always an MD5 of the bytes."""
        earlier = self._client
        with contextlib.suppress(_ShutOutError):
            return self._ask(path, size)
        # The error may pass, and a new client may find new keys.
        with self._connecting:
            self._client = None if self._client is earlier else self._client
        try:
            return self._ask(path, size)
        except _ShutOutError as error:
            raise Error(
                f"{path} cannot be checked for damage: it declares no checksum, and the store's is out of reach: "
                f"{error.__cause__}. Put keys that can read it in the AWS_ variables, or have a merge rewrite it"
            ) from error

    def _ask(self, path: str, size: int) -> Recorded | None:
        from botocore import exceptions

        bucket, _, key = (self._prefix + path).partition("/")
        try:
            return _recorded(functools.partial(self._head(), Bucket=bucket, Key=key), path, size)
        except exceptions.SSLError as error:
            raise _ShutOutError from error
        except (exceptions.ClientError, exceptions.ConnectionError, exceptions.HTTPClientError) as error:
            if status_of(error) in (400, 401, 403):
                raise _ShutOutError from error
            raise OSError(f"the store did not tell the checksum of {path}: {error}") from error
        except (exceptions.BotoCoreError, ValueError) as error:
            raise _ShutOutError from error

    def _head(self) -> Callable[..., dict[str, Any]]:
        if self._s3fs is not None:
            return functools.partial(_head_through, self._s3fs)
        with self._connecting:
            if not self._client:
                self._client = s3_client(self._settings, self._variables)
            head = self._client.head_object
        return lambda **arguments: retried(lambda: dict(head(**arguments)))


def records_of(filesystem: pa.fs.FileSystem, store: dict[str, Any] | None, variables: dict[str, str]) -> Records | None:
    """Asks as the filesystem itself would. For one of an unknown kind it asks the store, with the environment's keys."""
    filesystem, prefix = without_subtrees(filesystem)
    if isinstance(filesystem, pa.fs.S3FileSystem):
        return Records(filesystem.__reduce__()[1][0], variables, prefix)
    if (wrapped := s3fs_in(filesystem)) is not None:
        return Records({}, variables, prefix, wrapped)
    return Records(store, variables) if store else None


def _head_through(s3fs: Any, **arguments: Any) -> dict[str, Any]:
    from botocore.exceptions import ClientError

    try:
        return dict(s3fs.call_s3("head_object", **s3fs.req_kw, **arguments))
    except OSError as error:
        if isinstance(error.__cause__, ClientError):
            raise error.__cause__ from None
        raise


def _headers(head: Callable[..., dict[str, Any]]) -> dict[str, str]:
    """A store that keeps no checksums may say that it lacks the feature. A 400 may be a passing error, such as a timeout."""
    from botocore.exceptions import ClientError

    try:
        answer = head(ChecksumMode="ENABLED")
    except ClientError as error:
        if status_of(error) != 501:
            raise
        answer = head()
    return dict(answer["ResponseMetadata"]["HTTPHeaders"])


def _recorded(head: Callable[..., dict[str, Any]], path: str, size: int) -> Recorded | None:
    answer = _headers(head)
    for name, new in _HASHES.items():
        text, _, parts = answer.get(f"x-amz-checksum-{name}", "").partition("-")
        digest = b""
        with contextlib.suppress(binascii.Error):
            digest = base64.b64decode(text, validate=True)
        if not digest or len(digest) != len(new().digest()):
            continue
        # Garage 2.2 gives a checksum of parts with neither a type nor their number. Only the ETag has that.
        in_etag = answer.get("etag", "").strip('"').partition("-")[2]
        kind = answer.get("x-amz-checksum-type", "").upper()
        either = not parts and not kind and name != "crc64nvme" and _is_count_of_parts(in_etag)
        if either:
            parts = in_etag
        if not parts and kind in ("", "FULL_OBJECT"):
            return Recorded(new, digest)
        if _is_count_of_parts(parts):
            ends = _ends_of_parts(head, int(parts))
            # A server that ignores the part's number gives the whole size for each.
            return Recorded(new, digest, ends, may_be_whole=either) if ends[-1:] == [size] else None
    if any(name.startswith("x-amz-checksum-xxhash") and value for name, value in answer.items()):
        raise Error(
            f"{path} cannot be checked for damage: it declares no checksum, and the store's is an xxhash "
            'of a kind that needs "pip install xxhash". Do that, or have a merge rewrite it'
        )
    return None


def _is_count_of_parts(text: str) -> bool:
    return text.isdecimal() and 1 <= int(text) <= _MAX_PARTS


def _ends_of_parts(head: Callable[..., dict[str, Any]], count: int) -> list[int]:
    """Returns none if the server will not tell."""
    from botocore.exceptions import ClientError

    try:
        with Pool(_PARTS_AT_ONCE) as pool:
            sizes = pool.map(lambda part: head(PartNumber=part + 1)["ContentLength"], range(count))
            return list(itertools.accumulate(sizes))
    except ClientError as error:
        if status_of(error) in (405, 416, 501):
            return []
        raise
