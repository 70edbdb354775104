"""Refuses a process that was forked after its parent had used the store.

pyarrow's S3 clients have threads and locks that a fork does not renew, so such a process could wait for ever.
"""

import ctypes
import os
import sys
from typing import Any, NoReturn

import pyarrow as pa
import pyarrow.fs

from ._errors import Error

_has_used_store = False
_is_refused = False


def note_use() -> None:
    global _has_used_store
    _has_used_store = True


def is_refused() -> bool:
    return _is_refused


def refuse_a_fork() -> None:
    if _is_refused:
        _refuse()


def _refuse(*_: object) -> NoReturn:
    raise Error(
        "this process was forked after its parent had used the store or pyarrow's S3 client, and could hang. "
        'Start it by "spawn", as with multiprocessing.get_context("spawn")'
    )


class Refusal:
    """Stands for what was pickled for such a process. A pool whose worker cannot unpickle its task waits for ever."""

    def __getattr__(self, name: str) -> Any:
        _refuse()


class RefusingFiles(pa.fs.FSSpecHandler):  # type: ignore[misc]
    """Is a Refusal that pyarrow takes for a filesystem."""

    get_file_info = open_input_file = open_input_stream = _refuse

    def get_type_name(self) -> str:
        return "tamp"


def _has_made_s3_client() -> bool:
    """Only Arrow's C++ library tells, by arrow::fs::IsS3Initialized. If that cannot be asked, it may have."""
    library = ctypes.CDLL(sys.modules[pa.fs.S3FileSystem.__module__].__file__)
    ask = getattr(library, "_ZN5arrow2fs15IsS3InitializedEv", None)
    return ask is None or ctypes.cast(ask, ctypes.CFUNCTYPE(ctypes.c_bool))()


def _after_fork() -> None:
    global _is_refused
    _is_refused = _has_used_store or _has_made_s3_client()


if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_after_fork)
