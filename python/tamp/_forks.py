"""Has a fork wait for the package's requests to the store, and keeps it from its parent's locks.

pyarrow holds a lock during each request. A process that is forked just then waits for ever once it makes an S3 client.
"""

import contextlib
import os
import threading
from collections.abc import Iterator

# The last hook to be registered runs first, and a request may need the lock that this module's takes.
from . import _aws  # noqa: F401

_PATIENCE_SECONDS = 30


class ProcessLock:
    """Each process has its own, since a fork has no thread to release one that was held."""

    def __init__(self) -> None:
        self._locks: dict[int, threading.Lock] = {}

    def __enter__(self) -> None:
        self._locks.setdefault(os.getpid(), threading.Lock()).acquire()

    def __exit__(self, *_: object) -> None:
        if lock := self._locks.get(os.getpid()):
            lock.release()


class _Gate:
    def __init__(self) -> None:
        self.changed = threading.Condition()
        self.requesting: list[int] = []
        self.forking: set[int] = set()


_gate = _Gate()


@contextlib.contextmanager
def between_forks() -> Iterator[None]:
    gate, thread = _gate, threading.get_ident()
    with gate.changed:
        gate.changed.wait_for(lambda: not gate.forking, _PATIENCE_SECONDS)
        gate.requesting.append(thread)
    try:
        yield
    finally:
        with gate.changed:
            gate.requesting.remove(thread)
            gate.changed.notify_all()


def _close() -> None:
    with _gate.changed:
        _gate.forking.add(threading.get_ident())
        _gate.changed.wait_for(lambda: _gate.forking.issuperset(_gate.requesting), _PATIENCE_SECONDS)


def _open() -> None:
    with _gate.changed:
        _gate.forking.discard(threading.get_ident())
        _gate.changed.notify_all()


def _renew() -> None:
    global _gate
    _gate = _Gate()


if hasattr(os, "register_at_fork"):
    os.register_at_fork(before=_close, after_in_parent=_open, after_in_child=_renew)
