"""If an answer is short, or ends within its headers, pyarrow's S3 client reports success and leaves its buffer as it was."""

import atexit
import contextlib
import io
import os
import time
from collections.abc import Iterator

import pyarrow as pa
import pyarrow.fs

# Each try of a read ends its buffer with another of these. One may be the true last byte.
_MARKS = b"\xa7\xd3\x9b\xe5"
_QUIET_SECONDS = 0.5


def read_range(source: pa.NativeFile, start: int, count: int) -> bytes:
    if not count:
        return b""
    data = bytearray(count)
    for mark in _MARKS:
        data[-1] = mark
        source.seek(start)
        filled = source.readinto(data)
        if filled < count or data[-1] != mark:
            return bytes(memoryview(data)[:filled])
    raise OSError(
        f"the store gave {len(_MARKS)} answers in a row without all of {count} bytes. "
        "pyarrow cannot read through a gateway that shortens ranges"
    )


def for_pyarrow(filesystem: pa.fs.FileSystem) -> pa.fs.FileSystem:
    """Returns a filesystem through which an unfilled buffer cannot pass for pages.

    pyarrow's usual allocator overwrites the start of a buffer that it reuses. The others leave an earlier file's pages
    whole, with their checksums, so there every read goes through Python.
    """
    if _ALLOCATOR == "mimalloc" or not isinstance(filesystem, pa.fs.S3FileSystem):
        return filesystem
    return pa.fs.PyFileSystem(_Handler(filesystem))


# The S3 client does not follow pyarrow.set_memory_pool.
_ALLOCATOR = os.environ.get("ARROW_DEFAULT_MEMORY_POOL") or pa.default_memory_pool().backend_name


class _Calls:
    """One of pyarrow's threads that calls into Python while it exits hangs the process, so they are stopped before."""

    def __init__(self) -> None:
        self.running: set[object] = set()
        self._last = -_QUIET_SECONDS
        self._exiting = False

    @contextlib.contextmanager
    def one(self) -> Iterator[None]:
        self.running.add(call := object())
        try:
            if self._exiting:
                raise OSError("the process is exiting")
            yield
        finally:
            self._last = time.monotonic()
            self.running.discard(call)

    def stop(self) -> None:
        self._exiting, deadline = True, time.monotonic() + 60
        while (self.running or time.monotonic() - self._last < _QUIET_SECONDS) and time.monotonic() < deadline:
            time.sleep(0.02)


_calls = _Calls()
atexit.register(_calls.stop)
if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_calls.running.clear)


class _File(io.RawIOBase):
    def __init__(self, source: pa.NativeFile) -> None:
        self._source, self._size, self._at = source, source.size(), 0

    def readable(self) -> bool:
        return True

    def seek(self, offset: int, whence: int = os.SEEK_SET) -> int:
        self._at = offset + (0, self._at, self._size)[whence]
        return self._at

    def read(self, size: int = -1) -> bytes:
        left = max(self._size - self._at, 0)
        with _calls.one():
            data = read_range(self._source, self._at, left if size < 0 else min(size, left))
        self._at += len(data)
        return data


class _Handler(pa.fs.FSSpecHandler):  # type: ignore[misc]
    """Fragments only open files."""

    def get_type_name(self) -> str:
        return "tamp"

    def open_input_file(self, path: str) -> pa.NativeFile:
        with _calls.one():
            return pa.PythonFile(_File(self.fs.open_input_file(path)), mode="r")
