"""Several snapshots as one table."""

import contextlib
from collections.abc import Iterable, Iterator, Sequence

import pyarrow as pa
import pyarrow.dataset as ds

from ._arguments import instance, name
from ._dataset import joined
from ._errors import BadDataError
from ._nodes import Message
from ._pruning import Source
from ._reader import Reader
from ._snapshot import Snapshot


class Union(Reader):
    """From tamp.union. Closing it closes its snapshots."""

    def __init__(self, snapshots: Sequence[Snapshot], table: str) -> None:
        self.snapshots, self.table, self.schema = list(snapshots), table, _schema_of(snapshots)

    def _source(self, schema: pa.Schema, *, for_view: bool, only_scanned: bool = False) -> Source:
        sources = [(snapshot._source(snapshot.schema, for_view=True), snapshot._options) for snapshot in self.snapshots]

        def dataset(wanted: Message | None) -> ds.Dataset:
            # A snapshot's files may still have a column that it has dropped, and another has not.
            parts = [
                ds.dataset(source(wanted).to_table()) if options.dropped & set(schema.names) else source(wanted)
                for source, options in sources
            ]
            return joined(parts, schema, for_view=for_view)

        return dataset

    def _marked(self) -> dict[str, pa.Field]:
        return {name: field for snapshot in self.snapshots for name, field in snapshot._marked().items()}

    def close(self) -> None:
        for snapshot in self.snapshots:
            snapshot.close()

    def __exit__(self, kind: object, error: BaseException | None, traceback: object) -> None:
        for snapshot in self.snapshots:
            snapshot.__exit__(kind, error, traceback)


def union(snapshots: Iterable[Snapshot], *, table: str | None = None) -> Union:
    """Returns all the rows of each snapshot, with columns matched by name. They need not be of one table or moment.

    table names DuckDB's view, and is by default the first snapshot's.
    """
    with contextlib.ExitStack() as taken:
        given = []
        for snapshot in instance("snapshots", snapshots, Iterable, "a list of snapshots"):
            given.append(instance("one of snapshots", snapshot, Snapshot, "a Snapshot"))
            # Nobody else could close what a generator has made.
            if isinstance(snapshots, Iterator):
                taken.callback(snapshot.close)
        if not given:
            raise ValueError("snapshots is empty, and a union needs at least one")
        both = Union(given, given[0].table if table is None else name("table", table))
        taken.pop_all()
        return both


def _schema_of(snapshots: Sequence[Snapshot]) -> pa.Schema:
    fields: dict[str, pa.Field] = {}
    marks: dict[str, str | None] = {}
    spellings: dict[bytes, str] = {}
    for snapshot in snapshots:
        for field in snapshot.schema:
            mark = snapshot._options.marks.get(field.name)
            if not pa.types.is_null(field.type) and marks.setdefault(field.name, mark) != mark:
                raise BadDataError(
                    f"column {field.name!r} has the mark {mark!r} in a snapshot of {snapshot.table!r}, and "
                    f"{marks[field.name]!r} in an earlier one, so their stored values do not mean the same"
                )
            other = spellings.setdefault(field.name.encode().lower(), field.name)
            if other != field.name and other not in snapshot.schema.names:
                raise BadDataError(
                    f"column {field.name!r} in a snapshot of {snapshot.table!r} differs only in case from {other!r} in an "
                    "earlier one, which SQL cannot tell apart"
                )
            earlier = fields.setdefault(field.name, field)
            if (wider := _wider(earlier, field)) is None:
                raise BadDataError(
                    f"column {field.name!r} is {field.type} in a snapshot of {snapshot.table!r}, and {earlier.type} in an "
                    "earlier one, so they cannot be read as one"
                )
            fields[field.name] = wider
    shared = set(fields).intersection(*(snapshot.schema.names for snapshot in snapshots))
    return pa.schema(field if field.name in shared else field.with_nullable(True) for field in fields.values())


def _wider(a: pa.Field, b: pa.Field) -> pa.Field | None:
    try:
        [both] = pa.unify_schemas([pa.schema([a]), pa.schema([b])], promote_options="permissive")
    except pa.ArrowException:
        return None
    return _loosened(_loosened(both, a), b) if _holds(both.type, a.type) and _holds(both.type, b.type) else None


def _loosened(wide: pa.Field, narrow: pa.Field) -> pa.Field:
    """Arrow leaves a struct's member required though one side lacks it."""
    kind = wide.type
    if kind == narrow.type or not narrow.type.num_fields:
        return wide
    if pa.types.is_struct(kind):
        own = {member.name: member for member in narrow.type}
        members = [_loosened(m, own[m.name]) if m.name in own else m.with_nullable(True) for m in kind]
        return wide.with_type(pa.struct(members))
    item = _loosened(kind.field(0), narrow.type.field(0))
    if pa.types.is_map(kind):
        return wide.with_type(pa.map_(*item.type, keys_sorted=kind.keys_sorted))
    if pa.types.is_fixed_size_list(kind):
        return wide.with_type(pa.list_(item, kind.list_size))
    return wide.with_type(pa.list_(item) if pa.types.is_list(kind) else pa.large_list(item))


def _holds(wide: pa.DataType, narrow: pa.DataType) -> bool:
    """Arrow would also take floats for integers, and a finer unit for times that it cannot reach."""
    if wide == narrow or pa.types.is_null(narrow):
        return True
    if pa.types.is_struct(wide):
        return all(_holds(wide.field(member.name).type, member.type) for member in narrow)
    if wide.num_fields:
        return _holds(wide.field(0).type, narrow.field(0).type)
    if pa.types.is_integer(wide):
        return bool(wide.bit_width > narrow.bit_width)
    return any(test(wide) and test(narrow) for test in (pa.types.is_floating, pa.types.is_decimal))
