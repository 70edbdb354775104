"""What guards a file's page headers, indexes and footer, for which Parquet has no checksum. format/parquet/README.md defines it."""

import bisect
import struct
import zlib
from array import array
from collections.abc import Iterator

import google_crc32c
import pyarrow as pa
import pyarrow.parquet as pq

from . import _thrift

_MAGIC = b"TampSea2"
# Where the sealed bytes start, their checksum, and the magic.
_SEAL = struct.Struct("<QI8s")
SEAL_BYTES = _SEAL.size
# A header's offset and length, which come before its copy.
_PLACE = struct.Struct("<QI")
_STORED_BYTES, _PAGE_CHECKSUM = 3, 4  # Their fields in a page's header.
# A file ends with the length of its footer, and Parquet's magic.
_TRAILER_BYTES = 8


def footer_bytes(end: bytes) -> int:
    """Takes a file's last bytes, and counts its trailer too."""
    return int.from_bytes(end[-_TRAILER_BYTES:-4], "little") + _TRAILER_BYTES


def range_of(chunk: pq.ColumnChunkMetaData) -> tuple[int, int]:
    start = min(chunk.dictionary_page_offset or chunk.data_page_offset, chunk.data_page_offset)
    return start, start + chunk.total_compressed_size


def _chunks(footer: pq.FileMetaData) -> Iterator[tuple[int, int]]:
    for group in map(footer.row_group, range(footer.num_row_groups)):
        yield from map(range_of, map(group.column, range(group.num_columns)))


def _end_of_pages(footer: pq.FileMetaData) -> int:
    return max((end for _, end in _chunks(footer)), default=0)


def sealed(file: pa.Buffer, footer: pq.FileMetaData) -> pa.Buffer:
    """Takes a file whose pages all have checksums."""
    data, headers = memoryview(file).cast("B"), bytearray()
    for at, end in _chunks(footer):
        while at < end:
            reader = _thrift.Reader(data, at)
            body = reader.struct()[_STORED_BYTES][1]
            headers += _PLACE.pack(at, reader.at - at) + data[at : reader.at]
            at = reader.at + body
    headers += len(headers).to_bytes(4, "little")
    start, footer_at = _end_of_pages(footer), len(data) - footer_bytes(bytes(data[-_TRAILER_BYTES:]))
    checksum = google_crc32c.value(b"".join([data[start:footer_at], headers, data[footer_at:]]))
    return pa.py_buffer(b"".join([data[:footer_at], headers, _SEAL.pack(start, checksum, _MAGIC), data[footer_at:]]))


class Headers:
    """The seal's copies of a file's page headers."""

    def __init__(self, tail: bytes) -> None:
        """Takes the bytes that is_whole has passed."""
        end = len(tail) - footer_bytes(tail) - SEAL_BYTES - 4
        self._copies = tail[end - int.from_bytes(tail[end : end + 4], "little") : end]
        # Where each page starts in the file, and where its place is among the copies.
        self._starts, self._places = array("Q"), array("Q")
        place = 0
        while place < len(self._copies):
            at, length = _PLACE.unpack_from(self._copies, place)
            self._starts.append(at)
            self._places.append(place)
            place += _PLACE.size + length
        self.weight = len(self._copies) + 16 * len(self._starts)

    def _page(self, number: int) -> tuple[bytes, int, int | None]:
        """Returns a page's header, where the page ends, and the checksum of its body."""
        at, length = _PLACE.unpack_from(self._copies, place := self._places[number])
        header = self._copies[place + _PLACE.size : place + _PLACE.size + length]
        fields = _thrift.Reader(header).struct()
        checksum = fields[_PAGE_CHECKSUM][1] & 0xFFFFFFFF if _PAGE_CHECKSUM in fields else None
        return header, at + length + fields[_STORED_BYTES][1], checksum

    def around(self, start: int, end: int) -> tuple[int, int]:
        """Widens a range to whole pages."""
        first, last = (bisect.bisect_right(self._starts, at) - 1 for at in (start, end - 1))
        return self._starts[first] if first >= 0 else start, max(end, self._page(last)[1]) if last >= 0 else end

    def agree_with(self, start: int, data: bytes | bytearray) -> bool:
        """Checks the pages that the data has whole. pyarrow checks their bodies only if a scan's options say so."""
        view = memoryview(data)
        for number in range(*(bisect.bisect_left(self._starts, at) for at in (start, start + len(data)))):
            header, end, checksum = self._page(number)
            page = view[self._starts[number] - start : end - start]
            if end <= start + len(data) and (
                page[: len(header)] != header or checksum not in (None, zlib.crc32(page[len(header) :]))
            ):
                return False
        return True


def start_of_sealed(end: bytes) -> int | None:
    """Takes a file's last bytes, with at least its footer and the room for a seal. It returns None if it has no seal."""
    start, _, magic = _SEAL.unpack_from(end, len(end) - footer_bytes(end) - SEAL_BYTES)
    return int(start) if magic == _MAGIC else None


def is_whole(tail: bytes) -> bool:
    """Takes a sealed file's bytes from the start of the sealed ones."""
    at = len(tail) - footer_bytes(tail) - SEAL_BYTES
    return at >= 0 and bool(_SEAL.unpack_from(tail, at)[1] == google_crc32c.value(tail[:at] + tail[at + SEAL_BYTES :]))
