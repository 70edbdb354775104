"""Foresees which ranges pyarrow will read. It asks a file of Python's for only one at a time."""

import bisect
from collections.abc import Iterator

import pyarrow as pa
import pyarrow.parquet as pq

from ._seal import range_of

Range = tuple[int, int]

_JOINING = pa.CacheOptions()
_RANGES_AHEAD = 16
_BYTES_AHEAD = 32 << 20


class Wanted:
    """What a dataset's latest scan reads. It is only a hint: with a wrong one, reads are slower."""

    def __init__(self) -> None:
        self.columns: frozenset[str] = frozenset()
        # A filter may skip any row group.
        self.is_filtered = False


class Plan:
    """The ranges of one scan of a file, joined as pyarrow joins them."""

    def __init__(self, footer: pq.FileMetaData, wanted: Wanted) -> None:
        columns, self._is_filtered = wanted.columns, wanted.is_filtered
        paths = (footer.schema.column(leaf).path for leaf in range(footer.num_columns))
        leaves = [leaf for leaf, path in enumerate(paths) if path in columns or path.partition(".")[0] in columns]
        groups = map(footer.row_group, range(footer.num_row_groups))
        chunks = sorted((*range_of(group.column(leaf)), n) for n, group in enumerate(groups) for leaf in leaves)
        self._ranges: list[Range] = []
        # The row group in which each range starts, and the one in which it ends.
        self._groups: list[tuple[int, int]] = []
        for start, end, group in chunks:
            first, last = self._ranges[-1] if self._ranges else (0, 0)
            if last and start - last <= _JOINING.hole_size_limit and end - first <= _JOINING.range_size_limit:
                self._ranges[-1], self._groups[-1] = (first, end), (self._groups[-1][0], group)
            else:
                self._ranges.append((start, end))
                self._groups.append((group, group))
        self._begun: set[int] = set()

    def after(self, read: Range) -> Iterator[Range]:
        """Yields, once each, the ranges that will follow a read."""
        at = bisect.bisect_left(self._ranges, read)
        if self._ranges[at : at + 1] != [read]:
            return
        self._begun.add(at)
        # pyarrow's threads race for the file, so a row group's ranges come in any order.
        near = [
            other for other in range(max(at - _RANGES_AHEAD, 0), at) if self._groups[other][1] == self._groups[at][0]
        ]
        size = 0
        for later in range(at + 1, min(at + _RANGES_AHEAD, len(self._ranges))):
            size += self._ranges[later][1] - self._ranges[later][0]
            if self._groups[later][0] != self._groups[at][1] and (self._is_filtered or size > _BYTES_AHEAD):
                break
            near.append(later)
        for other in near:
            if other not in self._begun:
                self._begun.add(other)
                yield self._ranges[other]
