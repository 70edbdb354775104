"""Reads ranges of a file, and checks what pyarrow does not.

If an answer is short, or ends within its headers, pyarrow's S3 client reports success and leaves its buffer as it was.
"""

import atexit
import contextlib
import io
import math
import mmap
import os
import threading
import time
import weakref
from collections.abc import Callable, Iterator
from concurrent.futures import wait
from typing import Any

import pyarrow as pa
import pyarrow.fs

from ._errors import Error
from ._pool import Pool
from ._seal import Headers

# Each try of a read ends its buffer with another of these. One may be the true last byte.
_MARKS = b"\xa7\xd3\x9b\xe5"
_QUIET_SECONDS = 0.1
# A larger object is discarded while it is read, at this interval.
_MEMORY_BYTES = 16 << 20
_DISCARD_SECONDS = 0.01
# The S3 client does not follow pyarrow.set_memory_pool.
_ALLOCATOR = os.environ.get("ARROW_DEFAULT_MEMORY_POOL") or pa.default_memory_pool().backend_name


def read_range(source: pa.NativeFile, start: int, count: int) -> bytes:
    return bytes(_fill(source, start, bytearray(count)))


def _fill(source: pa.NativeFile, start: int, data: bytearray) -> bytearray:
    """Returns fewer bytes only at the file's end."""
    if not data:
        return data
    for mark in _MARKS:
        data[-1] = mark
        source.seek(start)
        filled = source.readinto(data)
        if filled < len(data):
            return data[:filled]
        if data[-1] != mark:
            return data
    raise OSError(
        f"the store gave {len(_MARKS)} answers in a row without all of {len(data)} bytes. "
        "pyarrow cannot read through a gateway that shortens ranges"
    )


def read_whole(source: pa.NativeFile, size: int) -> None:
    """pyarrow's S3 client compares an answer that has all of an object with the store's checksum, of whatever kind."""
    source.seek(0)
    if size <= _MEMORY_BYTES or not hasattr(mmap, "MADV_DONTNEED"):
        source.readinto(bytearray(size))
        return
    # The client wants one buffer, but sums the bytes as they arrive. So its pages are given back all the while.
    flags = mmap.MAP_PRIVATE | getattr(mmap, "MAP_NORESERVE", 0)
    with mmap.mmap(-1, size, flags) as sink, Pool(1) as pool:
        reading = pool.submit(source.readinto, sink)
        while wait([reading], _DISCARD_SECONDS).not_done:
            sink.madvise(mmap.MADV_DONTNEED)
        reading.result()


def for_pyarrow(filesystem: pa.fs.FileSystem, headers: Headers | None) -> pa.fs.FileSystem:
    """Returns a filesystem for one file, whose reads go through Python if there is anything to check.

    pyarrow's usual allocator overwrites the start of a buffer that it reuses, so an unfilled one cannot pass for pages.
    The others leave an earlier file's pages whole, with their checksums.
    """
    if headers is None and (_ALLOCATOR == "mimalloc" or not isinstance(filesystem, pa.fs.S3FileSystem)):
        return filesystem
    return pa.fs.PyFileSystem(_Handler(filesystem, headers))


def headers_in(filesystem: pa.fs.FileSystem) -> Headers | None:
    handler = getattr(filesystem, "handler", None)
    return handler.headers if isinstance(handler, _Handler) else None


class _Activity:
    """One of pyarrow's threads that needs Python while it exits, if only to free a buffer, hangs the process."""

    def __init__(self) -> None:
        # The threads that are in a call, and the files and buffers that pyarrow holds.
        self._calls: set[int] = set()
        self._lent: dict[int, weakref.ref[object]] = {}
        self._last = -math.inf
        self.exiting = False

    @contextlib.contextmanager
    def call(self) -> Iterator[None]:
        self._calls.add(thread := threading.get_ident())
        try:
            yield
        finally:
            self._last = time.monotonic()
            self._calls.discard(thread)

    def lend(self, thing: object) -> None:
        key, lent, now = id(thing), self._lent, time.monotonic

        def returned(_: object) -> None:
            self._last = now()
            lent.pop(key, None)

        lent[key] = weakref.ref(thing, returned)

    def forget(self) -> None:
        self._calls.clear()
        self._lent.clear()

    def stop(self) -> None:
        """A reader that the program has left open keeps what it was lent, so then it waits until the process is idle."""
        self.exiting, began = True, time.monotonic()
        while self._calls or self._lent or time.monotonic() - self._last < _QUIET_SECONDS:
            used = time.process_time()
            time.sleep(_QUIET_SECONDS)
            is_idle = time.process_time() - used < _QUIET_SECONDS / 100
            quiet = 0 if self._calls else time.monotonic() - max(self._last, began)
            if quiet > (1 if is_idle else 10):
                return


class _LastAtExit:
    """Python frees its exit handlers once it has called them all, so one that was registered earlier can still read."""

    def __init__(self, action: Callable[[], None]) -> None:
        self._action = action
        # A child of multiprocessing frees its parent's handlers without calling them.
        self._is_due = False

    def __call__(self) -> None:
        self._is_due = True

    def __del__(self) -> None:
        if self._is_due:
            self._action()


def _shut_down() -> None:
    _activity.stop()
    pa.fs.ensure_s3_finalized()


_activity = _Activity()
# pyarrow's own handler must wait, or the reads under way would end with errors of Python's.
atexit.unregister(pa.fs.ensure_s3_finalized)
atexit.register(_LastAtExit(_shut_down))
if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_activity.forget)


class _Buffer(bytearray):
    """Unlike its base, it can have a weak reference."""


class _File(io.RawIOBase):
    def __init__(self, path: str, source: pa.NativeFile, headers: Headers | None) -> None:
        self._path, self._source, self._headers = path, source, headers
        self._size: int = source.size()
        self._at = 0
        _activity.lend(self)

    def readable(self) -> bool:
        return True

    def seek(self, offset: int, whence: int = os.SEEK_SET) -> int:
        self._at = offset + (0, self._at, self._size)[whence]
        return self._at

    def read(self, size: int = -1) -> Any:
        left = max(self._size - self._at, 0)
        with _activity.call():
            _activity.lend(buffer := _Buffer(left if size < 0 else min(size, left)))
            # Zeros end a scan with an error of pyarrow's own. One of Python's would need Python to be freed.
            if _activity.exiting:
                return buffer
            data = _fill(self._source, self._at, buffer)
            if self._headers and not self._headers.agree_with(self._at, data):
                raise Error(
                    f'{self._path} is damaged: a page\'s header differs from its copy. See "tamp verify --contents"'
                )
        self._at += len(data)
        return data


class _Handler(pa.fs.FSSpecHandler):  # type: ignore[misc]
    """Fragments only open files."""

    def __init__(self, filesystem: pa.fs.FileSystem, headers: Headers | None) -> None:
        super().__init__(filesystem)
        self.headers = headers

    def get_type_name(self) -> str:
        return "tamp"

    def open_input_file(self, path: str) -> pa.NativeFile:
        with _activity.call():
            if _activity.exiting:
                return pa.BufferReader(pa.allocate_buffer(0))
            return pa.PythonFile(_File(path, self.fs.open_input_file(path), self.headers), mode="r")
