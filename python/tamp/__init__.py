"""Appends Arrow tables to Tamp's Parquet tables, and reads pinned snapshots of them. See docs/python.md."""

from ._cells import windows_of
from ._client import Client
from ._deleting import Deletion
from ._errors import (
    BadDataError,
    ConflictError,
    Error,
    LateRowsError,
    NoVerdictError,
    RefusedError,
    SequenceUsedError,
    WrongOffsetError,
)
from ._flush import Append, Appended, FlushError
from ._follow import Follower
from ._follow_tables import Tables, TablesFollower
from ._opening import File
from ._predicates import Column, Predicate, column
from ._snapshot import Snapshot
from ._union import Union, union

__all__ = [
    "Append",
    "Appended",
    "BadDataError",
    "Client",
    "Column",
    "ConflictError",
    "Deletion",
    "Error",
    "File",
    "FlushError",
    "Follower",
    "LateRowsError",
    "NoVerdictError",
    "Predicate",
    "RefusedError",
    "SequenceUsedError",
    "Snapshot",
    "Tables",
    "TablesFollower",
    "Union",
    "WrongOffsetError",
    "column",
    "union",
    "windows_of",
]
