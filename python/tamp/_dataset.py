"""A pyarrow dataset of a snapshot's files, whose filters lose no rows."""

import itertools
import re
from collections.abc import Iterable, Mapping, Sequence
from typing import Any

import pyarrow as pa
import pyarrow.dataset as ds

from ._columns import holds
from ._newest import without_overwritten
from ._options import Options


def files_dataset(
    cells: Iterable[Sequence[Sequence[tuple[str, int]]]],
    options: Options,
    schema: pa.Schema,
    filesystem: "pa.fs.FileSystem",
) -> ds.Dataset:
    """Takes each cell's runs, oldest first, with each file's path and size."""
    parquet = ds.ParquetFileFormat(
        ds.ParquetReadOptions(coerce_int96_timestamp_unit="us"),
        ds.ParquetFragmentScanOptions(page_checksum_verification=True),
    )
    fragments: list[ds.Fragment] = []
    for cell in cells:
        runs = [[parquet.make_fragment(path, filesystem, file_size=size) for path, size in run] for run in cell]
        fragments += without_overwritten(runs, options) if options.newest_wins else itertools.chain(*runs)
    return _Dataset(fragments, schema, parquet, filesystem)


class _Dataset(ds.FileSystemDataset):  # type: ignore[misc]
    """Applies a filter on floats to the rows themselves.

    pyarrow skips row groups by their minimum and maximum, which most writers compute without the NaNs.
    Every method of a dataset that takes a filter comes through these two.
    """

    def scanner(
        self,
        columns: Sequence[str] | Mapping[str, ds.Expression] | None = None,
        filter: ds.Expression | None = None,
        **options: Any,
    ) -> ds.Scanner:
        if not self._names_floats(filter):
            return super().scanner(columns=columns, filter=filter, **options)
        if columns is None:
            needed = self.schema.names
        else:
            outputs = columns.values() if isinstance(columns, Mapping) else columns
            needed = [field.name for field in self._fields_in(filter, *outputs)]
        rows = super().scanner(columns=needed, **options).to_reader()
        return ds.Scanner.from_batches(rows, columns=columns, filter=filter)

    def filter(self, expression: ds.Expression) -> ds.Dataset:
        if self._names_floats(expression):
            return ds.InMemoryDataset(self.to_table(filter=expression))
        return super().filter(expression)

    def _names_floats(self, expression: ds.Expression | None) -> bool:
        fields = [] if expression is None else self._fields_in(expression)
        return any(holds(field.type, pa.types.is_floating) for field in fields)

    def _fields_in(self, *expressions: ds.Expression | str) -> list[pa.Field]:
        """pyarrow shows an expression only as text, so this may find more fields than are used, but never fewer."""
        text = " ".join(map(str, expressions))
        by_position = "FieldPath(" in text
        return [f for f in self.schema if by_position or re.search(rf"(?<!\w){re.escape(f.name)}(?!\w)", text)]
