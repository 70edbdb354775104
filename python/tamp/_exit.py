"""Keeps pyarrow's S3 clients working until every exit handler has run, and lets a forked process exit."""

import atexit
import ctypes
import os
from collections.abc import Callable

import pyarrow as pa
import pyarrow.fs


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


_users: list[int] = []
_actions: list[tuple[int, Callable[[], None]]] = []


def before_the_end(action: Callable[[], None]) -> None:
    """The action is for this process alone."""
    _actions.append((os.getpid(), action))


def note_use() -> None:
    """Notes the first process that uses S3."""
    _users[:] = _users or [os.getpid()]


def _finalize() -> None:
    for process, action in _actions:
        if process == os.getpid():
            action()
    if _users in ([], [os.getpid()]) or not _skip_destructors():
        pa.fs.ensure_s3_finalized()


def _skip_destructors() -> bool:
    """In a forked process, the AWS SDK's would join threads that only the parent has.

    So once Python has ended, C's streams are flushed, and _exit is called with the status. That needs glibc.
    """
    libc = ctypes.CDLL(None)
    if not hasattr(libc, "on_exit"):
        return False
    libc.on_exit(libc["_exit"], None)
    libc["__cxa_atexit"](libc.fflush, None, None)
    return True


atexit.unregister(pa.fs.ensure_s3_finalized)
atexit.register(_LastAtExit(_finalize))
