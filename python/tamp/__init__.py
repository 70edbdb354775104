"""Appends Arrow tables to Tamp's Parquet tables, and reads pinned snapshots of them. See docs/python.md."""

from ._client import Appended, Client
from ._errors import BadDataError, Error, NoVerdictError, RefusedError
from ._snapshot import File, Snapshot

__all__ = ["Appended", "BadDataError", "Client", "Error", "File", "NoVerdictError", "RefusedError", "Snapshot"]
