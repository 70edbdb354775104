"""Reads ranges of a file whole.

If an answer is short, or ends within its headers, pyarrow's S3 client reports success and leaves its buffer as it was.
"""

import mmap
from collections.abc import Callable
from concurrent.futures import wait
from typing import Any

import pyarrow as pa

from ._pool import Pool

# Each try of a read ends its buffer with another of these. One may be the true last byte.
_MARKS = b"\xa7\xd3\x9b\xe5"
# A larger object is discarded while it is read, at this interval.
_MEMORY_BYTES = 16 << 20
_DISCARD_SECONDS = 0.01


def read_range(source: pa.NativeFile, start: int, count: int) -> bytes:
    """Returns fewer bytes only at the file's end."""

    def read(data: bytearray) -> Any:
        source.seek(start)
        return source.readinto(data)

    data = bytearray(count)
    return bytes(memoryview(data)[: fill(read, data)])


def fill(read: Callable[[Any], int], data: bytearray | mmap.mmap) -> int:
    """Repeats a read that has not reached the last byte, and returns its count."""
    if not data:
        return 0
    for mark in _MARKS:
        data[-1] = mark
        filled = read(data)
        if filled < len(data) or data[-1] != mark:
            return filled
    raise OSError(
        f"the store gave {len(_MARKS)} answers in a row without all of {len(data)} bytes. "
        "pyarrow cannot read through a gateway that shortens ranges"
    )


def read_whole(source: pa.NativeFile, size: int) -> None:
    """pyarrow's S3 client compares an answer that has all of an object with the store's checksum, if it is sent one."""
    if size <= _MEMORY_BYTES or not hasattr(mmap, "MADV_DONTNEED"):
        read_range(source, 0, size)
        return

    def read(sink: mmap.mmap) -> Any:
        # The client wants one buffer, but sums the bytes as they arrive. So all but the marked page are given back.
        source.seek(0)
        reading = pool.submit(source.readinto, sink)
        while wait([reading], _DISCARD_SECONDS).not_done:
            sink.madvise(mmap.MADV_DONTNEED, 0, (size - 1) // mmap.PAGESIZE * mmap.PAGESIZE)
        return reading.result()

    with mmap.mmap(-1, size, mmap.MAP_PRIVATE | getattr(mmap, "MAP_NORESERVE", 0)) as sink, Pool(1) as pool:
        fill(read, sink)
