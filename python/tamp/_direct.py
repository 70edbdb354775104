"""Reads from a relay that is a thread without an S3 client, which a forked process may be unable to make."""

import io
import os

import pyarrow as pa
import pyarrow.fs

from ._checked import Ticket
from ._serving import Server


class Direct(pa.fs.FSSpecHandler):  # type: ignore[misc]
    """Takes the same paths as the relay, and only reads."""

    def __init__(self, server: Server) -> None:
        super().__init__(server)

    def get_type_name(self) -> str:
        return "tamp"

    def get_file_info(self, paths: list[str]) -> list[pa.fs.FileInfo]:
        return [pa.fs.FileInfo(path, pa.fs.FileType.File, size=_File(self.fs, path).size) for path in paths]

    def open_input_file(self, path: str) -> pa.NativeFile:
        return pa.PythonFile(_File(self.fs, path), mode="r")

    open_input_stream = open_input_file


class _File(io.RawIOBase):
    def __init__(self, server: Server, address: str) -> None:
        _, store, text, path = address.split("/", 3)
        if (ticket := Ticket.parse(text)).path != path:
            raise FileNotFoundError(path)
        self._file, self._filesystem = server.find(store, ticket), server.origin(store).filesystem
        self.size, self._at = self._file.size, 0

    def readable(self) -> bool:
        return True

    def seek(self, offset: int, whence: int = os.SEEK_SET) -> int:
        self._at = offset + (0, self._at, self.size)[whence]
        return self._at

    def read(self, size: int = -1) -> bytes:
        end = self.size if size < 0 else min(self._at + size, self.size)
        if end <= self._at:
            return b""
        try:
            data = b"".join(self._file.read(self._filesystem, self._at, end))
        except Exception as error:
            # As from the relay itself.
            raise OSError(str(error)) from error
        self._at = end
        return data
