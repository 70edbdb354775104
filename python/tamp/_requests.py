"""Sends single requests to S3, with botocore's keys and connections.

A whole botocore client would take over 1 ms more for each request, to work out the same endpoint and headers again.
See journal/python-uploads-and-wide-files.md.
"""

import ipaddress
from typing import Any
from urllib.parse import quote, urlsplit
from xml.etree import ElementTree

import pyarrow as pa

from ._aws import connections_of, credentials_of, endpoint_of
from ._signing import signed

# A larger body waits until the store has accepted the request's headers. A smaller one saves that round trip.
_EAGER_BYTES = 1 << 20
# A larger body is sent in pieces, each of which has the whole time limit.
_PIECE_BYTES = 128 << 10


class Requests:
    """Takes the arguments of pyarrow's S3FileSystem. It repeats nothing, and fails with botocore's errors."""

    def __init__(self, settings: dict[str, Any], variables: dict[str, str], bucket: str) -> None:
        self._region = settings["region"] or "us-east-1"
        self._credentials, self._connections = credentials_of(settings, variables), connections_of(settings)
        self._url = _url_of(bucket, endpoint_of(settings), bool(settings.get("force_virtual_addressing")))

    def send(
        self, operation: str, key: str, query: str = "", *, headers: dict[str, str], body: pa.Buffer | None = None
    ) -> Any:
        """operation is S3's name for a write. Returns the answer, which is one of success."""
        from botocore.awsrequest import AWSPreparedRequest

        method = "POST" if operation.endswith("MultipartUpload") else "PUT"
        url = f"{self._url}/{quote(key, safe='/~')}{query and '?'}{query}"
        size = 0 if body is None else len(body)
        data = None if body is None else body.to_pybytes() if size <= _PIECE_BYTES else pa.BufferReader(body)
        if self._credentials:
            headers = signed(method, url, headers, self._credentials.get_frozen_credentials(), self._region)
        sent = {name: value.encode() for name, value in headers.items()} | {"Content-Length": b"%d" % size}
        if size > _EAGER_BYTES:
            sent["Expect"] = b"100-continue"  # botocore waits only for a value in bytes.
        answer = self._connections.send(AWSPreparedRequest(method, url, sent, data, stream_output=False))
        if answer.status_code >= 300:
            raise _refusal(operation, answer, answer.status_code)
        return answer


def result_of(answer: Any, operation: str) -> dict[str, str]:
    """Returns the fields of an answer's XML. A slow call sends the status 200 first, and may report a failure only here."""
    if not (fields := _fields_of(answer)) or "Code" in fields:
        raise _refusal(operation, answer, 500)
    return fields


def _fields_of(answer: Any) -> dict[str, str]:
    try:
        document = ElementTree.fromstring(answer.content.lstrip())
    except ElementTree.ParseError:
        return {}
    return {field.tag.rpartition("}")[2]: field.text or "" for field in document}


def _refusal(operation: str, answer: Any, status: int) -> Exception:
    from botocore.exceptions import ClientError

    error = {"Code": str(status), "Message": "the answer is not S3's"} | _fields_of(answer)
    headers = {name.lower(): value for name, value in answer.headers.items()}
    refusal: Exception = ClientError(
        {"Error": error, "ResponseMetadata": {"HTTPStatusCode": status, "HTTPHeaders": headers}}, operation
    )
    return refusal


def _url_of(bucket: str, endpoint: str, is_virtual: bool) -> str:
    """As in the AWS SDKs, the bucket goes before the host only where that makes a host's name."""
    from botocore.utils import check_dns_name

    place = urlsplit(endpoint.rstrip("/"))
    if is_virtual and check_dns_name(bucket) and not _is_address(place.hostname or ""):
        return place._replace(netloc=f"{bucket}.{place.netloc}").geturl()
    return f"{place.geturl()}/{quote(bucket)}"


def _is_address(host: str) -> bool:
    try:
        ipaddress.ip_address(host)
    except ValueError:
        return False
    return True
