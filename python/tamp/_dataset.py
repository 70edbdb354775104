"""A pyarrow dataset of a snapshot's files, whose filters lose no rows."""

import itertools
import re
from collections.abc import Iterable, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import pyarrow as pa
import pyarrow.dataset as ds

from ._columns import holds
from ._newest import without_overwritten
from ._options import Options
from ._seek import LEAST_BYTES, narrowed

_FILES_AT_ONCE = 8


def files_dataset(
    cells: Iterable[Sequence[Sequence[tuple[str, int]]]],
    options: Options,
    schema: pa.Schema,
    filesystem: "pa.fs.FileSystem",
    keys: ds.Expression | None,
) -> ds.Dataset:
    """Takes each cell's runs, oldest first, with each file's path and size. keys chooses a range of the sort order."""
    parquet = ds.ParquetFileFormat(
        ds.ParquetReadOptions(coerce_int96_timestamp_unit="us"),
        ds.ParquetFragmentScanOptions(page_checksum_verification=True),
    )
    # Bounds that leave NaNs out cannot say where a range of floats ends.
    seeks = keys is not None and not any(pa.types.is_floating(schema.field(name).type) for name in options.sort_by)

    def parts_of(path: str, size: int) -> list[ds.ParquetFileFragment]:
        file = parquet.make_fragment(path, filesystem, file_size=size)
        return narrowed(file, options.sort_by[0], keys, schema) if seeks and size >= LEAST_BYTES else [file]

    cells = list(cells)
    files = [file for cell in cells for run in cell for file in run]
    with ThreadPoolExecutor(_FILES_AT_ONCE) as pool:
        parts = iter(list((pool.map if seeks else map)(lambda file: parts_of(*file), files)))
    fragments: list[ds.Fragment] = []
    for cell in cells:
        runs = [[part for _ in run for part in next(parts)] for run in cell]
        fragments += without_overwritten(runs, options) if options.newest_wins else itertools.chain(*runs)
    dataset = _Dataset(fragments, schema, parquet, filesystem)
    return dataset if keys is None else dataset.filter(keys)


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
