"""What a commit says of the cells that it replaces."""

from collections import defaultdict
from collections.abc import Sequence
from itertools import groupby
from typing import TypeVar

import pyarrow as pa
import pyarrow.compute as pc

from ._arguments import instance
from ._columns import holds
from ._dataset import files_dataset, parquet_format
from ._errors import BadDataError, RefusedError
from ._int96 import with_nanos
from ._nodes import Message
from ._opening import File
from ._run import sort_keys, winners
from ._snapshot import Snapshot

_Part = TypeVar("_Part", str, int)


class Replacement:
    def __init__(self, read: Snapshot, remove_rows: bool) -> None:
        instance("read", read, Snapshot, "one Snapshot")
        if read._read is None:
            raise ValueError(
                "only whole cells can be replaced, and this snapshot is of a range of keys or of the past, "
                "or has a filter, or only some of a joined cell's windows"
            )
        self._snapshot, self._read = read, read._read
        self._remove_rows = instance("remove_rows", remove_rows, bool, "True or False")
        self._rows_read: int | None = None
        self._cells: dict[tuple[str, int], list[File]] = defaultdict(list)
        for file in read._files:
            self._cells[file.partition, file.window].append(file)
        self._lengths = {file.window_seconds for file in read._files} - {0}
        # The cluster needs no word on the others.
        self._keys_stay = read._options.newest_wins and len(self._cells) > 1

    def partition(self, has_rows: bool) -> str:
        """Is for rows that name none."""
        found = {partition for partition, _ in self._cells}
        asked: str = self._read["cells"].get("partition", "")
        return _shared("partition", found or {asked}, has_rows)

    def window(self, has_rows: bool) -> int:
        """Is for rows that name none. With no files to go by, window 0 will do only if no range was asked for."""
        ends: set[int | None] = {self._read["cells"].get(end) for end in ("min_window", "max_window")}
        if len(ends) > 1 and not self._cells and has_rows:
            raise ValueError("the snapshot is of several windows, so say which window the new rows go to")
        return _shared("window", {window for _, window in self._cells} or {end or 0 for end in ends}, has_rows)

    def check_uncut(self, rows: pa.Schema) -> None:
        """Refuses to store INT96 times as the snapshot showed them, if that has cut any."""
        read = self._snapshot
        stored = [field for field in rows if "INT96" in read._options.columns.get(field.name, "")]
        names = [field.name for field in stored if not holds(field.type, lambda t: getattr(t, "unit", "") == "ns")]
        for file in read._files if names else ():
            if (name := with_nanos(read._store.opener.open(file, parquet_format()), names)) is not None:
                raise BadDataError(
                    f"column {name!r} is stored as INT96, with nanoseconds that the snapshot leaves out. To keep them, "
                    "read the snapshot's files with pyarrow.parquet. To give them up, cast the column to timestamp[ns]"
                )

    def note(self, partition: str, window: int, keys: list[pa.ChunkedArray]) -> None:
        """Takes the sort keys of some of the new rows, and looks for them among those that their cell had."""
        if self._keys_stay and not self._had(self._files_of(partition, window), keys):
            self._keys_stay = False

    def _files_of(self, partition: str, window: int) -> list[File]:
        for length in self._lengths:
            files = self._cells.get((partition, window - window % length))
            if files and files[0].window_seconds == length:
                return files
        return self._cells.get((partition, window), [])

    def _had(self, files: list[File], keys: list[pa.ChunkedArray]) -> bool:
        read, options = self._snapshot, self._snapshot._options
        # As one run, no row is taken for overwritten.
        cell = files_dataset([[files]], options, read.schema, read._store.opener, None, for_view=True)
        old = sort_keys(
            cell.to_table({name: pc.field(name) for name in options.sort_by}), options.columns, options.sort_by
        )
        both = [pa.chunked_array(new.chunks + had.cast(new.type).chunks) for new, had in zip(keys, old, strict=True)]
        # The last row of a key wins.
        return bool(pc.min(winners(both, None)).as_py() >= len(keys[0]))

    def check_count(self, runs: Sequence[Message]) -> None:
        """Refuses new runs that have fewer rows than were read, unless the caller has agreed to that."""
        read, given = self._snapshot, sum(file["rows"] for run in runs for file in run["files"])
        had = sum(file.rows for file in read._files)
        if given < had and read._options.newest_wins and not self._remove_rows:
            # The files also hold overwritten rows, which the snapshot does not show.
            cells = [[list(run) for _, run in groupby(cell, lambda f: f.position)] for cell in self._cells.values()]
            shown = files_dataset(cells, read._options, read.schema, read._store.opener, None, for_view=True)
            had = self._rows_read = shown.count_rows()
        if given < had and not self._remove_rows:
            raise RefusedError(
                "INVALID",
                f"nothing was changed: the snapshot has {had} rows and the replacement has {given}. "
                "If rows are meant to go, pass remove_rows=True",
            )

    def message(self) -> Message:
        # A cluster of an earlier release takes no field that it does not know, so these are sent only if they are needed.
        consent = {"remove_rows": True} if self._remove_rows else {}
        count = {} if self._rows_read is None else {"rows_read": self._rows_read}
        return self._read | {"keys_stay": self._keys_stay} | consent | count


def _shared(what: str, found: set[_Part], has_rows: bool) -> _Part:
    """Returns the partition or window that all the cells have. A default would move their rows to another."""
    if len(found) > 1 and has_rows:
        raise ValueError(f"the snapshot has several {what}s, so say which {what} the new rows go to")
    return min(found)
