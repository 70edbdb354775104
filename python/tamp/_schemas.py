"""Asks the cluster how rows must be written to join a table. It alone has the rules."""

import base64
import functools
import json
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, replace

import pyarrow as pa

from ._columns import EXTENSION_KEY, Columns, members_of, with_members
from ._errors import BadDataError
from ._nodes import Message, Nodes, table_path
from ._options import Options

_REMEMBERED = 256


@dataclass(frozen=True)
class Fit:
    """How some rows are written."""

    schema: pa.Schema
    # For pyarrow's writer.
    settings: dict[str, bool]
    # The table's, once it has the rows' columns.
    spec: Message
    # The table has yet to be given those.
    is_due: bool
    # The columns whose bounds a file records.
    bounded: Sequence[str] = ()

    @functools.cached_property
    def options(self) -> Options:
        return Options.of_table(self.spec)

    def gives_the_files_of(self, other: "Fit") -> bool:
        return self.settings == other.settings and bool(self.schema.serialize().equals(other.schema.serialize()))


class Schemas:
    """Threads may share it."""

    def __init__(self, nodes: Nodes) -> None:
        self._nodes = nodes
        # Tables that are alike share their answers.
        self._judged: dict[tuple[str, str, str], Fit] = {}

    def judge(self, spec: Message, rows: pa.Schema | None) -> Fit:
        """Changes nothing, and asks only about what is new. The table need not exist."""
        key = spec["format_options"], spec.get("schema", ""), "" if rows is None else _text_of(rows)
        if not (fit := self._judged.get(key)):
            if len(self._judged) >= _REMEMBERED:
                self._judged = {}
            fit = self._judged[key] = _fit(spec, self._try(spec, {"arrow_schema": key[2]}))
        return replace(fit, spec=_changed(spec, fit.spec))

    def for_commit(self, spec: Message, table_id: str, rows: pa.Schema) -> tuple[Fit, Message | None]:
        """Judges rows against the table as it is now, and changes nothing. Also returns the declaration with which a commit
        gives the table their columns. That is None if the table has them, or the cluster is too old to take it."""
        table = self._nodes.call("GET", table_path(spec["name"]))["table"]
        if table["id"] == table_id:  # Otherwise the table was dropped, and the commit is late whatever it declares.
            spec = table["spec"]
        seen = {"name": spec["name"], "format": "parquet", "iceberg": spec.get("iceberg")} | _texts(spec)
        request = {"spec": seen, "arrow_schema": _text_of(rows), "mixes_int96": "INT96" in spec["format_options"]}
        answer = self._ask(spec, request | {"dry_run": True})
        return _fit(spec, answer), request if answer["changed"] and answer.get("declare_at_commit") else None

    def declare(self, spec: Message, table_id: str, rows: pa.Schema) -> Fit:
        """Another writer may have come first, so the answer may differ from judge's."""
        return replace(_fit(spec, self._ask(spec, {"id": table_id, "arrow_schema": _text_of(rows)})), is_due=False)

    def with_stored(self, spec: Message, files: Iterable[Columns], table_id: str | None = None) -> Message:
        """Returns a spec that has the columns of files which were committed with none declared. An id has them stored."""
        keys = Options.of_table(spec).chosen()
        for text in dict.fromkeys(json.dumps(keys | {"columns": columns}) for columns in files):
            spec = _changed(spec, self._try(spec, {"columns": {"format_options": text}, "as_stored": True}))
        if table_id is None:
            return spec
        # All at once, or a failure between two would hide the other files' columns for good.
        return _changed(spec, self._ask(spec, {"id": table_id, "columns": _texts(spec), "as_stored": True}))

    def whole(self, spec: Message) -> pa.Schema:
        """Returns all the columns, with their Arrow types and metadata."""
        return self.judge(spec, None).schema

    def drop(self, table: str, columns: Sequence[str]) -> None:
        self._change(table, {"drop": columns})

    def choose_bounds(self, table: str, columns: Sequence[str]) -> None:
        self._change(table, {"bounds": {"names": columns}})

    def _change(self, table: str, request: Message) -> None:
        """The id keeps a late try from a later table of this name."""
        self._ask({"name": table}, request | {"id": self._nodes.call("GET", table_path(table))["table"]["id"]})

    def _try(self, spec: Message, request: Message) -> Message:
        return self._ask(
            spec, request | {"dry_run": True, "spec": {"name": spec["name"], "format": "parquet"} | _texts(spec)}
        )

    def _ask(self, spec: Message, request: Message) -> Message:
        if request.get("arrow_schema") and "INT96" in spec["format_options"]:
            request = request | {"mixes_int96": True}
        answer = self._nodes.call("POST", table_path(spec["name"]) + "/schema", request)
        if answer["misfit"]:
            raise BadDataError(answer["misfit"])
        return answer


def _text_of(schema: pa.Schema) -> str:
    return base64.b64encode(schema.serialize()).decode()


def _texts(message: Message) -> Message:
    return {"format_options": message["format_options"], "schema": message.get("schema", "")}


def _changed(spec: Message, answer: Message) -> Message:
    return spec | _texts(answer)


def _fit(spec: Message, answer: Message) -> Fit:
    settings = {
        "store_decimal_as_integer": answer["decimals_as_integers"],
        "use_deprecated_int96_timestamps": answer["int96"],
    }
    schema = _schema_in(base64.b64decode(answer["arrow_schema"]))
    return Fit(schema, settings, _changed(spec, answer), answer["changed"], answer["bounded"])


def _schema_in(message: bytes) -> pa.Schema:
    """An extension makes its own nested fields, which have no ids. So such a one stays in its field's metadata."""
    masked = EXTENSION_KEY.upper()

    def with_ids(field: pa.Field, unmade: pa.Field) -> pa.Field:
        if not unmade.type.num_fields:
            return field
        if isinstance(field.type, pa.BaseExtensionType):
            metadata = {EXTENSION_KEY if key == masked else key: value for key, value in unmade.metadata.items()}
            field = field.with_type(field.type.storage_type).with_metadata(metadata)
        pairs = zip(members_of(field, []), members_of(unmade, []), strict=True)
        members = [with_ids(own, other) if own.metadata else other for (own, _), (other, _) in pairs]
        return field.with_type(with_members(field.type, members))

    schema = pa.ipc.read_schema(pa.py_buffer(message))
    if EXTENSION_KEY not in message:
        return schema
    unmade = pa.ipc.read_schema(pa.py_buffer(message.replace(EXTENSION_KEY, masked)))
    return pa.schema(map(with_ids, schema, unmade), schema.metadata)
