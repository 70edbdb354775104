"""A pyarrow dataset of a snapshot's files, whose filters lose no rows."""

import copy
import functools
import itertools
import re
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass
from typing import Any, Self

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.dataset as ds
import pyarrow.fs

from ._checked import Checked
from ._columns import RESERVED_NAMES, holds, plain
from ._converting import cast, has_nested_nulls
from ._copies import Masked, Test, in_memory, readable_as, some_rows
from ._duckdb import has_far_times
from ._errors import Error
from ._forks import Refusal, is_refused, refuse_a_fork
from ._kernels import WHOLE_BATCHES, chosen, has_matrices, unsliced
from ._masked import MaskedFiles
from ._mending import mended_footer
from ._newest import wanted_rows
from ._opening import File, Opener, fragment_of
from ._options import Options
from ._pool import REQUESTS_AT_ONCE, Pool
from ._relay import renew_keys, source_of
from ._run import sort_types
from ._seek import LEAST_BYTES, narrowed
from ._serving import Origin

# A dataset keeps its smallest files in memory, up to this much.
_KEPT_BYTES = 64 << 20
# Each fragment has its own filesystem or none, but pyarrow crashes when asked for a dataset's that has none.
UNUSED = pa.fs.LocalFileSystem()
# The path of a missing file, which is all that an error will say of it.
_FENCE = "/pyarrow's UnionDataset would forget a snapshot's range or filter. Use tamp.union"

_Plain = ds.FileSystemDataset
_Columns = Sequence[str] | Mapping[str, ds.Expression] | None


def files_dataset(
    cells: Iterable[Sequence[Sequence[File]]],
    options: Options,
    schema: pa.Schema,
    opener: Opener,
    keys: ds.Expression | None,
    *,
    for_view: bool,
    opened: dict[File, ds.ParquetFileFragment] | None = None,
    passing: Test | None = None,
    outside: Sequence[ds.Expression] = (),
    only_scanned: bool = False,
) -> ds.Dataset:
    """Takes each cell's runs, oldest first. keys chooses a range of the sort order. opened keeps files for later calls.

    passing tests the stored files' rows, where no filter can. outside describes the rows that are not in the range.
    With only_scanned, the result may have no other method than scanner.
    """
    if reserved := set(RESERVED_NAMES) & set(schema.names):
        raise Error(
            f"pyarrow cannot query a table that has a column named {min(reserved)!r}. Read each of the snapshot's files "
            "with pyarrow.parquet.ParquetFile, and append its rows to a new table, with another name for that column"
        )
    parquet = parquet_format()
    key_types = (
        {} if keys is None else dict(zip(options.sort_by, sort_types(options.columns, options.sort_by), strict=True))
    )
    stored = pa.schema(f.with_type(key_types[f.name]) if f.name in key_types else f for f in schema)
    # pyarrow cannot compare the values of an extension, or their bounds.
    compared = pa.schema(f.with_type(plain(f.type)) if f.name in key_types else f for f in stored)
    # Bounds that leave NaNs out cannot say where a range of floats ends.
    seeks = keys is not None and not passing and not any(map(pa.types.is_floating, key_types.values()))

    fragments_of = {} if opened is None else opened
    known = options.dropped | set(schema.names)

    def parts_of(file: File) -> list[ds.ParquetFileFragment]:
        if (whole := fragments_of.get(file)) is None:
            whole = fragments_of[file] = opener.open(file, parquet, keep=file.path in kept)
        if undeclared := set(whole.physical_schema.names) - known:
            raise Error(
                f"{file.path} has a column {min(undeclared)!r} that the table does not declare, and a reader would miss. "
                "Declare it, by repeating create_table with a schema that has it"
            )
        if not seeks or file.bytes < LEAST_BYTES:
            return [whole]
        if compared == stored:
            return narrowed(whole, options.sort_by[0], keys, stored)
        bounds = parquet.make_fragment(pa.py_buffer(mended_footer(whole.metadata, types=True)))
        return [whole.subset(row_group_ids=[group.id]) for group in bounds.subset(keys, compared).row_groups]

    cells = list(cells)
    files = [file for cell in cells for run in cell for file in run]
    kept = _smallest(files, fragments_of)
    with Pool(REQUESTS_AT_ONCE) as pool:
        parts = iter(list(pool.map(parts_of, files)))
    fragments: list[ds.Fragment] = []
    masked: list[Masked] = []
    for cell in cells:
        runs = [[part for _ in run for part in next(parts)] for run in cell]
        for file, mask in wanted_rows(runs, options, passing):
            for part in [file] if mask is None else some_rows(file, mask):
                if not isinstance(part, Masked):
                    fragments.append(part)
                elif only_scanned and keys is None:
                    masked.append(part)
                else:
                    fragments.append(part.copy())

    def dataset_of(some: Sequence[ds.Fragment]) -> _Files:
        return (_Files if for_view else _GuardedFiles)(some, stored, parquet, opener.filesystem)

    dataset = dataset_of(fragments)
    if masked:
        return MaskedFiles(dataset_of, dataset, masked, dataset.may_pass)
    if keys is None:
        return dataset
    if compared == stored == schema:
        return dataset.fenced(keys, outside)
    rows = dataset.to_table(filter=keys) if compared == stored else chosen(cast(dataset.to_table(), compared), keys)
    return dataset.in_memory(cast(rows, schema))


def _smallest(files: Sequence[File], opened: Mapping[File, ds.ParquetFileFragment]) -> set[str]:
    room = _KEPT_BYTES - sum(file.bytes for file, fragment in list(opened.items()) if fragment.buffer is not None)
    by_size = sorted((file for file in files if file not in opened), key=lambda file: file.bytes)
    totals = itertools.accumulate(file.bytes for file in by_size)
    return {file.path for file, total in zip(by_size, totals, strict=True) if total <= room}


def filtered(
    dataset: ds.Dataset, where: ds.Expression, stored: pa.Schema, outside: Sequence[ds.Expression]
) -> ds.Dataset:
    """Takes what files_dataset returned. pyarrow cannot compare the bounds of an extension."""
    if isinstance(dataset, _Files) and any(f.type != plain(f.type) for f in _fields_in(stored, where)):
        return dataset.in_memory(chosen(dataset.to_table(), where))
    return dataset.fenced(where, outside)


def joined(parts: Sequence[ds.Dataset], schema: pa.Schema, *, for_view: bool) -> ds.Dataset:
    """Takes what files_dataset returned. pyarrow's own union would call nothing of ours, and forget each range of keys."""
    parquet = parquet_format()
    fragments: list[ds.Fragment] = []
    for part in parts:
        if isinstance(part, _Files) and not part._origin:
            fragments += part.get_fragments()
        else:
            fragments.append(in_memory(part.to_table(), parquet))
    return (_Files if for_view else _GuardedFiles)(fragments, schema, parquet, UNUSED)


def parquet_format() -> ds.ParquetFileFormat:
    return ds.ParquetFileFormat(
        ds.ParquetReadOptions(coerce_int96_timestamp_unit="us"),
        ds.ParquetFragmentScanOptions(page_checksum_verification=True),
    )


class _Unsliced:
    """Gives no slice of a matrix to a filter, or to the caller. See _kernels.py."""

    # Is set if it has a missing file that no filter leaves out. Its scans are then of its origin.
    _is_shut = False

    def scanner(
        self: ds.Dataset, columns: _Columns = None, filter: ds.Expression | None = None, **options: Any
    ) -> ds.Scanner:
        if _reads_matrices(self):
            options["batch_size"] = WHOLE_BATCHES
        return ds.Dataset.scanner(self, columns=columns, filter=filter, **options)

    def to_batches(self: ds.Dataset, *arguments: Any, **options: Any) -> Iterator[pa.RecordBatch]:
        batches: Iterator[pa.RecordBatch] = self.scanner(*arguments, **options).to_batches()
        if not (size := options.get("batch_size")) or not _reads_matrices(self):
            return batches
        return (pa.concat_batches([b[at : at + size]]) for b in batches for at in range(0, len(b), size))

    def sort_by(self: ds.Dataset, *arguments: Any, **options: Any) -> ds.Dataset:
        """pyarrow's own would apply the dataset's filter, with no call of scanner."""
        source = ds.InMemoryDataset(self.to_table()) if _reads_matrices(self) or self._is_shut else self
        return ds.Dataset.sort_by(source, *arguments, **options)


def _reads_matrices(dataset: ds.Dataset) -> bool:
    return any(map(has_matrices, dataset.schema.types))


class _Rows(_Unsliced, ds.InMemoryDataset):  # type: ignore[misc]
    def __init__(self, rows: pa.Table) -> None:
        super().__init__(unsliced(rows))

    def fenced(self, expression: ds.Expression, outside: Sequence[ds.Expression]) -> ds.Dataset:
        return type(self)(self.to_table(filter=expression))

    def replace_schema(self, schema: pa.Schema) -> ds.Dataset:
        return _Rows(_Unsliced.scanner(super().replace_schema(schema)).to_table())


class _Files(_Unsliced, ds.FileSystemDataset):  # type: ignore[misc]
    """Applies a filter on floats to the rows themselves.

    pyarrow skips row groups by their minimum and maximum, which most writers compute without the NaNs.
    Every method of a dataset that takes a filter comes through these two.
    """

    in_memory: type[ds.InMemoryDataset] = _Rows
    # The dataset and the filter that this one was made from, if any.
    _origin: tuple[ds.Dataset, ds.Expression] | None = None
    _outside: Sequence[ds.Expression] = ()

    def __init__(self, fragments: Sequence[ds.Fragment], schema: pa.Schema, *others: Any) -> None:
        if any(map(has_nested_nulls, schema.types)):
            with Pool(REQUESTS_AT_ONCE) as pool:
                fragments = list(pool.map(lambda fragment: readable_as(fragment, schema), fragments))
        super().__init__(fragments, schema, *others)

    def scanner(
        self,
        columns: _Columns = None,
        filter: ds.Expression | None = None,
        **options: Any,
    ) -> ds.Scanner:
        if self._is_shut:
            return _Files.scanner(self._unfenced(), columns, filter, **options)
        refuse_a_fork()
        renew_keys()
        if isinstance(given := options.get("fragment_scan_options"), ds.ParquetFragmentScanOptions):
            options["fragment_scan_options"] = checking = copy.copy(given)
            checking.page_checksum_verification = True
        if self._names_floats(filter):
            # No bounds can settle these two tests, of which the first never holds and the second always does.
            chance = pc.Expression._call("random", [], pc.RandomOptions(initializer=0))
            filter = (filter | (chance < 0)) & (chance >= 0)
        return super().scanner(columns=columns, filter=filter, **options)

    def filter(self, expression: ds.Expression) -> ds.Dataset:
        if self._names_floats(expression):
            return self.in_memory(self.to_table(filter=expression))
        filtered = super().filter(expression)
        filtered._origin, filtered._is_shut = (self, expression), self._is_shut
        return filtered

    def _unfenced(self) -> ds.Dataset:
        return self._origin[0]._unfenced().filter(self._origin[1]) if self._origin else self

    def _scanner_options(self, options: dict[str, Any]) -> Any:
        """pyarrow calls this before it scans with no call of scanner, as for a join. A shut dataset then takes its rows into memory."""
        if self._is_shut:
            _Plain.__init__(self, [in_memory(self.to_table(), self.format)], self.schema, self.format, UNUSED)
            self._is_shut = False
        return super()._scanner_options(options)

    def fenced(self, expression: ds.Expression, outside: Sequence[ds.Expression]) -> ds.Dataset:
        """Is filter, for a dataset that fails if it is scanned without that, as pyarrow's UnionDataset would scan it.

        It has a missing file for each kind of row that is left out, which the filter keeps a scan from opening.
        If the filter cannot do that for every kind, the dataset is shut.
        """
        if self._origin:
            return self._origin[0].fenced(self._origin[1] & expression, [*self._outside, *outside])
        fences = [self.format.make_fragment(_FENCE, UNUSED, partition_expression=rows) for rows in outside]
        if not fences or self._names_floats(expression):
            return self.filter(expression)
        whole = type(self).__new__(type(self))
        whole._is_shut = bool(list(_Plain(fences, self.schema, self.format).get_fragments(expression)))
        _Plain.__init__(whole, [*fences, *self.get_fragments()], self.schema, self.format, self.filesystem)
        filtered = whole.filter(expression)
        filtered._origin, filtered._outside = (self, expression), outside
        return filtered

    @property
    def files(self) -> list[str]:
        return [path for path in super().files if path != _FENCE]

    def replace_schema(self, schema: pa.Schema) -> ds.Dataset:
        """pyarrow's own checks the schema, but would leave out this class."""
        checked = super().replace_schema(schema)
        if self._origin:
            return self._origin[0].replace_schema(schema).fenced(self._origin[1], self._outside)
        return type(self)(list(checked.get_fragments()), schema, self.format, self.filesystem)

    def __reduce__(self) -> tuple[Any, ...]:
        """pyarrow's own would leave out this class, and may change the order of row groups."""
        # The fragments need no filesystem but their own, and a fork could hang in making one.
        fragments, schema, parquet, _, *others = super().__reduce__()[1]
        parts = [f if f.buffer is not None else _Sent.of(f) for f in fragments]
        return _unpickled, (type(self), parts, schema, parquet, *others)

    def may_pass(self, file: ds.ParquetFileFragment, expression: ds.Expression) -> bool:
        return self._names_floats(expression) or bool(file.subset(expression, self.schema).row_groups)

    def _names_floats(self, expression: ds.Expression | None) -> bool:
        fields = [] if expression is None else _fields_in(self.schema, expression)
        return any(holds(field.type, pa.types.is_floating) for field in fields)


@dataclass(frozen=True)
class _Sent:
    """Some row groups of a stored file."""

    source: tuple[Origin, Checked]
    groups: list[int]

    @classmethod
    def of(cls, fragment: ds.ParquetFileFragment) -> Self:
        source = source_of(fragment.filesystem)
        assert source
        return cls(source, [group.id for group in fragment.row_groups])

    def fetch(self, parquet: ds.ParquetFileFormat) -> ds.ParquetFileFragment:
        return fragment_of(*self.source, parquet).subset(row_group_ids=self.groups)


def _unpickled(
    kind: type[_Files],
    parts: Sequence[ds.ParquetFileFragment | _Sent],
    schema: pa.Schema,
    parquet: ds.ParquetFileFormat,
    *others: Any,
) -> ds.Dataset | Refusal:
    if is_refused():
        return Refusal()
    with Pool(REQUESTS_AT_ONCE) as pool:
        fragments = list(pool.map(lambda part: part.fetch(parquet) if isinstance(part, _Sent) else part, parts))
    return kind(fragments, schema, parquet, UNUSED, *others)


def _fields_in(schema: pa.Schema, *expressions: ds.Expression | str) -> list[pa.Field]:
    """pyarrow shows an expression only as text, so this may find more fields than are used, but never fewer."""
    text = " ".join(map(str, expressions))
    by_position = "FieldPath(" in text
    return [f for f in schema if by_position or re.search(rf"(?<!\w){re.escape(f.name)}(?!\w)", text)]


class _RefusingDuckDB:
    """Stands for a dataset's scanner method, and refuses the filters that DuckDB means otherwise than pyarrow does.

    DuckDB does not apply again a filter that it hands over. It takes the method from the class, and others from the dataset.
    """

    def __init__(self, scanner: Callable[..., ds.Scanner]) -> None:
        self._scanner = scanner

    def __get__(self, dataset: ds.Dataset | None, owner: type) -> Callable[..., ds.Scanner]:
        return self._for_duckdb if dataset is None else functools.partial(self._scanner, dataset)

    def _for_duckdb(self, dataset: ds.Dataset, *arguments: Any, **options: Any) -> ds.Scanner:
        for field in () if options.get("filter") is None else _fields_in(dataset.schema, options["filter"]):
            # Of the filter that it makes for NULLS FIRST and a limit, it hands over only the test for nulls.
            is_partial = "is_null(" in str(options["filter"])
            is_time = pa.types.is_date(field.type) or pa.types.is_timestamp(field.type)
            if is_partial or holds(field.type, _compares_otherwise) or (is_time and has_far_times(dataset, field)):
                raise Error(
                    f"DuckDB would lose rows by having pyarrow filter column {field.name!r}. "
                    "Query the snapshot's duckdb() in place of its dataset()"
                )
        return self._scanner(dataset, *arguments, **options)


def _compares_otherwise(kind: pa.DataType) -> bool:
    return bool(pa.types.is_floating(kind) or getattr(kind, "unit", "us") != "us")


def _guarded(method: Callable[..., ds.Dataset]) -> Callable[..., ds.Dataset]:
    """Is for a method that returns rows in memory, in pyarrow's own class."""

    @functools.wraps(method)
    def guarded(*arguments: Any, **options: Any) -> ds.Dataset:
        return _GuardedRows(method(*arguments, **options).to_table())

    return guarded


class _Guarded:
    sort_by = _guarded(_Unsliced.sort_by)
    join = _guarded(ds.Dataset.join)
    join_asof = _guarded(ds.Dataset.join_asof)

    def to_batches(self: ds.Dataset, *arguments: Any, **options: Any) -> Iterator[pa.RecordBatch]:
        """polars hands its filters to this method, with columns by name too, and does not apply them again.

        Nothing tells its call from a program's own, so a filter that would mean other rows to polars is refused for both.
        """
        filter = options.get("filter") if "columns" in options else None
        for field in () if filter is None else _fields_in(self.schema, filter):
            if _polars_differs(self, field, str(filter)):
                raise Error(
                    f"pyarrow and polars mean different rows by this filter on column {field.name!r}, as with a NaN or "
                    "a null. For polars' meaning query the snapshot's polars(lazy=True), or give scan_pyarrow_dataset "
                    "allow_pyarrow_filter=False. For pyarrow's call scanner(...).to_batches()"
                )
        return _Unsliced.to_batches(self, *arguments, **options)


# Any use of a test's outcome other than "and" and "or".
_TELLS_FALSE_FROM_NULL = re.compile(r"(invert|is_null|is_valid)\(|\) [=!<>]|[=<>] (\(|is_in)")


def _polars_differs(dataset: ds.Dataset, field: pa.Field, filter: str) -> bool:
    """To polars NaN is above every number, -0.0 is in a list that has 0.0, and whether a null is in a list is unknown."""
    column, has_list = ds.field(field.name), "is_in(" in filter
    if pa.types.is_floating(field.type):
        is_nan = column.cast(pa.float64()).is_nan()
        return bool(has_list or re.search(r"\bnan\b", filter) or dataset.count_rows(filter=is_nan))
    return bool(has_list and _TELLS_FALSE_FROM_NULL.search(filter) and dataset.count_rows(filter=column.is_null()))


class _GuardedRows(_Guarded, _Rows):
    scanner = _RefusingDuckDB(_Rows.scanner)
    replace_schema = _guarded(_Rows.replace_schema)


class _GuardedFiles(_Guarded, _Files):
    scanner = _RefusingDuckDB(_Files.scanner)
    in_memory = _GuardedRows
