"""The checksums that stores keep of objects that were uploaded in parts."""

import base64
import zlib
from typing import Any

import pytest

from tamp import _recorded


def crc(data: bytes) -> bytes:
    return zlib.crc32(data).to_bytes(4)


@pytest.mark.parametrize("digest", [crc(crc(b"sou") + crc(b"nd")), crc(b"sound")], ids=["parts", "whole"])
@pytest.mark.parametrize("stored", [b"sound", b"bound"])
def test_a_checksum_with_no_type_may_be_of_the_parts_that_the_etag_counts(digest: bytes, stored: bytes) -> None:
    """Garage 2.2 answers so."""

    def head(**asked: Any) -> dict[str, Any]:
        headers = {"etag": '"a-2"', "x-amz-checksum-crc32": base64.b64encode(digest).decode()}
        return {"ContentLength": (5, 3, 2)[asked.get("PartNumber", 0)], "ResponseMetadata": {"HTTPHeaders": headers}}

    recorded = _recorded._recorded(head, "b/k", 5)
    assert recorded
    recorded.add(stored)
    assert recorded.agrees() == (stored == b"sound")
