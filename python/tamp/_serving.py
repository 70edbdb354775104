"""The relay's server. It answers as much of S3 as pyarrow needs to read a file, with bytes that have been checked."""

import contextlib
import hmac
import http.server
import os
import pickle
import socket
import socketserver
import sys
import threading
import time
from collections import OrderedDict
from collections.abc import Iterable
from typing import Any, NamedTuple, Protocol
from urllib.parse import unquote
from xml.sax.saxutils import escape

import pyarrow as pa
import pyarrow.fs

from ._aws import aws_keys, aws_variables
from ._checked import Checked, Ticket

# Nothing tells when pyarrow has done with a file. One that has been forgotten is checked again.
_REMEMBERED_BYTES = 128 << 20
_BYTES_PER_FILE = 4 << 10
_STOP_SECONDS = 5
# Nor does anything tell when it has done with a filesystem, which keeps up to 25 sockets. It too can be made again.
_CONNECTED_STORES = 16


class Origin(Protocol):
    filesystem: pa.fs.FileSystem
    # The AWS variables that it was made under.
    variables: dict[str, str]

    def check_again(self, ticket: Ticket) -> Checked: ...


class Pickled(NamedTuple):
    """An origin of another process."""

    data: bytes
    variables: dict[str, str]


def signature(secret: str, *parts: str) -> str:
    return hmac.new(secret.encode(), "/".join(parts).encode(), "sha256").hexdigest()[:32]


def _change_environment(old: dict[str, str], new: dict[str, str]) -> None:
    for name in old.keys() - new.keys():
        del os.environ[name]
    os.environ.update(new.items() - old.items())


class Server(socketserver.ThreadingTCPServer):
    """Only those who have the secret can name a file, since the machine may have other users."""

    daemon_threads = True
    # Only the same user can then bind the port too, as the program does to hold it.
    allow_reuse_port = True
    request_queue_size = 1024

    def __init__(self, secret: str) -> None:
        super().__init__(("127.0.0.1", 0), _Handler)
        self.secret, self._lock, self._bytes = secret, threading.Lock(), 0
        self._origins: OrderedDict[str, Origin] = OrderedDict()
        self._pickled: dict[str, Pickled] = {}
        self._files: OrderedDict[tuple[str, Ticket], Checked] = OrderedDict()
        self._connections: set[socket.socket] = set()
        threading.Thread(target=self.serve_forever, name="tamp-relay", daemon=True).start()

    def process_request(self, request: Any, client_address: Any) -> None:
        self._connections.add(request)
        super().process_request(request, client_address)

    def close_request(self, request: Any) -> None:
        super().close_request(request)
        self._connections.discard(request)

    def stop(self) -> None:
        """Fails every request, and gives their threads a moment to end."""
        self.shutdown()
        for connection in self.socket, *self._connections.copy():
            with contextlib.suppress(OSError):
                connection.shutdown(socket.SHUT_RDWR)
        self.server_close()
        deadline = time.monotonic() + _STOP_SECONDS
        while self._connections and time.monotonic() < deadline:
            time.sleep(0.01)

    def use_keys(self, keys: dict[str, str]) -> None:
        with self._lock:
            _change_environment(aws_keys(), keys)

    def add(self, store: str, origin: Origin | Pickled, file: Checked) -> None:
        with self._lock:
            if isinstance(origin, Pickled):
                self._pickled[store] = origin
            else:
                self._origins.setdefault(store, origin)
        self.origin(store)
        self._remember(store, file)

    def origin(self, store: str) -> Origin:
        with self._lock:
            if store not in self._origins:
                _change_environment(aws_variables(), self._pickled[store].variables)
                self._origins[store] = pickle.loads(self._pickled[store].data)
                if len(self._origins) > _CONNECTED_STORES:
                    self._disconnect(next(iter(self._origins)))
            self._origins.move_to_end(store)
            return self._origins[store]

    def _disconnect(self, store: str) -> None:
        self._origins.pop(store, None)
        for (its_store, _), file in self._files.items():
            if its_store == store:
                file.disconnect()

    def _remember(self, store: str, file: Checked) -> None:
        with self._lock:
            if earlier := self._files.pop((store, file.ticket), None):
                self._bytes -= _weight(earlier)
            self._files[store, file.ticket] = file
            self._bytes += _weight(file)
            while self._bytes > _REMEMBERED_BYTES and len(self._files) > 1:
                self._bytes -= _weight(self._files.popitem(last=False)[1])

    def process_id(self) -> int:
        return os.getpid()

    def find(self, store: str, ticket: Ticket) -> Checked:
        with self._lock, contextlib.suppress(KeyError):
            self._files.move_to_end((store, ticket))
            return self._files[store, ticket]
        file = self.origin(store).check_again(ticket)
        self._remember(store, file)
        return file


def _weight(file: Checked) -> int:
    return _BYTES_PER_FILE + file.known.weight + len(file.ending)


def _refusal(cause: str, path: str, room: int) -> bytes:
    """pyarrow's client takes an error into its buffer for the range, and parses that up to a zero."""
    short = cause.replace(path, "a file")
    for message in cause, short, short.partition(":")[0]:
        text = f"<Error><Code>Tamp</Code><Message>{escape(message)}</Message></Error>\0".encode(errors="replace")
        if len(text) <= room:
            return text
    return b""


class _Handler(http.server.BaseHTTPRequestHandler):
    """Closes each connection, so that a forked process shares none."""

    server: Server
    disable_nagle_algorithm = True

    def do_POST(self) -> None:
        if not hmac.compare_digest(self.headers.get("Authorization", "").encode(), self.server.secret.encode()):
            return self._answer(403, [])
        method, arguments = pickle.loads(self.rfile.read(int(self.headers["Content-Length"])))
        try:
            status, body = 200, pickle.dumps(getattr(self.server, method)(*arguments))
        except Exception as error:  # noqa: BLE001 - The caller raises it.
            status, body = 400, str(error).encode(errors="replace")
        return self._answer(status, [body])

    def do_GET(self) -> None:
        path, first, last = "", 0, -1
        try:
            if self.command == "GET" and "Range" in self.headers:
                first, last = map(int, self.headers["Range"].removeprefix("bytes=").split("-"))
            _, signed, store, ticket, path = unquote(self.path).split("/", 4)
            is_signed = hmac.compare_digest(signed, signature(self.server.secret, store, ticket))
            if not is_signed or Ticket.parse(ticket).path != path:
                return self._answer(403, [])
            file = self.server.find(store, Ticket.parse(ticket))
            if self.command == "HEAD":
                return self._answer(200, [], file.size)
            body = file.read(self.server.origin(store).filesystem, first, last + 1)
        except Exception as error:  # noqa: BLE001 - pyarrow raises it, and does not try again.
            return self._answer(400, [_refusal(str(error), path, last + 1 - first)])
        return self._answer(206, body)

    do_HEAD = do_GET

    def _answer(self, status: int, body: Iterable[memoryview | bytes], size: int = 0) -> None:
        with contextlib.suppress(ConnectionError):
            self.send_response(status)
            self.send_header("Content-Length", str(size or sum(map(len, body))))
            self.end_headers()
            self.wfile.writelines(body)

    def log_message(self, format: str, *args: Any) -> None:
        """Says nothing."""


def main() -> None:
    """Serves until its input ends, as it does however the program ends."""
    try:
        print(Server(input()).server_address[1], flush=True)
        sys.stdin.read()
    finally:
        os._exit(0)
