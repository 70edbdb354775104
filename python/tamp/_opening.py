"""Checks a stored file before pyarrow reads it, since pyarrow checks only the pages that have checksums."""

import contextlib
import itertools
import pickle
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, replace
from typing import Any

import google_crc32c
import pyarrow as pa
import pyarrow.dataset as ds
import pyarrow.fs
import pyarrow.parquet as pq

from . import _deltas, _mending, _seal
from ._aws import aws_variables, metadata_only_if_configured, retries
from ._checked import Checked, Ticket
from ._errors import Error
from ._forks import Refusal, is_refused, note_use
from ._known import Known
from ._pages import Pages
from ._ranges import opened, read_range
from ._recorded import Recorded, of_crc32c, records_of
from ._relay import is_native, relayed, source_of
from ._serving import Origin

# A file of up to this size takes one request, and is checked whole.
WHOLE_BYTES = 1 << 20
_END_BYTES = 64 << 10
_PIECE_BYTES = 8 << 20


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
    # The length of its cell, if that is a joined one.
    window_seconds: int = 0


class Opener:
    """Opens the files of one store. Threads may share it."""

    def __init__(
        self,
        filesystem: "pa.fs.FileSystem",
        is_users: bool = False,
        store: dict[str, str] | None = None,
        variables: dict[str, str] | None = None,
    ) -> None:
        """store says where to ask for checksums, if the filesystem has no S3 client of a known kind."""
        note_use()
        self.filesystem, self._is_users = filesystem, is_users
        self.variables = aws_variables() if variables is None else variables
        self._store = filesystem.__reduce__()[1][0] if isinstance(filesystem, pa.fs.S3FileSystem) else store
        self._records = records_of(filesystem, self._store, self.variables)

    def __reduce__(self) -> tuple[Any, ...]:
        if isinstance(self.filesystem, pa.fs.S3FileSystem):
            return _of_s3, (self._store, self._is_users)
        if is_native(self.filesystem):
            return _of_pickled, (pickle.dumps(self.filesystem), self._is_users, self._store)
        return Opener, (self.filesystem, self._is_users, self._store)

    def check_again(self, ticket: Ticket) -> Checked:
        file = File(ticket.path, ticket.bytes, 0, "", 0, checksum=ticket.checksum)
        checked, footer, *_ = self._checked(file)
        if checked.ticket != replace(ticket, rows=None):
            raise _damaged(file, "its footer has changed")
        footer = _footer_of(file, checked.ending) if checked.ending else footer
        return checked if ticket.rows is None else _with_total(checked, footer, ticket.rows)

    def _checked(self, file: File) -> tuple[Checked, pq.FileMetaData, bytes, Pages | None]:
        """Also returns the footer, the last bytes that were checked, and the pages unless the file has a seal."""
        with opened(self.filesystem, file.path) as stored:
            tail, pages, known = self._check(file, stored)
        footer, length = (pages and pages.footer) or _footer_of(file, tail), _seal.footer_bytes(tail)
        ticket = Ticket(file.path, file.bytes, file.checksum, google_crc32c.value(tail[-length:]))
        checked = Checked(ticket, known, file.bytes)
        if not _mending.has_true_statistics(footer, pages is None):
            checked.stored = file.bytes - length
            checked.ending = _mending.mended_footer(footer, types=False, statistics=True)
        return checked, footer, tail, pages

    def open(self, file: File, parquet: ds.ParquetFileFormat, *, keep: bool = False) -> ds.ParquetFileFragment:
        """With keep, a file that its check has fetched whole stays in memory, and is not fetched again."""
        checked, footer, tail, pages = self._checked(file)
        footer_at = file.bytes - _seal.footer_bytes(tail)
        if (rows := _mending.rows_in(footer)) != file.rows:
            raise _damaged(file, f"it has {rows} rows, not {file.rows}")
        _check_schema(file, footer)
        if keep and len(tail) == file.bytes:
            fragment = parquet.make_fragment(_in_arrows_memory(tail[: checked.stored] + checked.ending))
        else:
            fragment = fragment_of(self, checked, parquet)
        with fragment.open() as source:
            if pages and _deltas.has_wide_deltas(footer, source):
                return _deltas.plain_copy(footer, source, parquet)
            types = _mending.has_unreadable_types(footer, pages is None)
            if types or footer.num_rows != rows or (pages and pages.mislead):
                body, counts = _pieces(file, source, footer_at), pages.undercounted if pages else None
                end = _mending.mended_footer(footer, types=types, statistics=bool(checked.ending), counts=counts)
                body = pages.without_empty(body) if pages else body
                return parquet.make_fragment(_mending.local_copy(itertools.chain(body, [end])))
        fragment.ensure_complete_metadata()
        return fragment

    def footer(self, file: File) -> pq.FileMetaData:
        """Guards against a cut answer, but compares nothing with a checksum."""
        with opened(self.filesystem, file.path) as source:
            end = _read(file, source, max(file.bytes - _END_BYTES, 0), min(file.bytes, _END_BYTES))
            if len(end) < (length := _seal.footer_bytes(end)) <= file.bytes:
                end = _read(file, source, file.bytes - length, length)
        return _footer_of(file, end)

    def _check(self, file: File, source: pa.NativeFile) -> tuple[bytes, Pages | None, Known]:
        """Returns a file's last bytes, with its footer, its pages unless it has a seal, and what later reads must agree with."""

        def since(start: int, held: bytes = b"") -> bytes:
            missing = file.bytes - len(held) - start
            return held[-missing:] if missing <= 0 else _read(file, source, start, missing) + held

        end = since(0 if file.bytes <= WHOLE_BYTES else max(file.bytes - _END_BYTES, 0))
        seal_at = file.bytes - _seal.footer_bytes(end) - _seal.SEAL_BYTES
        if seal_at < 0:
            raise _damaged(file, "it does not end with a footer")
        end = since(min(seal_at, file.bytes - len(end)), end)
        start, headers = _seal.start_of_sealed(end), None
        pages = Pages(end) if start is None else None
        declared = None if file.checksum is None else of_crc32c(file.checksum)
        if start is not None and (len(end) < file.bytes or not declared):
            if start > seal_at or not _seal.is_whole(tail := since(start, end)):
                raise _damaged(file, "its footer or its indexes differ from their checksum")
            end, headers = max(end, tail, key=len), _seal.Headers(tail)
        else:
            # The end that is held is the one that is summed.
            pieces = itertools.chain(_pieces(file, source, file.bytes - len(end)), [end])
            recorded = declared or (self._records.of(file.path, file.bytes) if self._records else None)
            return end, pages, _summed(file, pages.counting(pieces) if pages else pieces, recorded)
        known = Known(file.bytes - len(end), headers)
        known.add(end)
        return end, None, known


def _in_arrows_memory(data: bytes) -> pa.Buffer:
    """pyarrow's threads would need the GIL to let go of Python's."""
    buffer = pa.allocate_buffer(len(data))
    pa.FixedSizeBufferWriter(buffer).write(data)
    return buffer


def _summed(file: File, pieces: Iterable[bytes], recorded: Recorded | None) -> Known:
    known = Known(0)
    for piece in pieces:
        known.add(piece)
        if recorded:
            recorded.add(piece)
    if recorded and not recorded.agrees():
        raise _damaged(file, "its bytes differ from its checksum")
    return known


def _of_s3(settings: dict[str, Any], is_users: bool) -> Opener | Refusal:
    """A filesystem that is pickled loses its way of trying again."""
    if is_refused():
        return Refusal()
    with contextlib.nullcontext() if is_users else metadata_only_if_configured():
        filesystem = pa.fs.S3FileSystem(**settings, retry_strategy=retries(1))
    return Opener(filesystem, is_users)


def _of_pickled(filesystem: bytes, is_users: bool, store: dict[str, str] | None) -> Opener | Refusal:
    """It may hold an S3 client, which a fork must not make."""
    return Refusal() if is_refused() else Opener(pickle.loads(filesystem), is_users, store)


def fragment_of(origin: Origin, file: Checked, parquet: ds.ParquetFileFormat) -> ds.ParquetFileFragment:
    return parquet.make_fragment(file.ticket.path, relayed(origin, file), file_size=file.size)


def some_groups(file: ds.ParquetFileFragment, groups: list[int]) -> ds.ParquetFileFragment:
    """pyarrow counts a fragment's rows by its footer's total, so this one gets a footer of its own."""
    footer = file.metadata
    rows = sum(footer.row_group(group).num_rows for group in groups)
    if file.buffer is None:
        source = source_of(file.filesystem)
        assert source
        recounted = fragment_of(source[0], _with_total(source[1], footer, rows), file.format)
    else:
        recounted = file.format.make_fragment(_mending.local_copy([file.buffer, _footer_with_total(footer, rows)]))
    return recounted.subset(row_group_ids=groups)


def _with_total(file: Checked, footer: pq.FileMetaData, rows: int) -> Checked:
    """The new footer follows what is shown of the stored file, so an old one is only passed over."""
    return Checked(replace(file.ticket, rows=rows), file.known, file.stored, _footer_with_total(footer, rows))


def _footer_with_total(footer: pq.FileMetaData, rows: int) -> bytes:
    return _mending.mended_footer(footer, types=False, rows=rows)


def _check_schema(file: File, footer: pq.FileMetaData) -> None:
    try:
        footer.schema.to_arrow_schema()
    except pa.ArrowException as error:
        raise Error(
            f"pyarrow cannot open {file.path}: {error}. A merge mends a map whose keys are not declared as required: "
            'append a row to the file\'s cell if that has only one run, and run "tamp table merge"'
        ) from error


def _damaged(file: File, cause: str) -> Error:
    return Error(f'{file.path} is damaged: {cause}. See "tamp verify --contents"')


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
