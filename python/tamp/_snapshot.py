import functools
from collections.abc import Callable
from itertools import groupby
from typing import Protocol

import pyarrow as pa
import pyarrow.dataset as ds

from ._conditions import filter_of, outside_of
from ._dataset import files_dataset, filtered
from ._errors import Error
from ._forks import refuse_a_fork
from ._int96 import passing, tested_by, with_nanos
from ._joining import Times
from ._marks import plain_schema
from ._nodes import Message
from ._opening import File
from ._options import Options
from ._packs import locate
from ._pruning import Pruner, Source
from ._reader import Reader
from ._store import Store


class Hold(Protocol):
    """What keeps a snapshot's files in the store."""

    @property
    def lost(self) -> str | None:
        """Why it no longer does."""

    def close(self) -> None: ...


class Snapshot(Reader):
    """One version of a table, from Client.snapshot. Its files stay in the store until it is closed."""

    def __init__(
        self,
        hold: Hold | None,
        store: Store,
        table: str,
        version: int,
        options: Options,
        files: list[File],
        rows: ds.Expression | None,
        whole_schema: Callable[[], pa.Schema],
    ) -> None:
        self.table = table
        self.version = version
        self.schema = plain_schema(options)
        self._options = options
        self._whole_schema = whole_schema
        self._files = files
        self._store = store
        # A snapshot of a backup has none.
        self._hold = hold
        # The files reach beyond a range of keys.
        self._rows = rows
        self._outside: list[ds.Expression] = []
        # Joined cells reach beyond a range of windows.
        self._times: Times | None = None
        self._closed = False
        # What Client.replace commits against. None if the snapshot is not of whole, live cells.
        self._read: Message | None = None
        self._pruner: Pruner | None = None
        # That of the filter which the files were listed by.
        self._condition: Message | None = None

    @property
    def files(self) -> list[File]:
        """Refuses to hand another engine more windows than were asked for, or paths that name no object."""
        if any(locate(file.path) for file in self._files):
            raise Error(
                "the table has packs, so some of the snapshot's files are ranges of objects, which another engine "
                'would not find. Read its dataset(), or end the packs with "tamp table alter --no-packs"'
            )
        if self._times:
            raise Error(
                "the snapshot has only some windows of a joined cell, and its files have the others too. "
                "Read its dataset(), or ask for whole cells, or choose the times with where= and filter the files' rows"
            )
        return self._files

    @property
    def filesystem(self) -> "pa.fs.FileSystem":
        refuse_a_fork()
        return self._store.filesystem

    def _marked(self) -> dict[str, pa.Field]:
        marks = self._options.marks
        return {field.name: field for field in self._whole_schema() if field.name in marks} if marks else {}

    def _source(self, schema: pa.Schema, *, for_view: bool, only_scanned: bool = False) -> Source:
        refuse_a_fork()
        lost = self._hold and self._hold.lost
        if self._closed or lost:
            cause = "is closed" if self._closed else f"is no longer held ({lost})"
            raise Error(f"the snapshot {cause}, so its files may be gone. Take a new one")
        condition, options = self._condition, self._options
        where = windows = self._times and self._times.filter(self.schema, schema)
        if condition:
            where = filter_of(condition, self.schema, schema) & (True if windows is None else windows)
        outside = self._times.outside(self.schema) if self._times and not for_view else []
        outside += outside_of(condition, self.schema) if condition and not for_view else []
        int96 = (
            [name for name in tested_by(condition) if options.columns[name].startswith("INT96")] if condition else []
        )
        opened: dict[File, ds.ParquetFileFragment] = {}

        @functools.lru_cache(2)
        def dataset(files: tuple[File, ...]) -> ds.Dataset:
            cells = [
                [list(run) for _, run in groupby(cell, lambda file: file.position)]
                for _, cell in groupby(files, lambda file: (file.partition, file.window))
            ]
            arguments = cells, options, schema, self._store.opener, self._rows
            read = functools.partial(files_dataset, *arguments, for_view=for_view, opened=opened, outside=self._outside)
            rows = read(only_scanned=only_scanned and where is None)
            if condition and int96 and any(with_nanos(opened[file], int96) is not None for file in files):
                rows = read(passing=functools.partial(passing, condition, self.schema, int96))
                return rows if windows is None else filtered(rows, windows, self.schema, outside)
            return rows if where is None else filtered(rows, where, self.schema, outside)

        return lambda wanted: dataset(tuple(self._pruner.files_for(wanted) if wanted and self._pruner else self._files))

    def close(self) -> None:
        self._closed = True
        if self._hold:
            self._hold.close()

    def __exit__(self, kind: object, error: BaseException | None, traceback: object) -> None:
        if error and self._hold and self._hold.lost:
            error.add_note(f"The snapshot was no longer held ({self._hold.lost}), so its files may be gone.")
        self.close()
