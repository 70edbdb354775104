from dataclasses import dataclass
from typing import TYPE_CHECKING, Self

import pyarrow as pa
import pyarrow.dataset as ds

from ._errors import Error
from ._lease import Lease
from ._store import Store

if TYPE_CHECKING:
    import duckdb


@dataclass(frozen=True)
class File:
    """path is BUCKET/KEY, as the snapshot's filesystem takes it."""

    path: str
    bytes: int
    rows: int
    partition: str
    window: int


class Snapshot:
    """One version of a table, from Client.snapshot. Its files stay in the store until it is closed."""

    def __init__(
        self, pin: Lease, store: Store, table: str, version: int, schema: pa.Schema, files: list[File]
    ) -> None:
        self.table = table
        self.version = version
        self.schema = schema
        self.files = files
        self.filesystem = store.filesystem
        self._pin = pin

    def dataset(self) -> ds.Dataset:
        """Returns the files as a pyarrow dataset. A column that a file lacks is null in its rows."""
        if self._pin.closed or self._pin.lost:
            cause = "is closed" if self._pin.closed else f"lost its pin ({self._pin.lost})"
            raise Error(f"the snapshot {cause}, so its files may be gone. Take a new one")
        parquet = ds.ParquetFileFormat(page_checksum_verification=True)
        fragments = [parquet.make_fragment(file.path, self.filesystem, file_size=file.bytes) for file in self.files]
        return ds.FileSystemDataset(fragments, self.schema, parquet, self.filesystem)

    def duckdb(self, connection: "duckdb.DuckDBPyConnection | None" = None) -> "duckdb.DuckDBPyConnection":
        """Makes the table a view in the connection, by default a new one that downloads no extension."""
        import duckdb

        dataset = self.dataset()
        if connection is None:
            connection = duckdb.connect(config={"autoinstall_known_extensions": False})
        columns = []
        for field in self.schema:
            name = '"' + field.name.replace('"', '""') + '"'
            # DuckDB hands filters on bare columns to pyarrow, and keeps those on expressions.
            columns.append(
                name if _filters_alike(field.type) else f"CASE WHEN {name} NOTNULL THEN {name} END AS {name}"
            )
        return connection.register(self.table, connection.from_arrow(dataset).project(", ".join(columns)))

    def close(self) -> None:
        self._pin.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, kind: object, error: BaseException | None, traceback: object) -> None:
        if error and self._pin.lost:
            error.add_note(f"The snapshot had lost its pin ({self._pin.lost}), so its files may be gone.")
        self.close()


def _filters_alike(kind: pa.DataType) -> bool:
    """NaN is above every number in DuckDB but not in pyarrow, which also cannot compare extension types."""
    if pa.types.is_floating(kind) or isinstance(kind, pa.BaseExtensionType):
        return False
    return all(_filters_alike(kind.field(i).type) for i in range(kind.num_fields))
