"""Deletions of rows, which the cluster's workers carry out."""

import datetime as dt
import secrets
import time
from dataclasses import dataclass, field

from ._arguments import instance, seconds
from ._errors import Error
from ._listing import Selection
from ._nodes import Message, Nodes, table_path
from ._predicates import Predicate
from ._schemas import Schemas

_FIRST_REST, _LONGEST_REST = 0.02, 1.0


@dataclass(frozen=True)
class Deletion:
    """A deletion, as it was when it was last asked for.

    state is "open"; "done", once no new snapshot has its rows; "erased", once the store has none; or "cancelled".
    That of a dry run is "". files_left counts those that may still have its rows, and is None until they are counted.
    While it is done, kept_by says what keeps its rows in the store, and erased_at about when they go, if that is known.
    """

    table: str
    number: int
    state: str
    description: str
    files_left: int | None
    bytes_left: int
    deleted_rows: int
    kept_by: str
    erased_at: dt.datetime | None
    _request: str = field(repr=False)
    _nodes: Nodes = field(repr=False, compare=False)

    def wait(self, timeout: float | None = None) -> "Deletion":
        """Returns it once no new snapshot has its rows. After a TimeoutError it goes on."""
        end = None if timeout is None else time.monotonic() + seconds("timeout", timeout)
        rest = _FIRST_REST
        while (now := self._refreshed()).state == "open":
            if end is not None and time.monotonic() >= end:
                raise TimeoutError(f'deletion {self.number} is still open. "tamp status" on its table says why')
            time.sleep(rest := min(rest * 1.125, _LONGEST_REST))
        if now.state == "cancelled":
            raise Error(f"deletion {self.number} was cancelled, and may have left rows")
        return now

    def cancel(self) -> "Deletion":
        """Ends it, unless it is done already. The rows that it has deleted stay deleted."""
        return _deletion_of(self._nodes, self.table, self._nodes.call("DELETE", f"{_path(self.table)}/{self._request}"))

    def _refreshed(self) -> "Deletion":
        for deletion in deletions(self._nodes, self.table):
            if deletion._request == self._request:
                return deletion
        raise Error(f"table {self.table!r} has no such deletion: it may have been restored, or had many others since")


def delete_rows(nodes: Nodes, selection: Selection, where: Predicate, dry_run: bool) -> Deletion:
    instance("where", where, Predicate, 'a predicate, such as tamp.column("user") == "u3"')
    table = nodes.call("GET", table_path(selection.table))["table"]
    request = {
        "cells": selection.cells(),
        "where": where._message_for(table["spec"], Schemas(nodes)),
        "dry_run": instance("dry_run", dry_run, bool, "True or False"),
        "request": str(secrets.randbits(64) | 1),
        "id": table["id"],
        "last_deletion": table["last_deletion"],
    }
    return _deletion_of(nodes, selection.table, nodes.call("POST", _path(selection.table), request))


def deletions(nodes: Nodes, table: str) -> list[Deletion]:
    return [_deletion_of(nodes, table, found) for found in nodes.call("GET", _path(table))["deletions"]]


def _path(table: str) -> str:
    return table_path(table) + "/deletions"


def _deletion_of(nodes: Nodes, table: str, found: Message) -> Deletion:
    erased_ms = int(found["erased_unix_ms"])
    return Deletion(
        table,
        int(found["number"]),
        found["state"].removeprefix("DELETION_STATE_").removesuffix("UNSPECIFIED").lower(),
        found["description"],
        int(found["files_left"]) if "files_left" in found else None,
        int(found["bytes_left"]),
        int(found["deleted_rows"]),
        found["kept_by"],
        dt.datetime.fromtimestamp(erased_ms / 1000, dt.UTC) if erased_ms else None,
        found["request"],
        nodes,
    )
