"""Opens only the files that a query can need. The cluster says which, since it alone has the rule."""

from collections.abc import Callable, Sequence
from typing import Any

import pyarrow as pa
import pyarrow.dataset as ds

from ._dataset import UNUSED
from ._errors import Error
from ._forks import refuse_a_fork
from ._nodes import Message, Nodes, table_path
from ._opening import File
from ._pushdown import in_zones_of, predicate_of

# Returns a dataset that has at least the rows which meet a predicate, or with None all of them.
Source = Callable[[Message | None], ds.Dataset]

_REQUEST_BYTES = 1 << 20
_PATIENCE = 5


class Pruner:
    """Is for one snapshot, which the table may have left behind. So each question carries the files' records."""

    def __init__(self, nodes: Nodes, spec: Message, files: Sequence[tuple[Message, Message, File]]) -> None:
        """Takes each file's run and record too."""
        self._nodes, self._spec, self._files = nodes, spec, files

    def files_for(self, predicate: Message) -> list[File]:
        """A snapshot can be read without the cluster, so with no answer it returns every file."""
        kept: list[File] = []
        runs: list[Message] = []
        size = 0
        try:
            for count, (run, record, _) in enumerate(self._files, 1):
                facts = {name: record.get(name, "") for name in ("min_key", "max_key", "bounds")}
                cell = {name: run[name] for name in ("partition", "window", "window_seconds") if name in run}
                runs.append(cell | {"files": [facts]})
                size += 150 + len(run["partition"]) + sum(map(len, facts.values()))
                if size > _REQUEST_BYTES or count == len(self._files):
                    kept += (self._files[count - len(runs) + number][2] for number in self._ask(runs, predicate))
                    runs, size = [], 0
        except Error:
            return [file for *_, file in self._files]
        return kept

    def _ask(self, runs: Sequence[Message], predicate: Message) -> list[int]:
        request = {"spec": self._spec, "runs": runs, "filter": predicate}
        path = table_path(self._spec["name"]) + "/prune"
        return list(self._nodes.call("POST", path, request, min(_PATIENCE, self._nodes.timeout))["kept"])


class Deferred(ds.FileSystemDataset):  # type: ignore[misc]
    """Is for DuckDB, which asks a dataset only for its schema and for scanners. Any other way to read it fails."""

    def __init__(self, schema: pa.Schema, source: Source) -> None:
        parquet = ds.ParquetFileFormat()
        super().__init__([parquet.make_fragment(pa.py_buffer(b""))], schema, parquet, UNUSED)
        self._source = source

    def scanner(self, columns: Any = None, filter: ds.Expression | None = None, **options: Any) -> ds.Scanner:
        refuse_a_fork()
        if filter is None:
            return self._source(None).scanner(columns=columns, **options)
        files = self._source(predicate_of(filter))
        return files.scanner(columns=columns, filter=in_zones_of(self.schema, filter), **options)
