"""Keeps pyarrow's S3 clients working until every exit handler has run, and lets a forked process exit."""

import atexit
import ctypes
from collections.abc import Callable

import pyarrow as pa
import pyarrow.fs

from ._forks import is_refused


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


_actions: list[Callable[[], None]] = []


def before_the_end(action: Callable[[], None]) -> None:
    _actions.append(action)


def _finalize() -> None:
    if is_refused():
        _skip_destructors()
        return
    for action in _actions:
        action()
    pa.fs.ensure_s3_finalized()


def _skip_destructors() -> None:
    """In a fork, the AWS SDK's would join threads that only the parent has, and hang or crash.

    So once Python has ended, C's streams are flushed, and _exit is called with the status. That needs glibc.
    """
    libc = ctypes.CDLL(None)
    if hasattr(libc, "on_exit"):
        libc.on_exit(libc["_exit"], None)
        libc["__cxa_atexit"](libc.fflush, None, None)


atexit.unregister(pa.fs.ensure_s3_finalized)
atexit.register(_LastAtExit(_finalize))
