"""The ways to read one snapshot, or several as one table."""

from abc import ABC, abstractmethod
from collections.abc import Sequence
from typing import TYPE_CHECKING, Any, Literal, Self, overload

import pyarrow as pa
import pyarrow.dataset as ds

from ._arguments import instance, names
from ._columns import retyped
from ._converting import column_as
from ._describing import categories_of
from ._duckdb import add_view, duckdb_schema
from ._forks import refuse_a_fork
from ._pruning import Deferred, Source

if TYPE_CHECKING:
    import duckdb
    import pandas
    import polars


class Reader(ABC):
    # The name of DuckDB's view.
    table: str
    schema: pa.Schema

    @abstractmethod
    def _source(self, schema: pa.Schema, *, for_view: bool, only_scanned: bool = False) -> Source:
        """With only_scanned, the caller asks each dataset for nothing but scanners."""

    @abstractmethod
    def _marked(self) -> dict[str, pa.Field]:
        """Returns the table's own fields for the columns that mean more than their plain types, by name."""

    @abstractmethod
    def close(self) -> None: ...

    def __enter__(self) -> Self:
        return self

    def _dataset(self, schema: pa.Schema, *, for_view: bool) -> ds.Dataset:
        return self._source(schema, for_view=for_view)(None)

    def dataset(self) -> ds.Dataset:
        """Returns the files as a pyarrow dataset. A column that a file lacks is null in its rows."""
        return self._dataset(self.schema, for_view=False)

    def duckdb(self, connection: "duckdb.DuckDBPyConnection | None" = None) -> "duckdb.DuckDBPyConnection":
        """Makes the table a view in the connection, by default a new one that downloads no extension."""
        refuse_a_fork()
        import duckdb

        if connection is not None:
            instance("connection", connection, duckdb.DuckDBPyConnection, "a connection of DuckDB's")
        schema = duckdb_schema(self.schema)
        dataset = Deferred(schema, self._source(schema, for_view=True, only_scanned=True))
        if connection is None:
            connection = duckdb.connect(config={"autoinstall_known_extensions": False})
        add_view(connection, self.table, self.schema, dataset)
        return connection

    def pandas(self, columns: Sequence[str] | None = None) -> "pandas.DataFrame":
        """Returns the rows in columns of Arrow's types. NumPy's would round an integer that is beside a null."""
        rows, marked = self._table(self.schema, columns), self._marked()
        import pandas

        arrays = {name: _for_pandas(rows[name], marked.get(name)) for name in rows.column_names}
        return pandas.DataFrame(arrays, copy=False)

    @overload
    def polars(self, columns: Sequence[str] | None = None, *, lazy: Literal[False] = False) -> "polars.DataFrame": ...

    @overload
    def polars(self, columns: Sequence[str] | None = None, *, lazy: Literal[True]) -> "polars.LazyFrame": ...

    def polars(
        self, columns: Sequence[str] | None = None, *, lazy: bool = False
    ) -> "polars.DataFrame | polars.LazyFrame":
        """Returns the rows, or with lazy a query that fetches only the columns that it uses."""
        refuse_a_fork()
        import polars

        schema = pa.schema(retyped(field, _for_polars) for field in self.schema)
        instance("lazy", lazy, bool, "True or False")
        chosen = self._chosen(columns)
        marked, enums = self._marked(), []
        # polars takes some names for patterns, so the columns go by their places.
        for place, name in enumerate(chosen):
            categories = categories_of(marked[name]) if name in marked else None
            if categories is not None and schema.field(name).type == pa.string():
                enums.append(polars.nth(place).cast(polars.Enum(categories.to_pylist())))
        if not lazy:
            return polars.DataFrame(self._table(schema, columns)).with_columns(enums)
        # pyarrow would take NaN and null otherwise in a filter.
        query = polars.scan_pyarrow_dataset(self._dataset(schema, for_view=True), allow_pyarrow_filter=False)
        return query.select(polars.nth(list(map(schema.get_field_index, chosen)))).with_columns(enums)

    def _table(self, schema: pa.Schema, columns: Sequence[str] | None) -> pa.Table:
        chosen = self._chosen(columns)
        # In a list, pyarrow would take some names for paths.
        rows = self._dataset(schema, for_view=True).to_table({name: ds.field(name) for name in chosen})
        return pa.Table.from_arrays(rows.columns, schema=pa.schema(map(schema.field, chosen)))

    def _chosen(self, columns: Sequence[str] | None) -> list[str]:
        chosen = list(self.schema.names) if columns is None else names("columns", columns)
        if missing := set(chosen) - set(self.schema.names):
            raise ValueError(f"table {self.table!r} has no column {min(missing)!r}")
        return chosen


def _for_pandas(column: pa.ChunkedArray, marked: pa.Field | None) -> Any:
    import pandas

    if marked is None:
        return pandas.arrays.ArrowExtensionArray(column)
    # pandas registers its extensions as it first makes one, and Arrow looks for them as it reads a schema.
    pa.array(pandas.array([], "period[D]"))
    [marked] = pa.ipc.read_schema(pa.schema([marked]).serialize())
    if pa.types.is_dictionary(marked.type) or getattr(marked.type, "extension_name", "").startswith("pandas."):
        return column_as(column, marked).to_pandas().array
    return pandas.arrays.ArrowExtensionArray(column)


def _for_polars(kind: pa.DataType) -> pa.DataType:
    """polars fails at wide decimals and at most zones that are offsets, and lets seconds overflow as it converts them."""
    if pa.types.is_decimal256(kind) or isinstance(kind, pa.JsonType):
        return pa.string()
    if pa.types.is_timestamp(kind) and (kind.tz or "").startswith(("+", "-")) and not kind.tz.endswith("00"):
        return pa.timestamp(kind.unit, "UTC")
    return pa.duration("ms") if kind == pa.duration("s") else kind
