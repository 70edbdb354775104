"""The ways to make one try at an upload. None repeats a write, since two writes to one key can destroy each other."""

import base64
import functools
import hashlib
import html
import io
import threading
from typing import Any
from urllib.parse import quote

import pyarrow as pa
import pyarrow.fs

from ._aws import NO_TRAILERS, aws_keys
from ._pool import Pool
from ._requests import Requests, result_of

# S3 takes no more in one request.
MAX_REQUEST_BYTES = 5 << 30
# S3 bills by the request, so a file of up to this size takes one. A larger one is quicker in parts, several at once.
_WHOLE_BYTES = 32 << 20
_PART_BYTES, _PARTS_AT_ONCE, _MAX_PARTS = 8 << 20, 8, 16
# A file that one request cannot hold has parts of at most this size.
_MAX_PART_BYTES = 1 << 30
_NAMESPACE = "http://s3.amazonaws.com/doc/2006-03-01/"
# The metadata that a pyarrow filesystem may add to each upload, and its headers.
_METADATA = {"ACL": "X-Amz-Acl"} | {
    name: name for name in ("Cache-Control", "Content-Type", "Content-Language", "Expires")
}


def _md5(data: pa.Buffer) -> str:
    return base64.b64encode(hashlib.md5(data, usedforsecurity=False).digest()).decode()


def encryption_of(location: dict[str, Any]) -> dict[str, str]:
    """Returns the headers by which a write asks for the cluster's encryption."""
    headers = {}
    if (kind := location.get("encryption", "")) not in ("", "none"):
        headers["X-Amz-Server-Side-Encryption"] = kind
        if kind != "AES256" and (kms_key := location.get("encryption_key", "")) not in ("", "none"):
            headers["X-Amz-Server-Side-Encryption-Aws-Kms-Key-Id"] = kms_key
    return headers


class ThroughBotocore:
    """Uploads in the place of a pyarrow S3FileSystem, whose arguments it takes. folder starts with the bucket.

    pyarrow itself must never upload: its libcurl sends a request again if a used connection closes with no answer.
    """

    def __init__(
        self, settings: dict[str, Any], variables: dict[str, str], folder: str, encryption: dict[str, str]
    ) -> None:
        self._settings, self._variables = settings, variables
        self._bucket, _, self._prefix = f"{folder}/".partition("/")
        metadata = (settings.get("default_metadata") or {}).items()
        self._headers = {
            _METADATA[name.decode()]: value.decode() for name, value in metadata if name.decode() in _METADATA
        }
        self._headers |= encryption
        self._connecting = threading.Lock()
        self._made: tuple[dict[str, str], Requests] | None = None

    def __call__(self, key: str, data: pa.Buffer, *, is_repeat: bool) -> None:
        """One lost answer ends an upload in parts, so a repeat takes as few requests as it can."""
        if len(data) > (MAX_REQUEST_BYTES if is_repeat else _WHOLE_BYTES):
            self._send_parts(self._prefix + key, data)
        else:
            headers = self._headers | {"Content-MD5": _md5(data)}
            self._requests().send("PutObject", self._prefix + key, headers=headers, body=data)

    def _send_parts(self, key: str, data: pa.Buffer) -> None:
        """An upload that fails is left for the collector to abort."""
        send, size = self._requests().send, min(max(_PART_BYTES, -(-len(data) // _MAX_PARTS)), _MAX_PART_BYTES)
        begun = send("CreateMultipartUpload", key, "uploads=", headers=self._headers)
        upload = "uploadId=" + quote(result_of(begun, "CreateMultipartUpload").get("UploadId", ""), safe="")

        def send_part(start: int) -> str:
            number, part = start // size + 1, data[start : start + size]
            query = f"partNumber={number}&{upload}"
            tag = send("UploadPart", key, query, headers={"Content-MD5": _md5(part)}, body=part).headers.get("ETag", "")
            return f"<Part><PartNumber>{number}</PartNumber><ETag>{html.escape(tag, quote=False)}</ETag></Part>"

        with Pool(_PARTS_AT_ONCE) as pool:
            parts = "".join(pool.map(send_part, range(0, len(data), size)))
        listed = f'<CompleteMultipartUpload xmlns="{_NAMESPACE}">{parts}</CompleteMultipartUpload>'
        ended = send("CompleteMultipartUpload", key, upload, headers={}, body=pa.py_buffer(listed.encode()))
        result_of(ended, "CompleteMultipartUpload")

    def copy(self, source: str, key: str) -> None:
        """Has the server copy an object."""
        headers = self._headers | {"X-Amz-Copy-Source": quote(f"{self._bucket}/{self._prefix}{source}", safe="/~")}
        result_of(self._requests().send("CopyObject", self._prefix + key, headers=headers), "CopyObject")

    def forget_keys(self) -> None:
        """The next request reads their file again, or takes on its role again."""
        self._made = None

    def _requests(self) -> Requests:
        with self._connecting:
            keys, made = aws_keys(), self._made
            if not made or made[0] != keys:
                made = self._made = keys, Requests(self._settings, self._variables, self._bucket)
        return made[1]


class _SentOnce(io.BytesIO):
    """aiohttp sends a request again if its connection breaks, and has no setting for that. So the body refuses."""

    _is_spent = False

    def read(self, size: int | None = -1, /) -> bytes:
        if self._is_spent and self.tell() == 0:
            raise ConnectionResetError("the upload got no answer")
        piece = super().read(size)
        self._is_spent = self._is_spent or bool(piece)
        return piece


class ThroughS3fs:
    """Takes one request, by a twin of a program's s3fs. Both s3fs and its botocore would otherwise repeat it."""

    def __init__(self, s3fs: Any, folder: str) -> None:
        self._s3fs, self._folder = s3fs, folder

    @functools.cached_property
    def _twin(self) -> Any:
        s3fs = self._s3fs
        config = s3fs.config_kwargs | NO_TRAILERS | {"retries": {"mode": "standard", "total_max_attempts": 1}}
        config["s3"] = (config.get("s3") or {}) | {"payload_signing_enabled": False}  # It would read the body too.
        options = s3fs.storage_options | {"config_kwargs": config, "skip_instance_cache": True}
        twin = type(s3fs)(*s3fs.storage_args, **options)
        twin.retries = 1
        return twin

    def __call__(self, key: str, data: pa.Buffer, *, is_repeat: bool) -> None:
        from botocore.exceptions import ClientError

        path = f"{self._folder}/{key}"
        bucket, _, key = path.partition("/")
        try:
            self._twin.call_s3("put_object", Body=_SentOnce(data), Bucket=bucket, Key=key, ContentMD5=_md5(data))
        except OSError as error:
            if isinstance(error.__cause__, ClientError):
                raise error.__cause__ from None
            raise
        self._s3fs.invalidate_cache(path)


class ThroughUnknown:
    """A filesystem of an unknown kind may repeat a write by its own rules."""

    def __init__(self, filesystem: pa.fs.FileSystem, bucket: str) -> None:
        self._filesystem, self._bucket = filesystem, bucket

    def __call__(self, key: str, data: pa.Buffer, *, is_repeat: bool) -> None:
        with self._filesystem.open_output_stream(f"{self._bucket}/{key}", compression=None) as stream:
            stream.write(data)
