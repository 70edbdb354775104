"""The ways to make one try at an upload. None repeats a write, since two writes to one key can destroy each other."""

import base64
import functools
import hashlib
import io
import threading
from typing import Any

import pyarrow as pa
import pyarrow.fs

from ._aws import NO_TRAILERS, aws_keys, s3_client

# S3 takes no more in one request.
MAX_REQUEST_BYTES = 5 << 30
_PART_BYTES = 1 << 30
# A larger body waits until the store has accepted the request's headers. A smaller one saves that round trip.
_EAGER_BYTES = 1 << 20
# The headers that a pyarrow filesystem may add to each upload, and botocore's names for them.
_METADATA = {
    name: name.replace("-", "") for name in ("ACL", "Cache-Control", "Content-Type", "Content-Language", "Expires")
}


def _md5(data: pa.Buffer) -> str:
    return base64.b64encode(hashlib.md5(data, usedforsecurity=False).digest()).decode()


def encryption_of(location: dict[str, Any]) -> dict[str, str]:
    """Returns the arguments by which a write asks for the cluster's encryption."""
    arguments = {}
    if (kind := location.get("encryption", "")) not in ("", "none"):
        arguments["ServerSideEncryption"] = kind
        if kind != "AES256" and (kms_key := location.get("encryption_key", "")) not in ("", "none"):
            arguments["SSEKMSKeyId"] = kms_key
    return arguments


class ThroughBotocore:
    """Uploads in the place of a pyarrow S3FileSystem, whose arguments it takes. folder starts with the bucket.

    pyarrow itself must never upload: its libcurl sends a request again if a used connection closes with no answer.
    """

    def __init__(
        self, settings: dict[str, Any], variables: dict[str, str], folder: str, encryption: dict[str, str]
    ) -> None:
        self._settings, self._variables, self._folder = settings, variables, folder
        metadata = (settings.get("default_metadata") or {}).items()
        self._headers = {
            _METADATA[name.decode()]: value.decode() for name, value in metadata if name.decode() in _METADATA
        }
        self._headers |= encryption
        self._connecting = threading.Lock()
        self._made: tuple[dict[str, str], Any] | None = None

    def __call__(self, key: str, data: pa.Buffer) -> None:
        client, place = self._client(), self._place(key)
        if len(data) <= MAX_REQUEST_BYTES:
            client.put_object(Body=pa.BufferReader(data), ContentMD5=_md5(data), **place, **self._headers)
            return
        # An upload that fails is left for the collector to abort.
        place["UploadId"] = client.create_multipart_upload(**place, **self._headers)["UploadId"]
        parts = []
        for number, start in enumerate(range(0, len(data), _PART_BYTES), 1):
            part = data[start : start + _PART_BYTES]
            answer = client.upload_part(Body=pa.BufferReader(part), ContentMD5=_md5(part), PartNumber=number, **place)
            parts.append({"PartNumber": number, "ETag": answer["ETag"]})
        client.complete_multipart_upload(MultipartUpload={"Parts": parts}, **place)

    def copy(self, source: str, key: str) -> None:
        """Has the server copy an object."""
        self._client().copy_object(CopySource=self._place(source), **self._place(key), **self._headers)

    def forget_keys(self) -> None:
        """Only a new client reads their file again, or takes on its role again."""
        self._made = None

    def _place(self, key: str) -> dict[str, str]:
        bucket, _, key = f"{self._folder}/{key}".partition("/")
        return {"Bucket": bucket, "Key": key}

    def _client(self) -> Any:
        """botocore reads the environment's keys only when a client is made."""
        with self._connecting:
            keys, made = aws_keys(), self._made
            if not made or made[0] != keys:
                client = s3_client(self._settings, self._variables)
                client.meta.events.register("before-sign", _send_small_bodies_at_once)
                made = self._made = keys, client
        return made[1]


def _send_small_bodies_at_once(request: Any, **_: Any) -> None:
    if isinstance(request.data, pa.BufferReader) and request.data.size() <= _EAGER_BYTES:
        del request.headers["Expect"]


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

    def __call__(self, key: str, data: pa.Buffer) -> None:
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

    def __call__(self, key: str, data: pa.Buffer) -> None:
        with self._filesystem.open_output_stream(f"{self._bucket}/{key}", compression=None) as stream:
            stream.write(data)
