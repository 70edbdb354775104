"""What guards a file's page headers, indexes and footer, for which Parquet has no checksum. format/parquet/README.md defines it."""

import bisect
import struct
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
_STORED_BYTES = 3  # Its field in a page's header.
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
        # Where each header ends in the file, and where its place is among the copies.
        self._ends, self._places = array("Q"), array("Q")
        place = 0
        while place < len(self._copies):
            at, length = _PLACE.unpack_from(self._copies, place)
            self._ends.append(at + length)
            self._places.append(place)
            place += _PLACE.size + length

    def agree_with(self, start: int, data: bytes | bytearray) -> bool:
        for place in self._places[bisect.bisect_right(self._ends, start) :]:
            at, length = _PLACE.unpack_from(self._copies, place)
            first, last, shift = max(at, start), min(at + length, start + len(data)), place + _PLACE.size - at
            if first >= last:
                break
            if data[first - start : last - start] != self._copies[first + shift : last + shift]:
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
