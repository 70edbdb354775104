"""Leaves out some rows of row groups as DuckDB reads them. A dataset can do that only with copies of the groups, in all columns."""

from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from typing import Any

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.dataset as ds

from ._copies import Masked
from ._kernels import chosen


@dataclass(frozen=True)
class MaskedFiles:
    """Has only what DuckDB asks of a dataset."""

    # Makes a dataset of some fragments.
    dataset_of: Callable[[Sequence[ds.ParquetFileFragment]], ds.Dataset]
    whole: ds.Dataset
    masked: Sequence[Masked]
    # Says whether a row group's bounds let it have a row that passes a filter.
    may_pass: Callable[[ds.ParquetFileFragment, ds.Expression], bool]

    def scanner(
        self, columns: Sequence[str] | None = None, filter: ds.Expression | None = None, **options: Any
    ) -> "_Scan":
        return _Scan(self, self.whole.schema.names if columns is None else columns, filter, options)


@dataclass(frozen=True)
class _Scan:
    files: MaskedFiles
    columns: Sequence[str]
    filter: ds.Expression | None
    options: dict[str, Any]

    def to_reader(self) -> pa.RecordBatchReader:
        schema = pa.schema(map(self.files.whole.schema.field, self.columns))
        return pa.RecordBatchReader.from_batches(schema, self._batches(schema))

    def count_rows(self) -> int:
        return sum(map(len, self._batches(pa.schema([]))))

    def _batches(self, schema: pa.Schema) -> Iterator[pa.RecordBatch]:
        # In a list, pyarrow would take some names for paths.
        wanted = {str(place): ds.field(name) for place, name in enumerate(schema.names)}

        def named(rows: pa.Table) -> list[pa.RecordBatch]:
            batches: list[pa.RecordBatch] = rows.select(list(wanted)).to_batches()
            return [pa.RecordBatch.from_arrays(b.columns, schema=schema) if wanted else b for b in batches]

        for batch in self.files.whole.scanner(wanted, self.filter, **self.options).to_batches():
            yield from named(pa.table(batch))
        masked = [m for m in self.files.masked if self.filter is None or self.files.may_pass(m.group, self.filter)]
        if not masked:
            return
        # The filter becomes a column, so that each row keeps its place in the mask.
        passes = {"passes": pc.scalar(True) if self.filter is None else self.filter}
        groups, kept = self.files.dataset_of([m.group for m in masked]), pa.concat_arrays([m.kept for m in masked])
        for batch in groups.scanner(wanted | passes, **self.options).to_batches():
            mask, kept = pc.and_(kept[: len(batch)], batch["passes"].fill_null(False)), kept[len(batch) :]
            yield from named(chosen(pa.table(batch), mask) if mask.false_count else pa.table(batch))
