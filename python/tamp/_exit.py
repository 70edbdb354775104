"""Keeps pyarrow's S3 clients working until every exit handler has run, and lets a forked process exit."""

import atexit
import contextlib
import ctypes
import dis
import os
import sys
import traceback
from collections.abc import Callable
from types import CodeType, FrameType
from typing import Any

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
_status: int | None = None
# Python sets this id of a monitoring tool aside for nobody.
_TOOL = 4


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

    So once Python has ended, C's streams are flushed, and _exit is called with the status.
    """
    libc = ctypes.CDLL(None)
    if hasattr(libc, "on_exit"):
        libc.on_exit(libc["_exit"], None)
    elif _status is not None and hasattr(libc, "__cxa_atexit"):
        libc["__cxa_atexit"](libc["_exit"], ctypes.c_void_p(_status & 0xFF), None)
    else:
        return
    libc["__cxa_atexit"](libc.fflush, None, None)


def _watch_status() -> None:
    """Only glibc tells a handler the status. Elsewhere it follows from how the program's outermost frame ends."""
    monitoring = getattr(sys, "monitoring", None)
    is_script = sys.orig_argv and not sys.flags.inspect and not hasattr(sys, "ps1")
    if not is_refused() or not is_script or hasattr(ctypes.CDLL(None), "on_exit"):
        return
    frame = sys._getframe()
    while frame.f_back:
        frame = frame.f_back
    outermost = frame.f_code

    def ended(code: CodeType, _offset: int, outcome: object) -> None:
        global _status
        if code is outermost:
            told = outcome.code if isinstance(outcome, SystemExit) else isinstance(outcome, BaseException)
            _status = int(told if isinstance(told, int) else told is not None)

    if not monitoring:
        _trace(frame, ended)
        return
    # A fork of a fork has its parent's watch.
    with contextlib.suppress(ValueError):
        monitoring.use_tool_id(_TOOL, "tamp")
        monitoring.register_callback(_TOOL, monitoring.events.PY_RETURN, ended)
        monitoring.register_callback(_TOOL, monitoring.events.PY_UNWIND, ended)
        monitoring.set_local_events(_TOOL, outermost, monitoring.events.PY_RETURN)
        monitoring.set_events(_TOOL, monitoring.events.PY_UNWIND)


def _trace(outermost: FrameType, ended: Callable[[CodeType, int, object], None]) -> None:
    """Python 3.11 can only trace, which slows every call. A child of multiprocessing runs no exit handler, and is spared that."""
    callers = (frame.f_globals.get("__name__") for frame, _ in traceback.walk_stack(sys._getframe()))
    if sys.gettrace() or "multiprocessing.popen_fork" in callers:
        return
    raised = None

    def see(frame: FrameType, event: str, detail: Any) -> Any:
        nonlocal raised
        if event == "exception":
            raised = detail[1]
        elif event == "return":
            has_returned = dis.opname[frame.f_code.co_code[frame.f_lasti]].startswith("RETURN_")
            ended(frame.f_code, 0, None if has_returned else raised)
        return see

    outermost.f_trace, outermost.f_trace_lines = see, False
    sys.settrace(lambda *_: None)


if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_watch_status)
atexit.unregister(pa.fs.ensure_s3_finalized)
atexit.register(_LastAtExit(_finalize))
