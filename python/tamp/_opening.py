"""Checks a stored file before pyarrow reads it, since pyarrow checks only the pages that have checksums."""

import contextlib
import functools
import itertools
import threading
from collections.abc import Callable, Iterator
from dataclasses import dataclass

import google_crc32c
import pyarrow as pa
import pyarrow.dataset as ds
import pyarrow.fs
import pyarrow.parquet as pq

from . import _deltas, _mending, _seal
from ._errors import Error
from ._ranges import for_pyarrow, read_range, read_whole

# A file of up to this size takes one request, and is checked whole.
WHOLE_BYTES = 1 << 20
_END_BYTES = 64 << 10
_PIECE_BYTES = 8 << 20
_READS = 3


@dataclass(frozen=True)
class File:
    """path is BUCKET/KEY, as the snapshot's filesystem takes it. A newest-wins table's may have overwritten rows."""

    path: str
    bytes: int
    rows: int
    partition: str
    window: int
    # The place of its run in the cell. A higher one is newer.
    position: int = 0
    # The CRC32C of its bytes, if its writer declared one.
    checksum: int | None = None


class Opener:
    """Opens the files of one store. Threads may share it."""

    def __init__(self, filesystem: "pa.fs.FileSystem") -> None:
        self.filesystem = filesystem
        self._trying = threading.Lock()
        # The store has given a range of this many bytes whole.
        self._longest_read = 0

    def open(self, file: File, parquet: ds.ParquetFileFormat) -> ds.ParquetFileFragment:
        fragment = parquet.make_fragment(file.path, self.filesystem, file_size=file.bytes)
        with fragment.open() as source:
            tail, is_sealed, headers = self._checked_tail(file, source)
            footer = _footer_of(file, tail)
            if (rows := _mending.rows_in(footer)) != file.rows:
                raise _damaged(file, f"it has {rows} rows, not {file.rows}")

            def copy(*, types: bool, bounds: bool) -> ds.ParquetFileFragment:
                pages = _pieces(file, source, file.bytes - _seal.footer_bytes(tail))
                end = _mending.mended_footer(footer, types=types, bounds=bounds)
                return parquet.make_fragment(_mending.local_copy(itertools.chain(pages, [end])))

            if not is_sealed:
                self._try_longest_read(file, source, footer, parquet)
                if _deltas.has_wide_deltas(footer, source):
                    return _deltas.plain_copy(footer, source, parquet)
            floats = [] if is_sealed else _mending.may_hide_nan(footer)
            if _mending.has_unreadable_types(footer, is_sealed):
                return copy(types=True, bounds=bool(floats))
            if footer.num_rows != rows:
                return copy(types=False, bounds=bool(floats))
            fragment = with_footer(parquet, file.path, for_pyarrow(self.filesystem, headers), file.bytes, footer.equals)
            return copy(types=False, bounds=True) if floats and _mending.has_nan(fragment, floats) else fragment

    def footer(self, file: File) -> pq.FileMetaData:
        """Guards against a cut answer, but compares nothing with a checksum."""
        with self.filesystem.open_input_file(file.path) as source:
            end = _read(file, source, max(file.bytes - _END_BYTES, 0), min(file.bytes, _END_BYTES))
            if len(end) < (length := _seal.footer_bytes(end)) <= file.bytes:
                end = _read(file, source, file.bytes - length, length)
        return _footer_of(file, end)

    def _try_longest_read(
        self, file: File, source: pa.NativeFile, footer: pq.FileMetaData, parquet: ds.ParquetFileFormat
    ) -> None:
        """pyarrow takes a range that a gateway has shortened for whole, and only a page's checksum would show it."""
        if file.bytes <= max(self._longest_read, WHOLE_BYTES):
            return
        groups = map(footer.row_group, range(footer.num_row_groups))
        chunks = (group.column(leaf).total_compressed_size for group in groups for leaf in range(footer.num_columns))
        joined = parquet.default_fragment_scan_options.cache_options.range_size_limit
        longest = min(file.bytes, max(joined, max(chunks, default=0)))
        with self._trying:
            if longest > self._longest_read:
                _read(file, source, 0, longest)
                self._longest_read = longest

    def _checked_tail(self, file: File, source: pa.NativeFile) -> tuple[bytes, bool, _seal.Headers | None]:
        """Returns a file's last bytes, with its footer, whether it has a seal, and the page headers that are yet to be checked."""

        def since(start: int, held: bytes = b"") -> bytes:
            missing = file.bytes - len(held) - start
            return held[-missing:] if missing <= 0 else _read(file, source, start, missing) + held

        end = since(0 if file.bytes <= WHOLE_BYTES else max(file.bytes - _END_BYTES, 0))
        seal_at = file.bytes - _seal.footer_bytes(end) - _seal.SEAL_BYTES
        if seal_at < 0:
            raise _damaged(file, "it does not end with a footer")
        end = since(min(seal_at, file.bytes - len(end)), end)
        start, headers = _seal.start_of_sealed(end), None
        if len(end) == file.bytes and file.checksum is not None:
            _compare(file, google_crc32c.value(end), file.checksum)
        elif start is not None:
            if start > seal_at or not _seal.is_whole(tail := since(start, end)):
                raise _damaged(file, "its footer or its indexes differ from their checksum")
            headers = _seal.Headers(tail)
        elif file.checksum is not None:
            _compare(file, functools.reduce(google_crc32c.extend, _pieces(file, source, file.bytes), 0), file.checksum)
        elif len(end) < file.bytes and isinstance(self.filesystem, pa.fs.S3FileSystem):
            read_whole(source, file.bytes)
        return end, start is not None, headers


def with_footer(
    parquet: ds.ParquetFileFormat,
    path: str,
    filesystem: pa.fs.FileSystem,
    size: int | None,
    is_right: Callable[[pq.FileMetaData], bool],
) -> ds.ParquetFileFragment:
    """A fragment fetches its footer for itself, and keeps it. After a cut answer, it may have another file's."""
    for _ in range(_READS):
        fragment = parquet.make_fragment(path, filesystem, file_size=size)
        with contextlib.suppress(pa.ArrowInvalid):
            if is_right(fragment.metadata):
                return fragment
    raise Error(f"the store gave {_READS} answers for the footer of {path} that differ from its first")


def _damaged(file: File, cause: str) -> Error:
    return Error(f'{file.path} is damaged: {cause}. See "tamp verify --contents"')


def _compare(file: File, found: int, declared: int) -> None:
    if found != declared:
        raise _damaged(file, "its bytes differ from its checksum")


def _pieces(file: File, source: pa.NativeFile, end: int) -> Iterator[bytes]:
    return (_read(file, source, start, min(_PIECE_BYTES, end - start)) for start in range(0, end, _PIECE_BYTES))


def _read(file: File, source: pa.NativeFile, start: int, count: int) -> bytes:
    data = read_range(source, start, count)
    if len(data) != count:
        raise _damaged(file, f"it is shorter than its {file.bytes} bytes")
    return data


def _footer_of(file: File, tail: bytes) -> pq.FileMetaData:
    try:
        return pq.read_metadata(pa.BufferReader(tail))
    except (OSError, pa.ArrowException) as error:
        raise _damaged(file, f"its footer cannot be read: {error}") from error
