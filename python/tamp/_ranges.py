"""Reads ranges of a file whole.

If an answer is short, or ends within its headers, pyarrow's S3 client reports success and leaves its buffer as it was.
"""

from collections.abc import Callable
from typing import Any

import pyarrow as pa
import pyarrow.fs

from ._packs import locate
from ._retrying import retried

# Each try of a read ends its buffer with another of these. One may be the true last byte.
_MARKS = b"\xa7\xd3\x9b\xe5"


def opened(filesystem: pa.fs.FileSystem, path: str) -> pa.NativeFile:
    """It costs a request for the size, which pyarrow cannot be told."""
    if not (packed := locate(path)):
        return retried(lambda: filesystem.open_input_file(path))
    # A packed file is small, so it is fetched whole.
    with opened(filesystem, packed.path) as pack:
        data = read_range(pack, packed.offset, packed.bytes) if packed.offset < pack.size() else b""
    return pa.BufferReader(data)


def read_range(source: pa.NativeFile, start: int, count: int) -> bytes:
    """Returns fewer bytes only at the file's end."""

    def read(data: bytearray) -> Any:
        source.seek(start)
        return source.readinto(data)

    data = bytearray(count)
    return bytes(memoryview(data)[: fill(read, data)])


def fill(read: Callable[[Any], int], data: bytearray) -> int:
    """Repeats a read that has not reached the last byte, and returns its count."""
    if not data:
        return 0
    for mark in _MARKS:
        data[-1] = mark
        filled = retried(lambda: read(data))
        if filled < len(data) or data[-1] != mark:
            return filled
    raise OSError(
        f"the store gave {len(_MARKS)} answers in a row without all of {len(data)} bytes. "
        "pyarrow cannot read through a gateway that shortens ranges"
    )
