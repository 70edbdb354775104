"""Gives a reader of a newest-wins table one row for each key. Only cells that have several runs cost anything."""

import itertools
from collections.abc import Iterator, Sequence

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.dataset as ds

from ._columns import schema_of
from ._copies import Test
from ._options import Options
from ._run import sort_keys, winners

# A run is probed for the other runs' keys, and not sorted with them, if it has this many times their rows.
_LEAST_RATIO = 8
_PROBED_ROWS = 1 << 20

_Run = Sequence[ds.ParquetFileFragment]


def wanted_rows(
    runs: Sequence[_Run], options: Options, passing: Test | None
) -> Iterator[tuple[ds.ParquetFileFragment, pa.Array | None]]:
    """Takes a cell's runs, oldest first. Gives each file with a mask of its winners that pass the test, or None for all."""
    kept = _winning(runs, options) if options.newest_wins and sum(map(bool, runs)) > 1 else None
    for file in itertools.chain(*runs):
        mask = passing(file) if passing else None
        if kept is not None:
            count = _rows_of([file])
            mask, kept = kept[:count] if mask is None else pc.and_(mask, kept[:count]), kept[count:]
        yield file, mask


def _rows_of(run: _Run) -> int:
    return sum(group.num_rows for file in run for group in file.row_groups)


def _winning(runs: Sequence[_Run], options: Options) -> pa.Array:
    names = [*options.sort_by, *filter(None, [options.version])]
    deciding = schema_of({name: options.columns[name] for name in names})

    def read(some: Sequence[_Run]) -> list[pa.Table]:
        return [file.to_table(schema=deciding) for file in itertools.chain(*some)]

    counts = list(map(_rows_of, runs))
    largest = counts.index(max(counts))
    if counts[largest] <= _LEAST_RATIO * (sum(counts) - counts[largest]):
        return _winning_among(read(runs), options)
    older, newer = read(runs[:largest]), read(runs[largest + 1 :])
    others = sort_keys(pa.concat_tables(older + newer), options.columns, options.sort_by)
    doubts, doubted = [], []
    for file in runs[largest]:
        for batch in file.to_batches(schema=deciding, batch_size=_PROBED_ROWS, batch_readahead=2):
            rows = pa.table(batch)
            doubts.append(_may_be_among(sort_keys(rows, options.columns, options.sort_by), others))
            doubted.append(rows.filter(doubts[-1]))
    kept = _winning_among(older + doubted + newer, options)
    start, end = sum(counts[:largest]), len(kept) - sum(counts[largest + 1 :])
    unopposed = pc.invert(in_doubt := pa.concat_arrays(doubts))
    # pyarrow misplaces replacements that are a slice, so they are copied first.
    own = pc.replace_with_mask(unopposed, in_doubt, pa.concat_arrays([kept[start:end]]))
    return pa.concat_arrays([kept[:start], own, kept[end:]])


def _may_be_among(keys: Sequence[pa.ChunkedArray], others: Sequence[pa.ChunkedArray]) -> pa.Array:
    """Chooses at least the rows whose keys some other row has. It passes over floats, whose equal values differ in bits."""
    chosen, near = pa.repeat(True, len(keys[0])), pa.repeat(True, len(others[0]))
    for key, other in zip(keys, others, strict=True):
        if pa.types.is_floating(key.type):
            continue
        ends = pc.min_max(key)
        is_within = pc.and_(pc.greater_equal(other, ends["min"]), pc.less_equal(other, ends["max"]))
        near = pc.and_(near, is_within.fill_null(True))
        if not len(values := other.filter(near)):
            return pa.repeat(False, len(key))
        chosen = pc.and_(chosen, pc.is_in(key, values.combine_chunks()).combine_chunks())
    return chosen


def _winning_among(tables: Sequence[pa.Table], options: Options) -> pa.Array:
    rows = pa.concat_tables(tables)
    if not rows.num_rows:
        return pa.array([], pa.bool_())
    keys = sort_keys(rows, options.columns, options.sort_by)
    winning = winners(keys, rows[options.version] if options.version else None).cast(pa.int64())
    # A position that no winner has is null in the inverse.
    return pc.inverse_permutation(winning, max_index=rows.num_rows - 1).is_valid()
