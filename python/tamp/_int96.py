"""INT96 times, which hold nanoseconds and any year. Arrow has no such type, so they are read in microseconds."""

import base64
import itertools
from collections.abc import Collection, Iterator

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.dataset as ds
import pyarrow.parquet as pq

from . import _thrift
from ._columns import INT96_BYTES, Columns, parts_of, plain, retyped, schema_of
from ._conditions import filter_of
from ._converting import leaves_of
from ._mending import with_footer
from ._nodes import Message

_SECONDS = pa.decimal128(38, 9)
# The numbers of fields in parquet.thrift, and of the physical type.
_FILE_SCHEMA, _FILE_GROUPS, _FILE_ENTRIES, _ENTRY_KEY, _ENTRY_VALUE = 2, 4, 5, 1, 2
_GROUP_CHUNKS, _CHUNK_METADATA, _COLUMN_INDEX, _STATISTICS = 1, 3, 6, 12
_TYPE, _LENGTH, _CHILDREN, _INT96 = 1, 2, 5, 3


def tested_by(condition: Message) -> set[str]:
    parts = condition["all"] or condition["any"]
    return set().union(*map(tested_by, parts)) if parts else {condition["column"]}


def _cut_nanos(file: ds.ParquetFileFragment, names: Collection[str]) -> Iterator[tuple[str, pa.Array]]:
    """Yields what microseconds leave out of some columns' INT96 leaves, in the order of the rows."""
    footer = file.metadata
    stored = [footer.schema.column(leaf) for leaf in range(footer.num_columns)]
    leaves = [i for i, c in enumerate(stored) if c.physical_type == "INT96" and c.path.startswith(tuple(names))]
    for group in file.row_groups if leaves else ():
        with file.open() as source:
            readers = [pq.ParquetFile(source, metadata=footer, coerce_int96_timestamp_unit=u) for u in ("us", "ns")]
            coarse, fine = (reader.reader.read_row_group(group.id, leaves) for reader in readers)
        for name in filter(names.__contains__, coarse.column_names):
            both = (itertools.chain(*map(leaves_of, table[name].chunks)) for table in (coarse, fine))
            for micros, nanos in zip(*both, strict=True):
                # Both terms wrap round alike for a far year.
                yield name, pc.subtract(nanos.cast(pa.int64()), pc.multiply(micros.cast(pa.int64()), 1000))


def with_nanos(file: ds.ParquetFileFragment, names: Collection[str]) -> str | None:
    """Returns one of the columns, if it has a time that is cut as it is read."""
    return next((name for name, nanos in _cut_nanos(file, names) if pc.max(nanos).as_py()), None)


def passing(condition: Message, schema: pa.Schema, times: Collection[str], file: ds.ParquetFileFragment) -> pa.Array:
    """Tests each row of a file, by the whole values of some INT96 columns."""
    rows = file.to_table(schema=pa.schema(map(schema.field, tested_by(condition))))
    cut = list(_cut_nanos(file, times))
    for name in times:
        whole = pc.multiply(rows[name].cast(pa.int64()), pa.scalar(1000, pa.decimal128(4)))
        if nanos := [part for column, part in cut if column == name]:
            whole = pc.add(whole, pa.chunked_array(nanos))
        seconds = whole.combine_chunks().view(_SECONDS)
        rows = rows.set_column(rows.schema.get_field_index(name), name, seconds)
    where = filter_of(condition, rows.schema, rows.schema)
    return ds.InMemoryDataset(rows).to_table({"passes": where})[0].combine_chunks().fill_null(False)


class Mixed:
    """Writes INT96 times beside others, though pyarrow stores all alike: as 12 bytes, which the footer then calls INT96."""

    def __init__(self, schema: pa.Schema, columns: Columns) -> None:
        declared = schema_of({name: columns[name] for name in schema.names}, int96=INT96_BYTES)
        pairs = zip(_leaf_types(schema), _leaf_types(declared), strict=True)
        times = {leaf: kind == INT96_BYTES for leaf, (own, kind) in enumerate(pairs) if pa.types.is_timestamp(own)}
        self._leaves, self._shown, turns = [leaf for leaf in times if times[leaf]], schema, iter(times.values())
        fields = [retyped(f, lambda t: INT96_BYTES if pa.types.is_timestamp(t) and next(turns) else t) for f in schema]
        self.schema = pa.schema(fields, schema.metadata)

    def relabelled(self, file: pa.Buffer) -> pa.Buffer:
        metadata = _thrift.of_footer(pq.read_metadata(pa.BufferReader(file)))
        elements = [element for element in metadata[_FILE_SCHEMA][1][1] if _CHILDREN not in element]
        for leaf, group in itertools.product(self._leaves, metadata[_FILE_GROUPS][1][1]):
            chunk = group[_GROUP_CHUNKS][1][1][leaf]
            elements[leaf][_TYPE] = chunk[_CHUNK_METADATA][1][_TYPE] = _thrift.I32, _INT96
            elements[leaf].pop(_LENGTH, None)
            chunk[_CHUNK_METADATA][1].pop(_STATISTICS, None)
            for field in _COLUMN_INDEX, _COLUMN_INDEX + 1:
                chunk.pop(field, None)
        for entry in metadata[_FILE_ENTRIES][1][1]:
            if entry[_ENTRY_KEY][1] == b"ARROW:schema":
                entry[_ENTRY_VALUE] = _thrift.BINARY, base64.b64encode(self._shown.serialize())
        return with_footer(file, metadata)


def _leaf_types(schema: pa.Schema) -> list[pa.DataType]:
    return [part.type for field in schema for part, _ in parts_of(field, []) if not plain(part.type).num_fields]
