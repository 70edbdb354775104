"""Gives a reader of a newest-wins table one row for each key. Only cells that have several runs cost anything."""

import itertools
from collections.abc import Iterator, Sequence

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.dataset as ds

from ._columns import schema_of
from ._copies import Test, some_rows
from ._options import Options
from ._run import sort_keys, winners


def without_overwritten(
    runs: Sequence[Sequence[ds.ParquetFileFragment]], options: Options, passing: Test | None
) -> Iterator[ds.ParquetFileFragment]:
    """Takes a cell's runs, oldest first. With a test, only the winners that pass it are left."""
    files = list(itertools.chain(*runs))
    kept = _winning(files, options) if options.newest_wins and sum(map(bool, runs)) > 1 else None
    for file in files:
        mask = passing(file) if passing else None
        if kept is not None:
            count = sum(group.num_rows for group in file.row_groups)
            mask, kept = kept[:count] if mask is None else pc.and_(mask, kept[:count]), kept[count:]
        yield from [file] if mask is None else some_rows(file, mask)


def _winning(files: Sequence[ds.ParquetFileFragment], options: Options) -> pa.Array:
    names = [*options.sort_by, *filter(None, [options.version])]
    deciding = schema_of({name: options.columns[name] for name in names})
    rows = pa.concat_tables(file.to_table(schema=deciding) for file in files)
    keys = sort_keys(rows, options.columns, options.sort_by)
    winning = winners(keys, rows[options.version] if options.version else None).cast(pa.int64())
    # A position that no winner has is null in the inverse.
    return pc.inverse_permutation(winning, max_index=rows.num_rows - 1).is_valid()
