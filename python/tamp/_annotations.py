"""Gives a file that pyarrow has written the annotations that a table's columns have and Arrow lacks."""

import pyarrow as pa
import pyarrow.parquet as pq

from . import _thrift
from ._columns import Columns, annotations_of
from ._converting import leaves_of
from ._errors import BadDataError
from ._mending import with_footer
from ._thrift import I32, STRUCT, TRUE

# The numbers of fields in parquet.thrift.
_FILE_SCHEMA, _FILE_GROUPS, _GROUP_CHUNKS, _CHUNK_METADATA, _COLUMN_INDEX, _STATISTICS = 2, 4, 1, 3, 6, 12
_CHILDREN, _CONVERTED_TYPE, _LOGICAL_TYPE = 5, 6, 10


def _time_in_utc(unit: int) -> _thrift.Struct:
    return {7: (STRUCT, {1: (TRUE, None), 2: (STRUCT, {unit: (STRUCT, {})})})}


# The converted type and the logical type of each.
_LACKED: dict[str, tuple[int | None, _thrift.Struct | None]] = {
    "ENUM": (4, {4: (STRUCT, {})}),
    "BSON": (20, {13: (STRUCT, {})}),
    "INTERVAL": (21, None),
    "TIME(MILLIS,UTC)": (7, _time_in_utc(1)),
    "TIME(MICROS,UTC)": (8, _time_in_utc(2)),
    "TIME(NANOS,UTC)": (None, _time_in_utc(3)),
}


class Annotations:
    def __init__(self, schema: pa.Schema, columns: Columns) -> None:
        """Takes the columns that are written, and the table's type texts."""
        lacks_any = any(word in columns[name] for name in schema.names for word in _LACKED)
        self._of_columns = {name: annotations_of(columns[name]) for name in schema.names} if lacks_any else {}

    def check(self, name: str, column: pa.ChunkedArray) -> None:
        """An ENUM is bytes to Arrow, and text to DuckDB, which refuses a whole file for one that is not UTF-8."""
        for chunk in column.chunks if "ENUM" in self._of_columns.get(name, ()) else ():
            for annotation, leaf in zip(self._of_columns[name], leaves_of(chunk), strict=True):
                try:
                    if annotation == "ENUM":
                        leaf.cast(pa.large_string())
                except pa.ArrowInvalid as error:
                    raise BadDataError(f'column "{name}" is an ENUM, and has a value that is not UTF-8') from error

    def given(self, file: pa.Buffer) -> pa.Buffer:
        if not self._of_columns:
            return file
        metadata = _thrift.of_footer(pq.read_metadata(pa.BufferReader(file)))
        elements = [element for element in metadata[_FILE_SCHEMA][1][1] if _CHILDREN not in element]
        annotations = [annotation for column in self._of_columns.values() for annotation in column]
        for leaf, (element, annotation) in enumerate(zip(elements, annotations, strict=True)):
            converted, logical = _LACKED.get(annotation, (None, None))
            if converted:
                element[_CONVERTED_TYPE] = I32, converted
            if logical:
                element[_LOGICAL_TYPE] = STRUCT, logical
            # Intervals have no order.
            for group in metadata[_FILE_GROUPS][1][1] if annotation == "INTERVAL" else ():
                chunk = group[_GROUP_CHUNKS][1][1][leaf]
                chunk[_CHUNK_METADATA][1].pop(_STATISTICS, None)
                for field in _COLUMN_INDEX, _COLUMN_INDEX + 1:
                    chunk.pop(field, None)
        return with_footer(file, metadata)
