"""Counts the values in the pages of another writer's file, since pyarrow may stop short of them with no error.

It stops at a data page that has no values, which is valid Parquet, and once it has as many values as the footer says.
"""

import contextlib
import functools
from collections.abc import Iterable, Iterator

import pyarrow as pa
import pyarrow.parquet as pq

from . import _thrift, _usual
from ._seal import range_of

# The numbers of fields in a page's header. Each version of a data page has a header of its own, which starts with its count.
_TYPE, _STORED_BYTES, _COUNT = 1, 3, 1
_DATA_HEADERS = {0: 5, 3: 8}
# A header starts with its type, whose value is its second byte. Readers pass over an index page.
_TYPE_AT, _INDEX_PAGE = 1, 2


def _page_at(data: bytes, at: int) -> tuple[int | None, int]:
    """Returns a page's count of values, or None unless it is a data page, and where it ends."""
    if not (match := _usual.page_header().match(data, at)):
        return _unusual_page_at(data, at)
    length, count, second_length, second_count, dictionary_length = match.groups()
    count, length = count or second_count, length or second_length or dictionary_length
    return _integer(count) if count else None, match.end() + max(_integer(length), 0)


def _unusual_page_at(data: bytes, at: int) -> tuple[int | None, int]:
    header = (reader := _thrift.Reader(data, at)).struct()
    own = _DATA_HEADERS.get(header[_TYPE][1])
    return own and header[own][1][_COUNT][1], reader.at + max(header[_STORED_BYTES][1], 0)


@functools.lru_cache(1024)
def _integer(encoded: bytes) -> int:
    return _thrift.Reader(encoded).integer()


class Pages:
    """Reads the headers from a file's bytes as they pass."""

    def __init__(self, end: bytes) -> None:
        """Takes the file's last bytes. A footer that cannot be read is left for the caller to report."""
        # Where each data page with no values starts.
        self.empty: list[int] = []
        # The true count of each chunk, by row group and leaf, of which the footer counts too few.
        self.undercounted: dict[tuple[int, int], int] = {}
        self._chunks: list[tuple[int, int, int, int, int]] = []
        self.footer: pq.FileMetaData | None = None
        with contextlib.suppress(OSError, pa.ArrowException):
            footer = self.footer = pq.read_metadata(pa.BufferReader(end))
            for number in range(0 if footer.created_by.startswith("tamp ") else footer.num_row_groups):
                group = footer.row_group(number)
                for leaf, chunk in enumerate(map(group.column, range(group.num_columns if group.num_rows else 0))):
                    self._chunks.append((*range_of(chunk), number, leaf, chunk.num_values))

    @property
    def mislead(self) -> bool:
        return bool(self.empty or self.undercounted)

    def counting(self, pieces: Iterable[bytes]) -> Iterator[bytes]:
        """Yields the pieces, which are all of the file. A chunk that does not decode is left for pyarrow to report."""
        pieces, held, held_at = iter(pieces), b"", 0
        for at, end, group, leaf, declared in sorted(self._chunks):
            count = 0
            while held_at <= at < end:
                try:
                    values, page_end = _page_at(held, at - held_at)
                except IndexError:
                    if held_at + len(held) >= end or (piece := next(pieces, None)) is None:
                        break
                    yield piece
                    passed = min(at - held_at, len(held))
                    held, held_at = held[passed:] + piece, held_at + passed
                    continue
                except (KeyError, TypeError, ValueError, RecursionError):
                    break
                if values == 0:
                    self.empty.append(at)
                at, count = held_at + page_end, count + (values or 0)
            if count > declared:
                self.undercounted[group, leaf] = count
        yield from pieces

    def without_empty(self, pieces: Iterable[bytes]) -> Iterator[bytes]:
        """Calls each empty page an index page, so that no other moves."""
        start = 0
        for piece in pieces:
            changed = bytearray(piece)
            for at in self.empty:
                if 0 <= at + _TYPE_AT - start < len(piece):
                    changed[at + _TYPE_AT - start] = _INDEX_PAGE
            start += len(piece)
            yield bytes(changed)
