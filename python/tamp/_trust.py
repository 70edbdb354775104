"""The authorities that a client trusts."""

import contextlib
import os
import ssl
from pathlib import Path


class Trust:
    """Follows a file of certificates as it changes, or trusts the system's. Threads may share it."""

    def __init__(self, ca: str | None) -> None:
        self._path = Path(os.path.abspath(ca)) if ca else None
        self._loaded = self._read(), ssl.create_default_context(cafile=self._path)

    def _read(self) -> bytes:
        return self._path.read_bytes() if self._path else b""

    def context(self) -> ssl.SSLContext:
        """While the file cannot be read, as in the middle of a copy, this trusts what it held last."""
        with contextlib.suppress(OSError):
            if (text := self._read()) != self._loaded[0]:
                self._loaded = text, ssl.create_default_context(cafile=self._path)
        return self._loaded[1]
