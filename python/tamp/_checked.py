"""Reads ranges of a stored file, and compares each with what is known of it."""

import base64
import json
from dataclasses import astuple, dataclass
from typing import Self

import pyarrow as pa
import pyarrow.fs

from ._errors import Error
from ._known import Known
from ._ranges import fill, opened

_READS = 3


@dataclass(frozen=True)
class Ticket:
    """Is enough to check a file again, and to know that it is the same."""

    path: str
    bytes: int
    checksum: int | None
    footer_checksum: int
    # The total that the footer is to show, if only some of the row groups are read.
    rows: int | None = None

    def __str__(self) -> str:
        return base64.urlsafe_b64encode(json.dumps(astuple(self)).encode()).decode()

    @classmethod
    def parse(cls, text: str) -> Self:
        return cls(*json.loads(base64.urlsafe_b64decode(text)))


@dataclass
class Checked:
    """Threads may share it. The file is shown with its first bytes, as many as `stored`, and then `ending`."""

    ticket: Ticket
    known: Known
    stored: int
    ending: bytes = b""

    def __post_init__(self) -> None:
        self._source: pa.NativeFile | None = None

    def __reduce__(self) -> tuple[type[Self], tuple[object, ...]]:
        return type(self), (self.ticket, self.known, self.stored, self.ending)

    def disconnect(self) -> None:
        """An open object keeps its filesystem's connections."""
        self._source = None

    @property
    def size(self) -> int:
        return self.stored + len(self.ending)

    def read(self, filesystem: pa.fs.FileSystem, start: int, end: int) -> list[memoryview | bytes]:
        ending = self.ending[max(start - self.stored, 0) : max(end - self.stored, 0)]
        return [self._fetch(filesystem, start, min(end, self.stored)), ending] if start < self.stored else [ending]

    def _fetch(self, filesystem: pa.fs.FileSystem, start: int, end: int) -> memoryview:
        first, last = self.known.around(start, end)
        data = bytearray(last - first)
        for _ in range(_READS):
            if self._fill(filesystem, first, data) == len(data) and self.known.agrees_with(first, data):
                return memoryview(data)[start - first : end - first]
            self._source = None
        raise Error(
            f"{self.ticket.path} is damaged: a page, its header or the footer differs from its checksum or its copy. "
            'See "tamp verify --contents"'
        )

    def _fill(self, filesystem: pa.fs.FileSystem, start: int, data: bytearray) -> int:
        source = self._source or opened(filesystem, self.ticket.path)
        # An open object of S3's holds no connection, and spares each read a request for its size.
        if isinstance(filesystem, pa.fs.S3FileSystem):
            self._source = source
        return fill(lambda buffer: source.get_stream(start, len(data)).readinto(buffer), data)
