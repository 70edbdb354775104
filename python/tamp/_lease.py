import contextlib
import threading
import time
from typing import TYPE_CHECKING

from ._errors import Error
from ._forks import is_refused, note_use
from ._nodes import Message, Nodes

if TYPE_CHECKING:
    from ._packing import Kept

# How long a release may take. The lease expires anyway.
_RELEASE_TIMEOUT = 2.0


class Grant:
    """A lease as it was granted, and the count of its holder's progress."""

    def __init__(self, granted: Message) -> None:
        self.granted = granted
        self.progress = 0
        # For an ingest: the declaration of the new columns that its commit gives the table, if there are any.
        self.declaration: Message | None = None
        # For an ingest: whether its small files may wait for a pack, and those that do.
        self.may_pack = False
        self.kept: list[Kept] = []


class Lease(Grant):
    """A pin, renewed until it is closed. It counts as lost while the cluster is silent and its files may go."""

    def __init__(self, nodes: Nodes, path: str) -> None:
        note_use()
        asked = time.monotonic()
        super().__init__(nodes.call("POST", path))
        # Why the cluster closed the lease, once it has.
        self._verdict: str | None = None
        self._safe_until = asked + max(int(self.granted.get(f, 0)) for f in ("duration_ms", "delete_delay_ms")) / 1000
        self._nodes = nodes
        self.closed, self._ending = False, threading.Event()
        threading.Thread(target=self._renew, name="tamp-lease", daemon=True).start()

    @property
    def lost(self) -> str | None:
        if self._verdict is None and time.monotonic() > self._safe_until:
            return "the cluster has been out of reach for longer than a lease"
        return self._verdict

    def _renew(self) -> None:
        duration = int(self.granted["duration_ms"]) / 1000
        wait = duration / 3
        while self._verdict is None and not self._ending.wait(wait):
            wait = duration / (3 if self._renew_once() else 30)

    def _renew_once(self) -> bool:
        """Reports whether the cluster answered."""
        duration, asked = int(self.granted["duration_ms"]) / 1000, time.monotonic()
        request = {"token": self.granted["token"], "progress": self.progress}
        try:
            verdict = self._nodes.call("POST", "/v1/renew", request, timeout=duration)
        except Error:
            return False
        if verdict["kind"] == "VERDICT_KIND_RENEWED":
            self._safe_until = max(self._safe_until, asked + duration)
        else:
            self._verdict = verdict["reason"] or "it expired"
        return True

    def close(self) -> None:
        if self.closed:
            return
        self.closed = True
        # A fork leaves the pin to its parent, and may find the event's lock held.
        if not is_refused():
            self._ending.set()
            with contextlib.suppress(Error):
                self._nodes.call("POST", "/v1/release", {"token": self.granted["token"]}, timeout=_RELEASE_TIMEOUT)
