"""Gives a reader of a newest-wins table one row for each key. Only cells that have several runs cost anything."""

import itertools
from collections.abc import Iterator, Sequence

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.dataset as ds

from ._columns import schema_of
from ._copies import in_memory
from ._kernels import chosen
from ._opening import some_groups
from ._options import Options
from ._run import sort_keys, winners


def without_overwritten(
    runs: Sequence[Sequence[ds.ParquetFileFragment]], options: Options
) -> Iterator[ds.ParquetFileFragment]:
    """Takes a cell's runs, oldest first. A row group that has an overwritten row is replaced by a copy in memory."""
    files = list(itertools.chain(*runs))
    if sum(map(bool, runs)) <= 1:
        yield from files
        return
    names = [*options.sort_by, *filter(None, [options.version])]
    deciding = schema_of({name: options.columns[name] for name in names})
    rows = pa.concat_tables(file.to_table(schema=deciding) for file in files)
    keys = sort_keys(rows, options.columns, options.sort_by)
    winning = winners(keys, rows[options.version] if options.version else None).cast(pa.int64())
    # A position that no winner has is null in the inverse.
    kept = pc.inverse_permutation(winning, max_index=rows.num_rows - 1).is_valid()
    for file in files:
        whole = []
        for group in file.row_groups:
            mask, kept = kept[: group.num_rows], kept[group.num_rows :]
            if mask.false_count == 0:
                whole.append(group.id)
            elif mask.true_count:
                yield in_memory(chosen(file.subset(row_group_ids=[group.id]).to_table(), mask), file.format)
        if whole:
            yield file if len(whole) == file.num_row_groups else some_groups(file, whole)
