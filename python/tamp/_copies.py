"""Fragments that stand for a stored file, or for some of its rows, where pyarrow cannot be left to read that itself."""

from collections.abc import Callable, Iterator
from dataclasses import dataclass

import pyarrow as pa
import pyarrow.dataset as ds
import pyarrow.parquet as pq

from ._columns import holds
from ._converting import cast, is_miscast
from ._kernels import chosen
from ._mending import local_file
from ._opening import some_groups

# Says of each row of a file whether it is wanted.
Test = Callable[[ds.ParquetFileFragment], pa.Array]


def in_memory(rows: pa.Table, parquet: ds.ParquetFileFormat) -> ds.ParquetFileFragment:
    """A dataset of files can hold rows only as another file."""
    sink = pa.BufferOutputStream()
    with _writer(sink, rows.schema) as writer:
        writer.write_table(rows)
    return parquet.make_fragment(sink.getvalue())


@dataclass(frozen=True)
class Masked:
    """A row group that keeps only some of its rows."""

    group: ds.ParquetFileFragment
    kept: pa.Array

    def copy(self) -> ds.ParquetFileFragment:
        return in_memory(chosen(self.group.to_table(), self.kept), self.group.format)


def some_rows(file: ds.ParquetFileFragment, kept: pa.Array) -> Iterator[ds.ParquetFileFragment | Masked]:
    whole = []
    for group in file.row_groups:
        mask, kept = kept[: group.num_rows], kept[group.num_rows :]
        if mask.false_count == 0:
            whole.append(group.id)
        elif mask.true_count:
            yield Masked(file.subset(row_group_ids=[group.id]), mask)
    if whole:
        yield file if len(whole) == file.num_row_groups else some_groups(file, whole)


def readable_as(file: ds.ParquetFileFragment, schema: pa.Schema) -> ds.ParquetFileFragment:
    """Returns the file, or a local copy in which the columns that a scan would miscast have the schema's types."""
    kinds = dict(zip(schema.names, schema.types, strict=True))
    own = [field for field in file.physical_schema if field.name in kinds]
    fields = [f.with_type(kinds[f.name]) if is_miscast(f.type, kinds[f.name]) else f for f in own]
    if fields == own:
        return file

    def write(path: str) -> None:
        with _writer(path, pa.schema(fields)) as writer:
            for batch in file.to_batches(schema=pa.schema(own)):
                writer.write_table(cast(pa.table(batch), writer.schema))

    return file.format.make_fragment(local_file(write))


def _writer(sink: str | pa.NativeFile, schema: pa.Schema) -> pq.ParquetWriter:
    # Dictionaries are most of the cost of writing, and are needed only to keep the order of categories.
    coded = any(holds(field.type, pa.types.is_dictionary) for field in schema)
    return pq.ParquetWriter(sink, schema, compression="lz4", write_statistics=False, use_dictionary=coded)
