"""Ends pyarrow's reads through Python before Python ends."""

import atexit
import contextlib
import math
import os
import threading
import time
import weakref
from collections.abc import Callable, Iterator

import pyarrow as pa
import pyarrow.fs

_QUIET_SECONDS = 0.1


class _Activity:
    """One of pyarrow's threads that needs Python while it exits, if only to free a buffer, hangs the process."""

    def __init__(self) -> None:
        # The threads that are in a call, and the files and buffers that pyarrow holds.
        self._calls: set[int] = set()
        self._lent: dict[int, weakref.ref[object]] = {}
        self._last = -math.inf
        self.exiting = False

    @contextlib.contextmanager
    def call(self) -> Iterator[None]:
        self._calls.add(thread := threading.get_ident())
        try:
            yield
        finally:
            self._last = time.monotonic()
            self._calls.discard(thread)

    def lend(self, thing: object) -> None:
        key, lent, now = id(thing), self._lent, time.monotonic

        def returned(_: object) -> None:
            self._last = now()
            lent.pop(key, None)

        lent[key] = weakref.ref(thing, returned)

    def forget(self) -> None:
        self._calls.clear()
        self._lent.clear()

    def stop(self) -> None:
        """A reader that the program has left open keeps what it was lent, so then it waits until the process is idle."""
        self.exiting, began = True, time.monotonic()
        while self._calls or self._lent or time.monotonic() - self._last < _QUIET_SECONDS:
            used = time.process_time()
            time.sleep(_QUIET_SECONDS)
            is_idle = time.process_time() - used < _QUIET_SECONDS / 100
            quiet = 0 if self._calls else time.monotonic() - max(self._last, began)
            if quiet > (1 if is_idle else 10):
                return


class _LastAtExit:
    """Python frees its exit handlers once it has called them all, so one that was registered earlier can still read."""

    def __init__(self, action: Callable[[], None]) -> None:
        self._action = action
        # A child of multiprocessing frees its parent's handlers without calling them.
        self._is_due = False

    def __call__(self) -> None:
        self._is_due = True

    def __del__(self) -> None:
        if self._is_due:
            self._action()


def _shut_down() -> None:
    activity.stop()
    pa.fs.ensure_s3_finalized()


activity = _Activity()
# pyarrow's own handler must wait, or the reads under way would end with errors of Python's.
atexit.unregister(pa.fs.ensure_s3_finalized)
atexit.register(_LastAtExit(_shut_down))
if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=activity.forget)
