"""The filesystem through which pyarrow reads a stored file, which compares each range with what is known of it."""

import functools
import io
import os
from concurrent.futures import Future
from typing import Any

import pyarrow as pa
import pyarrow.fs
import pyarrow.parquet as pq

from ._ahead import Plan, Range, Wanted
from ._errors import Error
from ._exit import activity
from ._known import Known
from ._pool import Pool
from ._ranges import fill

_READS = 3
_REQUESTS_AT_ONCE = 32
FORKED = "a dataset cannot be read across a fork. Call the snapshot's dataset() in this process"


@functools.cache
def _pool(process: int) -> Pool:
    return Pool(_REQUESTS_AT_ONCE, "tamp-read")


class Checked(pa.fs.FSSpecHandler):  # type: ignore[misc]
    """Is for one file, and only reads. It goes with a fragment that is pickled."""

    def __init__(
        self, filesystem: pa.fs.FileSystem, path: str, known: Known, wanted: Wanted, source: pa.NativeFile | None = None
    ) -> None:
        """source is the file, if it may be kept open."""
        super().__init__(filesystem)
        self.path, self.known, self.wanted, self.source = path, known, wanted, source
        # From this place on, the file is shown with these bytes.
        self.ending = known.size, b""
        # The fragment's own, once it has one.
        self.footer: pq.FileMetaData | None = None
        self.process = os.getpid()

    def __reduce__(self) -> tuple[Any, ...]:
        return Checked, (self.fs, self.path, self.known, self.wanted), {"ending": self.ending}

    def get_type_name(self) -> str:
        return "tamp"

    def get_file_info(self, paths: list[str]) -> Any:
        return self.fs.get_file_info(paths)

    def open_input_file(self, path: str) -> pa.NativeFile:
        with activity.call():
            if activity.exiting:
                return pa.BufferReader(pa.allocate_buffer(0))
            if self.process != os.getpid():
                raise Error(FORKED)
            return pa.PythonFile(_File(self), mode="r") if path == self.path else self.fs.open_input_file(path)

    open_input_stream = open_input_file


class _Buffer(bytearray):
    """Unlike its base, it can have a weak reference."""


class _Fetcher:
    """Threads may share it."""

    def __init__(self, file: Checked) -> None:
        self._file, self._source = file, file.source

    def fetch(self, start: int, end: int) -> memoryview:
        file = self._file
        first, last = file.known.around(start, end)
        data = _Buffer(last - first)
        with activity.call():
            for _ in range(_READS):
                # Zeros end a scan with an error of pyarrow's own. One of Python's would need Python to be freed.
                if activity.exiting:
                    return memoryview(_Buffer(end - start))
                if self._fill(first, data) == len(data) and file.known.agrees_with(first, data):
                    return memoryview(data)[start - first : end - first]
                self._source = None
        raise Error(
            f"{file.path} is damaged: a page, its header or the footer differs from its checksum or its copy. "
            'See "tamp verify --contents"'
        )

    def _fill(self, start: int, data: bytearray) -> int:
        source = self._source = self._source or self._file.fs.open_input_file(self._file.path)
        return fill(lambda buffer: source.get_stream(start, len(data)).readinto(buffer), data)


class _File(io.RawIOBase):
    def __init__(self, file: Checked) -> None:
        self._fetcher, (self._stored, self._ending) = _Fetcher(file), file.ending
        self._size, self._at = self._stored + len(self._ending), 0
        self._ahead: dict[Range, Future[memoryview]] = {}
        self._plan = Plan(file.footer, file.wanted) if file.footer and file.wanted.columns else None
        activity.lend(self)

    def readable(self) -> bool:
        return True

    def seek(self, offset: int, whence: int = os.SEEK_SET) -> int:
        self._at = offset + (0, self._at, self._size)[whence]
        return self._at

    def read(self, size: int = -1) -> Any:
        asked = self._at, self._size if size < 0 else min(self._at + size, self._size)
        if asked[0] >= asked[1]:
            return b""
        with activity.call():
            if asked[1] <= self._stored:
                data = self._take(asked)
            else:
                stored = self._take((asked[0], self._stored)) if asked[0] < self._stored else b""
                ending = self._ending[max(asked[0] - self._stored, 0) : asked[1] - self._stored]
                data = memoryview(_Buffer(b"".join([stored, ending])))
            activity.lend(data.obj)
        self._at += len(data)
        return data

    def _take(self, asked: Range) -> memoryview:
        for later in self._plan.after(asked) if self._plan and not activity.exiting else ():
            self._ahead[later] = _pool(os.getpid()).submit(self._fetcher.fetch, *later)
        begun = self._ahead.pop(asked, None)
        return begun.result() if begun and not begun.cancel() else self._fetcher.fetch(*asked)

    def close(self) -> None:
        for begun in self._ahead.values():
            begun.cancel()
        super().close()
