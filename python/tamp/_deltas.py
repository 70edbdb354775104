"""Reads the 32-bit integers that DuckDB stores as deltas of 33 bits, which pyarrow takes only for 64-bit ones."""

from collections.abc import Iterator

import pyarrow as pa
import pyarrow.dataset as ds
import pyarrow.parquet as pq

from . import _thrift
from ._mending import local_file, mended_footer

# The numbers of fields in parquet.thrift, and of two physical types.
_FILE_SCHEMA, _FILE_GROUPS, _GROUP_CHUNKS, _CHUNK_METADATA, _STATISTICS = 2, 4, 1, 3, 12
_TYPE, _CHILDREN, _CONVERTED_TYPE, _LOGICAL_TYPE = 1, 5, 6, 10
_INT32, _INT64 = 1, 2
# Values within this of 0 have deltas that fit.
_NEAR = 1 << 30


def _leaves_in_deltas(footer: pq.FileMetaData, group: int) -> Iterator[int]:
    """Narrower integers and decimals cannot be that far apart."""
    for leaf in range(footer.num_columns):
        column = footer.schema.column(leaf)
        if column.physical_type != "INT32" or column.converted_type.endswith(("_8", "_16", "DECIMAL")):
            continue
        if set(footer.row_group(group).column(leaf).encodings) - {"RLE", "BIT_PACKED"} == {"DELTA_BINARY_PACKED"}:
            yield leaf


def has_wide_deltas(footer: pq.FileMetaData, source: pa.NativeFile) -> bool:
    # Tamp's merges wrap their deltas round.
    for group in range(0 if footer.created_by.startswith("tamp ") else footer.num_row_groups):
        for leaf in _leaves_in_deltas(footer, group):
            bounds = footer.row_group(group).column(leaf).statistics
            least = 0 if footer.schema.column(leaf).converted_type == "UINT_32" else -_NEAR
            if bounds and bounds.has_min_max and least <= bounds.min_raw <= bounds.max_raw < _NEAR:
                continue
            try:
                pq.ParquetFile(source, metadata=footer).reader.read_row_group(group, [leaf])
            except OSError:
                # A fault of another kind stops the copy too.
                return True
    return False


def plain_copy(footer: pq.FileMetaData, source: pa.NativeFile, parquet: ds.ParquetFileFormat) -> ds.ParquetFileFragment:
    """Returns the same rows from a local file, which has no bounds."""
    untyped = mended_footer(footer, types=True)

    def opened(group: int, leaves: list[int], kind: int) -> pq.ParquetFile:
        metadata = _thrift.Reader(untyped).struct()
        columns = [element for element in metadata[_FILE_SCHEMA][1][1][1:] if not element.get(_CHILDREN, (0, 0))[1]]
        for leaf in leaves:
            chunk = metadata[_FILE_GROUPS][1][1][group][_GROUP_CHUNKS][1][1][leaf][_CHUNK_METADATA][1]
            chunk[_TYPE] = columns[leaf][_TYPE] = _thrift.I32, kind
            chunk.pop(_STATISTICS, None)
            columns[leaf].pop(_CONVERTED_TYPE, None)
            columns[leaf].pop(_LOGICAL_TYPE, None)
        changed = pq.read_metadata(pa.BufferReader(_thrift.as_footer(metadata)))
        return pq.ParquetFile(
            source, metadata=changed, coerce_int96_timestamp_unit="us", page_checksum_verification=True
        )

    def write(path: str) -> None:
        schema = opened(0, [], _INT32).schema_arrow
        with pq.ParquetWriter(path, schema, write_statistics=False) as writer:
            for group in range(footer.num_row_groups):
                leaves = list(_leaves_in_deltas(footer, group))
                narrow = opened(group, leaves, _INT32).schema_arrow
                for batch in opened(group, leaves, _INT64).iter_batches(row_groups=[group]):
                    columns = zip(batch.cast(narrow, safe=False).columns, schema.types, strict=True)
                    writer.write_batch(pa.record_batch([c if c.type == t else c.view(t) for c, t in columns], schema))

    return parquet.make_fragment(local_file(write))
