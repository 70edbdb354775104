import itertools
import re
import secrets
from collections.abc import Iterator
from urllib.parse import urlsplit

import google_crc32c
import pyarrow as pa
import pyarrow.fs

from ._aws import aws_variables, metadata_only_if_configured, retries, s3fs_in, without_subtrees
from ._errors import Error
from ._forks import note_use
from ._nodes import Message
from ._opening import Opener
from ._retrying import REQUEST_SECONDS, is_botocores, retried, server_of, status_of
from ._uploads import MAX_REQUEST_BYTES, ThroughBotocore, ThroughS3fs, ThroughUnknown, encryption_of

_CHECKSUM_PIECE_BYTES = 1 << 20
# These replace an object atomically. The second is the gateway of "tamp store".
_ATOMIC_SERVERS = "AmazonS3", "VERSITYGW"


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


class _NotKeptError(Exception):
    """The store answered an upload, and does not have the object at its size."""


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
        self._is_given = filesystem is not None
        # A program may read through the first, and then nothing else repeats its requests.
        self.filesystem = self._connect(retries()) if filesystem is None else filesystem
        self._own = self._connect(retries(1)) if filesystem is None else filesystem
        place = {"endpoint_override": settings["endpoint"], "region": self._region}
        self.opener = Opener(self._own, self._is_given, place, given_with if self._is_given else None)
        base, prefix = without_subtrees(self._own)
        self._direct = ThroughBotocore(place, self.opener.variables, self.bucket, encryption_of(settings))
        self._way: ThroughBotocore | ThroughS3fs | ThroughUnknown
        if isinstance(base, pa.fs.S3FileSystem):
            arguments = base.__reduce__()[1][0]
            arguments["endpoint_override"] = arguments["endpoint_override"] or settings["endpoint"]
            self._direct = ThroughBotocore(
                arguments, self.opener.variables, prefix + self.bucket, encryption_of(settings)
            )
            self._way = self._direct
        elif (s3fs := s3fs_in(base)) is not None:
            self._way = ThroughS3fs(s3fs, prefix + self.bucket)
        else:
            self._way = ThroughUnknown(self._own, self.bucket)
        # Amazon's S3 replaces an object atomically, so a repeated write does no harm there.
        is_amazon = (urlsplit(settings["endpoint"]).hostname or "").endswith((".amazonaws.com", ".amazonaws.com.cn"))
        self._commits_copies = isinstance(self._way, ThroughUnknown) and not is_amazon

    def _connect(self, strategy: "pa.fs.S3RetryStrategy") -> pa.fs.FileSystem:
        endpoint = urlsplit(self._settings["endpoint"])
        with metadata_only_if_configured():
            return pa.fs.S3FileSystem(
                scheme=endpoint.scheme,
                endpoint_override=endpoint.netloc,
                region=self._region,
                connect_timeout=10,
                request_timeout=REQUEST_SECONDS,
                retry_strategy=strategy,
            )

    def put(self, key: str, data: pa.Buffer) -> str:
        """put_as for a file of one lease."""
        return self.put_as(_keys_like(key), data)

    def put_as(self, keys: Iterator[str], data: pa.Buffer) -> str:
        """Stores an object, checks that it is there at its size, and returns its key.

        Each try after the first has another key, since a write that got no answer may still destroy a later one.
        """
        try:
            return self._upload(keys, data)
        except _NotKeptError as error:
            raise Error(f"nothing was added: {error}") from None
        except Exception as error:
            if not isinstance(error, OSError) and not is_botocores(error):
                raise
            raise Error(f"nothing was added, because an upload failed: {error}\n{_advice_for(error)}") from error

    def _upload(self, keys: Iterator[str], data: pa.Buffer) -> str:
        try:
            return self._send(keys, data)
        except Exception as error:
            if self._way is not self._direct or status_of(error) not in (400, 401, 403):
                raise
        self._direct.forget_keys()  # They may have expired.
        return self._send(keys, data)

    def _send(self, keys: Iterator[str], data: pa.Buffer) -> str:
        size, tries = len(data), itertools.count()

        def try_once() -> str:
            self._way(key := next(keys), data, is_repeat=next(tries) > 0)
            return self._copy_of(key, size, keys) if self._commits_copies and size <= MAX_REQUEST_BYTES else key

        self._check_kept(key := retried(try_once, changes=True), size)
        return key

    def _check_kept(self, key: str, size: int) -> None:
        """Some stores and proxies answer 200 and yet keep nothing, or keep the upload's framing as part of the object."""
        path = f"{self.bucket}/{key}"
        stored = retried(lambda: self._own.get_file_info(path)).size
        if stored != size:
            found = "is not there" if stored is None else f"has {stored} bytes"
            raise _NotKeptError(f"the store took {size} bytes as {path}, but the object {found}")

    def _copy_of(self, key: str, size: int, keys: Iterator[str]) -> str:
        """Returns a key that was written just once, or the same key if a repeated write does no harm in the store."""
        try:
            self._direct.copy(key, copy := next(keys))
        except Exception as error:
            if status_of(error) == 404:
                self._check_kept(key, size)  # If the filesystem has it whole, that writes to another store.
                raise Error(
                    f"nothing was added: {self._settings['endpoint']} lacks the upload {key}. "
                    "If the store has moved there, make a new Client, with a filesystem for that store"
                ) from None
            if not _lacks_keys(error):
                raise
            if server_of(error) not in _ATOMIC_SERVERS:
                raise Error(
                    "nothing was added: your filesystem may have repeated its upload, which in this store could destroy "
                    f"the file later, and a safe copy could not be made: {error}\n"
                    "Put the store's keys in the AWS_ variables too, or give Client pyarrow's S3FileSystem or s3fs"
                ) from error
            self._commits_copies = False
            return key
        return copy


def _advice_for(error: Exception) -> str:
    if "CERTIFICATE_VERIFY_FAILED" in str(error):
        return "Name the authority of the store's certificate in SSL_CERT_FILE"
    return "Check the store, and its keys in AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY or ~/.aws/credentials"


def _lacks_keys(error: Exception) -> bool:
    return is_botocores(error) and ("Credential" in type(error).__name__ or status_of(error) in (401, 403))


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
