"""Lets rows that were read in a snapshot's plain types be written back, with what their stored values mean."""

import pyarrow as pa

from ._columns import schema_of
from ._converting import column_as
from ._describing import readers_metadata
from ._options import Options

# In a field's metadata. The cluster passes over it.
_MARK = b"tamp.mark"


def _marks_of(options: Options) -> dict[str, str]:
    """The plain type of INT96 leaves out its zone."""
    return {name: "INT96" for name, text in options.columns.items() if "INT96" in text} | options.marks


def plain_schema(options: Options) -> pa.Schema:
    fields, marks = schema_of(options.columns), _marks_of(options)
    return pa.schema(f.with_metadata({_MARK: marks[f.name]}) if f.name in marks else f for f in fields)


def has_marks(schema: pa.Schema) -> bool:
    return any(_MARK in (field.metadata or ()) for field in schema)


def with_marks(rows: pa.Table, options: Options, table: pa.Schema) -> pa.Table:
    """Gives the table's own field to each column that was read with the table's mark."""
    marks = {field.name: (field.metadata or {}).get(_MARK) for field in rows.schema}
    names = [name for name, mark in _marks_of(options).items() if marks.get(name) == mark.encode()]
    if not names or len(marks) < rows.num_columns:
        return rows
    for field in schema_of({name: options.columns[name] for name in names}):
        if rows[field.name].type == field.type:
            own = table.field(field.name)
            rows = rows.set_column(rows.schema.get_field_index(own.name), own, column_as(rows[own.name], own))
    # Geometries and calendars are marked in the schema's metadata. A calendar would mark new columns too.
    has_new = not set(marks) <= set(options.columns)
    noted = readers_metadata(table).items()
    kept = {key: value for key, value in noted if key == b"geo" or (key != b"pandas" and not has_new)}
    return rows.replace_schema_metadata(kept | (rows.schema.metadata or {}))
