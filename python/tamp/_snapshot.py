from collections.abc import Callable
from itertools import groupby
from typing import Protocol

import pyarrow as pa
import pyarrow.dataset as ds

from ._columns import schema_of
from ._dataset import files_dataset
from ._errors import Error
from ._forks import refuse_a_fork
from ._joining import Times
from ._nodes import Message
from ._opening import File
from ._options import Options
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
        self.schema = schema_of(options.columns)
        self._options = options
        self._whole_schema = whole_schema
        self.files = files
        self._store = store
        # A snapshot of a backup has none.
        self._hold = hold
        # The files reach beyond a range of keys.
        self._rows = rows
        # Joined cells reach beyond a range of windows.
        self._times: Times | None = None
        self._closed = False
        # What Client.replace commits against. None if the snapshot is not of whole, live cells.
        self._read: Message | None = None

    @property
    def filesystem(self) -> "pa.fs.FileSystem":
        refuse_a_fork()
        return self._store.filesystem

    def _marked(self) -> dict[str, pa.Field]:
        marks = self._options.marks
        return {field.name: field for field in self._whole_schema() if field.name in marks} if marks else {}

    def _dataset(self, schema: pa.Schema, *, for_view: bool) -> ds.Dataset:
        refuse_a_fork()
        lost = self._hold and self._hold.lost
        if self._closed or lost:
            cause = "is closed" if self._closed else f"is no longer held ({lost})"
            raise Error(f"the snapshot {cause}, so its files may be gone. Take a new one")
        cells = (
            [list(run) for _, run in groupby(cell, lambda file: file.position)]
            for _, cell in groupby(self.files, lambda file: (file.partition, file.window))
        )
        dataset = files_dataset(cells, self._options, schema, self._store.opener, self._rows, for_view=for_view)
        return dataset.filter(self._times.filter(self.schema, schema)) if self._times else dataset

    def close(self) -> None:
        self._closed = True
        if self._hold:
            self._hold.close()

    def __exit__(self, kind: object, error: BaseException | None, traceback: object) -> None:
        if error and self._hold and self._hold.lost:
            error.add_note(f"The snapshot was no longer held ({self._hold.lost}), so its files may be gone.")
        self.close()
