"""The checksum of a file's indexes and footer, for which Parquet has none. format/parquet/README.md defines it."""

import struct

import google_crc32c
import pyarrow as pa
import pyarrow.parquet as pq

_MAGIC = b"TampSeal"
# Where the sealed bytes start, their checksum, and the magic.
_SEAL = struct.Struct("<QI8s")
SEAL_BYTES = _SEAL.size
# A file ends with the length of its footer, and Parquet's magic.
_TRAILER_BYTES = 8


def footer_bytes(end: bytes) -> int:
    """Takes a file's last bytes, and counts its trailer too."""
    return int.from_bytes(end[-_TRAILER_BYTES:-4], "little") + _TRAILER_BYTES


def end_of_pages(footer: pq.FileMetaData) -> int:
    groups = map(footer.row_group, range(footer.num_row_groups))
    chunks = (group.column(i) for group in groups for i in range(group.num_columns))
    starts = ((min(c.dictionary_page_offset or c.data_page_offset, c.data_page_offset), c) for c in chunks)
    return int(max((start + chunk.total_compressed_size for start, chunk in starts), default=0))


def sealed(file: pa.Buffer, footer: pq.FileMetaData) -> pa.Buffer:
    """Takes a file whose pages all have checksums."""
    start = end_of_pages(footer)
    tail = file[start:].to_pybytes()
    at = len(tail) - footer_bytes(tail)
    seal = _SEAL.pack(start, google_crc32c.value(tail), _MAGIC)
    return pa.py_buffer(b"".join([file[: start + at], seal, tail[at:]]))


def start_of_sealed(end: bytes) -> int | None:
    """Takes a file's last bytes, with at least its footer and the room for a seal. It returns None if it has no seal."""
    start, _, magic = _SEAL.unpack_from(end, len(end) - footer_bytes(end) - SEAL_BYTES)
    return int(start) if magic == _MAGIC else None


def is_whole(tail: bytes) -> bool:
    """Takes a sealed file's bytes from the start of the sealed ones."""
    at = len(tail) - footer_bytes(tail) - SEAL_BYTES
    return at >= 0 and bool(_SEAL.unpack_from(tail, at)[1] == google_crc32c.value(tail[:at] + tail[at + SEAL_BYTES :]))
