"""A table's format options: its sort order, and all that its files have declared of their columns."""

import json
from dataclasses import asdict, dataclass, field, replace
from typing import Self

import pyarrow as pa

from ._columns import UNTYPED, Columns, admit, columns_of
from ._errors import BadDataError, Error
from ._marks import field_ids_of, marks_of
from ._nodes import Message


def _each_key_once(pairs: list[tuple[str, object]]) -> dict[str, object]:
    """Parsers differ on what a repeated key means."""
    found: dict[str, object] = {}
    for key, value in pairs:
        if key in found:
            raise ValueError(f"{key!r} is given twice; an admin must set the options again, with each key once")
        found[key] = value
    return found


@dataclass(frozen=True)
class Options:
    sort_by: list[str]
    newest_wins: bool = False
    version: str | None = None
    columns: Columns = field(default_factory=dict)
    marks: dict[str, str] = field(default_factory=dict)
    field_ids: dict[str, int] = field(default_factory=dict)

    @classmethod
    def of_table(cls, spec: Message) -> Self:
        if spec["format"] != "parquet":
            raise Error(f"table {spec['name']!r} has the format {spec['format']!r}, and this package is for Parquet")
        try:
            given = json.loads(spec["format_options"], object_pairs_hook=_each_key_once)
            options = cls(**{key: value for key, value in given.items() if value})
        except (ValueError, AttributeError, TypeError) as error:
            message = f"table {spec['name']!r} has unusable format options ({error!r}). See format/parquet/README.md"
            raise Error(message) from error
        if options.newest_wins == (spec["merge_rule"] == "MERGE_RULE_APPEND_ONLY"):
            raise Error(f"the merge rule of table {spec['name']!r} disagrees with newest_wins in its format options")
        return options

    def of_rows(self, rows: pa.Table) -> Self:
        """Returns what these rows declare, for a table that is keyed like this one."""
        if self.version:
            kind = rows.schema.field(self.version).type if self.version in rows.column_names else pa.null()
            if not pa.types.is_integer(kind) and not pa.types.is_temporal(kind):
                raise BadDataError(f"version column {self.version!r} must be there, as integers, dates or times")
        return replace(self, columns=columns_of(rows.schema), marks=marks_of(rows), field_ids=field_ids_of(rows.schema))

    def text(self) -> str:
        given = {key: value for key, value in asdict(self).items() if value}
        return json.dumps(given, ensure_ascii=False, separators=(",", ":"))

    def admit(self, file: Self) -> Self:
        """Returns the options with a file's columns added, unless it could not be merged with the table's others."""
        wider = replace(self, columns=admit(self.columns, file.columns), marks=file.marks | self.marks)
        for name, text in wider.columns.items():
            ours, theirs = self.columns.get(name, UNTYPED), file.columns.get(name, UNTYPED)
            if UNTYPED not in (ours, theirs):
                self._compare_column(file, name)
            elif self.columns and name in wider.marks and "LIST(" in text:
                raise BadDataError(
                    f"column {name!r} must be in every append, since a list of fixed size cannot be null"
                )
        return replace(wider, field_ids=self._admit_field_ids(file.field_ids))

    def _compare_column(self, file: Self, name: str) -> None:
        ours, theirs = self.columns[name], file.columns[name]
        # A decimal's key depends on whether it is stored as an integer.
        if name in self.sort_by and ours.startswith("INT") != theirs.startswith("INT"):
            raise BadDataError(f"sort column {name!r} would be stored as {theirs}, but the table's is {ours}")
        if self.marks.get(name) != file.marks.get(name):
            raise BadDataError(
                f"column {name!r} has the mark {file.marks.get(name)!r}, but the table's has {self.marks.get(name)!r}, "
                "so their stored values do not mean the same; give it the type that it had before, or a new name"
            )

    def _admit_field_ids(self, ids: dict[str, int]) -> dict[str, int]:
        paths = {number: path for path, number in self.field_ids.items()}
        for path, number in ids.items():
            if (declared := self.field_ids.get(path, number)) != number:
                raise BadDataError(f"column {path!r} has field id {number}, but the table's has {declared}")
            if (other := paths.setdefault(number, path)) != path:
                raise BadDataError(f"column {path!r} has field id {number}, which belongs to {other!r}")
        return self.field_ids | ids
