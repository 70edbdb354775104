"""Turns the API's listings into snapshots."""

import base64
import warnings
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from datetime import datetime
from urllib.parse import urlencode

import pyarrow as pa

from ._arguments import WINDOWS, name, text, whole_number
from ._columns import Columns, columns_in
from ._errors import Error, RefusedError
from ._joining import Times
from ._keys import Key, KeyRange
from ._nodes import Message, Nodes, table_path
from ._opening import File
from ._options import Options
from ._pruning import Pruner
from ._schemas import Schemas
from ._snapshot import Hold, Snapshot
from ._store import Store

# Proxies often take no more than 8 KiB in a request's first line.
_LONGEST_QUERY = 7000


@dataclass
class Selection:
    """What a reader asks of a table."""

    table: str
    partition: str | None
    min_window: int | None
    max_window: int | None
    min_key: Key = None
    max_key: Key = None
    backup: str | None = None
    at: datetime | str | None = None
    where: str | None = None

    def __post_init__(self) -> None:
        self.table = name("table", self.table)
        if self.partition is not None:
            self.partition = text("partition", self.partition, "one string. tamp.union reads several snapshots as one")
        if self.min_window is not None:
            self.min_window = whole_number("min_window", self.min_window, WINDOWS)
        if self.max_window is not None:
            self.max_window = whole_number("max_window", self.max_window, WINDOWS)
            if self.min_window is not None and self.min_window > self.max_window:
                raise ValueError(f"min_window is {self.min_window}, which is above max_window, {self.max_window}")
        if self.where is not None and not text("where", self.where, "a filter as in SQL"):
            raise ValueError("where is empty")
        if self.backup is not None:
            self.backup = name("backup", self.backup)
        if isinstance(self.at, datetime):
            if self.at.utcoffset() is None:
                raise ValueError("at has no zone, so it could mean any of several times. Give it a tzinfo")
            self.at = self.at.isoformat()
        elif self.at is not None:
            self.at = name("at", text("at", self.at, "a datetime that has a zone, or its RFC 3339 text"))

    def cells(self) -> Message:
        bounds = {"partition": self.partition, "min_window": self.min_window, "max_window": self.max_window}
        return {bound: value for bound, value in bounds.items() if value is not None}

    def parts(self, nodes: Nodes, wait: float = 0, **more: object) -> list[Message]:
        """Lists it. The first part has the table."""
        others = {"backup": self.backup, "at": self.at, "where": self.where}
        request = self.cells() | more | {key: value for key, value in others.items() if value}
        if self.min_window is not None or self.max_window is not None:
            request["filters_rows"] = True
        # A node of an earlier release refuses a field that it does not know, so this one is sent only once a table needs it.
        if not nodes.has_packs:
            try:
                return self._list(nodes, request, wait)
            except RefusedError as refusal:
                if "reads_packs" not in refusal.reason:
                    raise
                nodes.has_packs = True
        return self._list(nodes, request | {"reads_packs": True}, wait)

    def _list(self, nodes: Nodes, request: Message, wait: float) -> list[Message]:
        path = table_path(self.table) + "/files"
        if len(query := urlencode(request)) <= _LONGEST_QUERY:
            lines = nodes.stream("GET", f"{path}?{query}", wait=wait)
        else:
            lines = nodes.stream("POST", path, request, wait=wait)
        return [line["result"] for line in lines]

    def snapshot(
        self, head: Message, runs: Sequence[Message], store: Store, nodes: Nodes, schemas: Schemas, hold: Hold | None
    ) -> Snapshot:
        """head is the listing's first part."""
        if doubt := head.get("doubt"):
            warnings.warn(doubt, stacklevel=3)
        listed = head["table"]
        found = [(run, file, _file_of(file, run, store)) for run in runs for file in run["files"]]
        options = Options.of_table(spec := listed["spec"])
        if not options.columns:
            spec = schemas.with_stored(spec, columns_of_files([file for *_, file in found], store))
            options = Options.of_table(spec)
        rows = None
        if options.columns and (self.min_key is not None or self.max_key is not None):
            keys = KeyRange(options, self.min_key, self.max_key)
            rows = keys.filter
            found = [
                f for f in found if keys.overlaps(*(base64.b64decode(f[1][end]) for end in ("min_key", "max_key")))
            ]
        files = [file for *_, file in found]
        snapshot = Snapshot(
            hold, store, self.table, int(listed["version"]), options, files, rows, lambda: schemas.whole(spec)
        )
        if rows is not None:
            keys.check_order(snapshot._marked)
            snapshot._outside = keys.outside
        snapshot._times = Times.of(files, options, self.min_window, self.max_window)
        snapshot._pruner, snapshot._condition = Pruner(nodes, spec, found), head.get("condition")
        if (
            self.min_key is None
            and self.max_key is None
            and not (self.backup or self.at or self.where or snapshot._times)
        ):
            snapshot._read = self._replacement(listed, runs)
        return snapshot

    def _replacement(self, listed: Message, runs: Sequence[Message]) -> Message:
        written: dict[tuple[str, str], int] = {}
        for run in runs:
            cell = run["partition"], run["window"]
            written[cell] = max(written.get(cell, 0), int(run["written"]))
        read = [{"partition": cell[0], "window": cell[1], "written": version} for cell, version in written.items()]
        table = {"table_id": listed["id"], "incarnation": listed["incarnation"], "version": listed["version"]}
        return table | {"cells": self.cells(), "read": read}


def _file_of(file: Message, run: Message, store: Store) -> File:
    path, size, rows = f"{store.bucket}/{file['path']}", int(file["bytes"]), int(file["rows"])
    place = run["partition"], int(run["window"]), int(run["position"])
    return File(path, size, rows, *place, file.get("checksum"), int(run.get("window_seconds", 0)))


def columns_of_files(files: Sequence[File], store: Store) -> Iterator[Columns]:
    """Reads every footer. Only a table whose files were committed with no columns declared needs this."""
    for file in files:
        try:
            yield columns_in(store.opener.footer(file))
        except (Error, OSError, pa.ArrowInvalid) as error:
            raise Error(f"the table declares no columns, and {file.path} cannot tell them: {error}") from error
