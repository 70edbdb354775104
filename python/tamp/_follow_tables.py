"""Keeps the listings of all the tables under a prefix current, by fetching only what changed."""

import itertools
import time
from collections.abc import Iterator
from dataclasses import dataclass, field
from urllib.parse import urlencode

from ._arguments import name, seconds, text
from ._errors import Error, NoVerdictError, RefusedError
from ._follow import DeleteDelay, changed_runs
from ._listing import Selection
from ._nodes import Message, Nodes
from ._schemas import Schemas
from ._snapshot import Snapshot
from ._store import Stores

_SHORTEST_INTERVAL, _LONGEST_INTERVAL = 0.05, 60.0
# A node that waits for a batch's turn says so this often.
_LONGEST_PAUSE = 1.0


@dataclass
class _Table:
    """One version of a table, or the refusal that a snapshot of it would get."""

    shard: int
    refusal: Message | None = None
    head: Message = field(default_factory=dict)
    runs: list[Message] = field(default_factory=list)
    hold: DeleteDelay = field(default_factory=DeleteDelay)


@dataclass
class _Shard:
    # By time.monotonic(): when it was last known to be current, and when the delete delay from then ends.
    current_at: float = 0.0
    safe_until: float = 0.0
    # Why it has not answered for the client's timeout.
    cut_off: str | None = None


class Tables:
    """One version of each table under a prefix, from a TablesFollower. Iterating gives their names, in order.

    It is no snapshot across tables: each one's version is of its own moment.
    """

    def __init__(self, follower: "TablesFollower", changed: set[str]) -> None:
        #: The names of the tables that are new, changed or dropped since the follower's last answer.
        self.changed = sorted(changed)
        #: Why some shard has not answered for the client's timeout, or None. Its new tables are then missing.
        self.cut_off = next((shard.cut_off for shard in follower._shards if shard.cut_off), None)
        #: By time.monotonic(), how long all these tables' files are sure to stay. It moves on while next() waits.
        self.safe_until = 0.0
        self._follower, self._prefix, self._tables = follower, follower._followed, follower._tables
        self._cut_off = [shard.cut_off for shard in follower._shards]

    def __iter__(self) -> Iterator[str]:
        return iter(sorted(self._tables))

    def __len__(self) -> int:
        return len(self._tables)

    def __contains__(self, table: object) -> bool:
        return table in self._tables

    def snapshot(self, table: str) -> Snapshot:
        """Returns this version of a table. It can be read until the delete delay after it was last seen to be current.

        It raises what Client.snapshot would for a table that does not exist, or whose import or restore is unfinished.
        It raises NoVerdictError if the table's shard is cut off.
        """
        if not name("table", table).startswith(self._prefix):
            raise ValueError(
                f"only tables whose names start with {self._prefix!r} are followed, and {table!r} does not"
            )
        found = self._tables.get(table)
        if cut_off := self._cut_off[found.shard] if found else self.cut_off:
            raise NoVerdictError(f'the table\'s shard may be cut off ({cut_off}). See "tamp status"')
        if not found:
            raise RefusedError("NOT_FOUND", f"there is no table {table!r}")
        if found.refusal:
            raise RefusedError(found.refusal["code"].removeprefix("REFUSAL_CODE_"), found.refusal["reason"])
        f, whole = self._follower, Selection(table, None, None, None)
        return whole.snapshot(found.head, found.runs, f._stores.of(found.head), f._nodes, f._schemas, found.hold)


class TablesFollower:
    """From Client.follow_tables. It is for one thread at a time, holds no pin, and needs no closing.

    A call raises NoVerdictError if the cluster does not answer within the client's timeout, so silence always means
    that the tables are idle. If only some shards are silent for so long, the others go on: see Tables.cut_off.
    """

    def __init__(self, nodes: Nodes, stores: Stores, schemas: Schemas, prefix: str, interval: float) -> None:
        self._nodes, self._stores, self._schemas = nodes, stores, schemas
        self._prefix, self._interval = text("prefix", prefix), seconds("interval", interval)
        if not _SHORTEST_INTERVAL <= self._interval <= _LONGEST_INTERVAL:
            raise ValueError(f"interval is {interval}, and must be from {_SHORTEST_INTERVAL} to {_LONGEST_INTERVAL} s")
        # The prefix, as the credential has narrowed it.
        self._followed = self._prefix
        self._cursor = ""
        self._delete_delay = 0.0
        # The dictionary is replaced, never changed.
        self._tables: dict[str, _Table] = {}
        self._shards: list[_Shard] = []
        # What the caller got last. It stays behind if an interrupt comes while a batch is taken in.
        self._given: Tables | None = None

    def current(self) -> Tables:
        """Returns the tables with every append acknowledged so far. It needs every shard."""
        self._update(None)
        return self._give(self._news() or set())

    def next(self, timeout: float | None = None) -> Tables | None:
        """Waits for a table to change, come or go, or returns None after timeout seconds. The first call does not wait."""
        deadline = time.monotonic() + (float("inf") if timeout is None else seconds("timeout", timeout))
        if self._given is None:
            return self.current()
        while True:
            # Each answer renews the last snapshots, so the wait is well within their delete delay.
            wait = min(self._interval, max(self._delete_delay, 1) / 4, deadline - time.monotonic())
            self._update(max(wait, _SHORTEST_INTERVAL))
            if (changed := self._news()) is not None:
                return self._give(changed)
            self._given.safe_until = min(shard.safe_until for shard in self._shards)
            if time.monotonic() >= deadline:
                return None

    def __iter__(self) -> Iterator[Tables]:
        while (tables := self.next()) is not None:
            yield tables

    def _update(self, interval: float | None) -> None:
        """Takes in the next batch. With an interval, it waits that long for one."""
        request = {"prefix": self._prefix, "since": self._cursor, "once": True, "reads_packs": True}
        if interval is not None:
            request |= {"wait": True, "interval_ms": round(interval * 1000)}
        asked = time.monotonic()
        lines = self._nodes.stream("GET", f"/v1/follow?{urlencode(request)}", wait=_LONGEST_PAUSE)
        end = lines[-1]["result"]
        if not end["cursor"]:
            raise NoVerdictError("the batch of changes ended before its cursor")
        try:
            tables = self._applied(_joined([line["result"] for line in lines]), end["shards"])
        except Error:
            self._cursor = ""
            raise
        self._tables, self._cursor, self._followed = tables, end["cursor"], end["prefix"]
        self._delete_delay = int(end["delete_delay_ms"]) / 1000
        self._renew(asked, end["shards"])

    def _news(self) -> set[str] | None:
        """Returns the tables that differ from the caller's, or whose shards have been cut off or come back. None means no news."""
        old, was_cut_off = (self._given._tables, self._given._cut_off) if self._given is not None else ({}, [])
        pairs = itertools.zip_longest(was_cut_off, (shard.cut_off for shard in self._shards))
        turned = {number for number, (before, now) in enumerate(pairs) if bool(before) != bool(now)}
        changed = {
            table for table, found in self._tables.items() if found is not old.get(table) or found.shard in turned
        }
        changed |= old.keys() - self._tables.keys()
        return changed if changed or turned else None

    def _give(self, changed: set[str]) -> Tables:
        tables = Tables(self, changed)
        tables.safe_until = min(shard.safe_until for shard in self._shards)
        self._given = tables
        return tables

    def _applied(self, changes: list[Message], shards: list[Message]) -> dict[str, _Table]:
        """Returns the tables after a batch."""
        stay = {number for number, shard in enumerate(shards) if not shard["relisted"]}
        tables = {table: found for table, found in self._tables.items() if found.shard in stay}
        for change in changes:
            if change["dropped"]:
                tables.pop(change["name"], None)
            else:
                tables[change["name"]] = _after(tables.get(change["name"]), change)
        return tables

    def _renew(self, asked: float, answers: list[Message]) -> None:
        self._shards = (self._shards + [_Shard() for _ in answers])[: len(answers)]
        for number, (shard, answer) in enumerate(zip(self._shards, answers, strict=True)):
            if not answer["trouble"]:
                shard.safe_until, shard.cut_off = asked + int(answer["safe_ms"]) / 1000, None
                shard.current_at = shard.safe_until - self._delete_delay
            elif time.monotonic() - shard.current_at > self._nodes.timeout:
                shard.cut_off = f"shard {number}: {answer['trouble']}"
        if any(answer["trouble"] for answer in answers):
            self._nodes.prefer_another()  # It may reach the shards that this one has missed.
        for table in self._tables.values():
            table.hold.until = self._shards[table.shard].safe_until


def _joined(parts: list[Message]) -> list[Message]:
    """Returns a batch's changes, with the parts of each listing joined."""
    changes: list[Message] = []
    begun: dict[str, Message] = {}
    for change in (change for part in parts for change in part["changes"]):
        listing = change.get("listing")
        if listing and "table" not in listing:
            begun[change["name"]]["runs"] += listing["runs"]
            begun[change["name"]]["replaced"] += listing["replaced"]
        else:
            changes.append(change)
            begun[change["name"]] = listing
    return changes


def _after(old: _Table | None, change: Message) -> _Table:
    """Returns the old table if nothing differs. After a long batch, the next may repeat some of its changes."""
    if refusal := change.get("refusal"):
        return old if old and old.refusal == refusal else _Table(change["shard"], refusal)
    listing = change["listing"]
    runs, now, store = listing["runs"], listing["table"], listing.get("store")
    if listing["changes_only"]:
        if not old or old.refusal or (was := old.head["table"])["id"] != now["id"]:
            raise Error(f"the changes to table {change['name']!r} are not to the listing that the follower has")
        now.setdefault("spec", was["spec"])
        if all(now[part] == was[part] for part in ("version", "revision", "spec")):
            return old
        runs, store = changed_runs(old.runs, listing["replaced"], runs), old.head["store"]
    if len(runs) != int(now["runs"]):
        raise Error(f"table {change['name']!r} has {now['runs']} runs, and its changes leave {len(runs)}")
    return _Table(change["shard"], None, {"table": now, "store": store}, runs)
