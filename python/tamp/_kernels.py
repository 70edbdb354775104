"""Chooses and copies rows of any type. No other module gives nested arrays to pyarrow's take or filter.

Those misplace a slice of a matrix, which is a list of fixed size inside another. They then give other rows' values, or read
beyond the array. Casts of nested arrays have faults too, so _converting.py does them.
"""

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.dataset as ds

from ._columns import plain, stores

# As a scan's batch_size, this keeps it from slicing a row group before it filters it.
WHOLE_BATCHES = 2**31 - 1


def has_matrices(kind: pa.DataType) -> bool:
    return stores(kind, lambda part: _is_vector(part) and _is_vector(plain(part.value_type)))


def _is_vector(kind: pa.DataType) -> bool:
    return bool(pa.types.is_fixed_size_list(kind))


def unsliced(rows: pa.Table) -> pa.Table:
    """Copies matrices to the start of buffers of their own, at every depth."""
    for i, field in enumerate(rows.schema):
        if has_matrices(field.type):
            chunks = [pa.concat_arrays([chunk]) for chunk in rows[i].chunks]
            rows = rows.set_column(i, field, pa.chunked_array(chunks, field.type))
    return rows


def taken(rows: pa.Table, positions: pa.Array) -> pa.Table:
    return unsliced(rows).take(positions)


def chosen(rows: pa.Table, where: pa.Array | pc.Expression) -> pa.Table:
    """Table.filter would make slices of its own for an expression."""
    if isinstance(where, pc.Expression):
        where = ds.InMemoryDataset(rows).to_table({"passes": where})[0]
    return unsliced(rows).filter(where)


def without_nulls(values: pa.Array) -> pa.Array:
    return (pa.concat_arrays([values]) if has_matrices(values.type) else values).filter(values.is_valid())


def without_unused_categories(column: pa.ChunkedArray) -> pa.ChunkedArray:
    """Some rows of a column still have the categories of all. Only ordered ones are a part of its type."""
    if not pa.types.is_dictionary(column.type) or column.type.ordered:
        return column

    def trimmed(chunk: pa.DictionaryArray) -> pa.DictionaryArray:
        used = chunk.indices.unique().drop_null().sort()
        if len(used) == len(chunk.dictionary):
            return chunk
        codes = pc.index_in(chunk.indices, used).cast(used.type)
        return pa.DictionaryArray.from_arrays(codes, chunk.dictionary.take(used))

    return pa.chunked_array(map(trimmed, column.chunks), column.type)


def copied(column: pa.ChunkedArray) -> pa.ChunkedArray:
    """Shares no memory with the column. Joining leaves out what is beyond a slice, but may share buffers."""
    memory = pa.default_cpu_memory_manager()
    return pa.chunked_array((pa.concat_arrays([chunk]).copy_to(memory) for chunk in column.chunks), column.type)
