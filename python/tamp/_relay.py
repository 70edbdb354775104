"""Has pyarrow read stored files from a second process, which checks each range.

If pyarrow's threads called Python, they would wait for ever for a reader that keeps the GIL, as polars does.
"""

import contextlib
import copyreg
import functools
import http.client
import os
import pickle
import secrets
import socket
import subprocess
import sys
import threading
import time
import weakref
from collections.abc import Callable
from typing import Any

import pyarrow as pa
import pyarrow.fs

from ._aws import aws_keys, metadata_only_if_configured, retries
from ._checked import Checked, Ticket
from ._exit import before_the_end
from ._forks import RefusingFiles, is_refused, note_use, refuse_a_fork
from ._serving import Origin, Pickled, Server, signature

# The relay's own requests to the store have their limits.
_PATIENCE_SECONDS = 3600
# A thread never answers a reader that keeps the GIL. This is twice as long as one of its requests can be repeated.
_THREADS_PATIENCE_SECONDS = 300
_WATCH_SECONDS = 0.25


class _Relay:
    def __init__(self, *, apart: bool) -> None:
        self.secret = secrets.token_hex()
        self._keys, self._renewing, self.has_ended = aws_keys(), threading.Lock(), False
        self._process, self._port = _start(self.secret) if apart else (None, 0)
        self.server = None if self._process else Server(self.secret)
        if self.server:
            self._port = self.server.server_address[1]
            # pyarrow keeps the GIL while it waits for its last requests.
            before_the_end(self.server.stop)
        _hold(self._port)
        self._client = self._connect()
        if self._process:
            with contextlib.suppress(RuntimeError):  # Python is ending.
                threading.Thread(target=self._watch_keys, name="tamp-keys", daemon=True).start()

    def _connect(self) -> pa.fs.FileSystem:
        with metadata_only_if_configured():
            return pa.fs.S3FileSystem(
                scheme="http",
                endpoint_override=f"127.0.0.1:{self._port}",
                region="us-east-1",
                anonymous=True,
                connect_timeout=60,
                request_timeout=_THREADS_PATIENCE_SECONDS if self.server else _PATIENCE_SECONDS,
                retry_strategy=retries(1) if self.server else retries(),
            )

    def renew_keys(self) -> None:
        if self._process:
            with self._renewing:
                if (keys := aws_keys()) != self._keys:
                    self.call("use_keys", keys)
                    self._keys = keys

    def _watch_keys(self) -> None:
        """Fragments, unions and scans that are under way call nothing of ours."""
        while not self.has_ended:
            keys = aws_keys()
            time.sleep(_WATCH_SECONDS)
            # Keys that are changing may not belong together.
            if keys == aws_keys():
                with contextlib.suppress(OSError):
                    self.renew_keys()

    def add(self, origin: Origin, file: Checked) -> pa.fs.FileSystem:
        ticket = str(file.ticket)
        if self.server:
            store = signature(self.secret, str(id(origin.filesystem)))
            _stores.setdefault(store, (self, lambda: origin))
            self.server.add(store, origin, file)
        else:
            data, held = pickle.dumps(origin), weakref.ref(origin)
            store = signature(self.secret, repr((data, origin.variables)))
            # A client that has gone must not keep its connections.
            _stores[store] = self, lambda: held() or _unpickled(data)
            self.renew_keys()
            self.call("add", store, Pickled(data, origin.variables), file)
        return pa.fs.SubTreeFileSystem(f"{signature(self.secret, store, ticket)}/{store}/{ticket}", self._client)

    def call(self, method: str, *arguments: Any) -> Any:
        if self.server:
            return getattr(self.server, method)(*arguments)
        with contextlib.closing(http.client.HTTPConnection("127.0.0.1", self._port, _PATIENCE_SECONDS)) as connection:
            try:
                connection.request("POST", "/", pickle.dumps((method, arguments)), {"Authorization": self.secret})
                answer = connection.getresponse()
            except ConnectionError:
                self.has_ended = True
                raise
            if answer.status != 200:
                raise OSError(answer.read().decode())
            return pickle.loads(answer.read())


def _hold(port: int) -> None:
    """Keeps other users off the port for good, or one could pass for a relay that has died. It refuses connections then."""
    if hasattr(socket, "SO_REUSEPORT"):
        _held.append(holder := socket.socket())
        holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEPORT, 1)
        holder.bind(("127.0.0.1", port))


def _interpreter() -> str | None:
    """In a program that embeds Python, the executable may be the program itself."""
    if getattr(sys, "frozen", False):
        return None
    if os.path.basename(sys.executable or "").lower().startswith("python"):
        return sys.executable
    return os.path.join(sys.base_exec_prefix, "bin", "python{}.{}".format(*sys.version_info))


def _start(secret: str) -> tuple["subprocess.Popen[bytes] | None", int]:
    if not (interpreter := _interpreter()):
        return None, 0
    # The program's order stands, or site-packages would come before the standard library.
    paths = list(map(os.path.abspath, sys.path))
    with contextlib.suppress(OSError, RuntimeError, ValueError):
        process = subprocess.Popen(
            [interpreter, "-P", "-c", f"{_DETACH}import {__package__}._serving as serving; serving.main()"],
            env=os.environ | {"PYTHONPATH": os.pathsep.join(paths if _ROOT in paths else [_ROOT, *paths])},
            bufsize=0,
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=subprocess.DEVNULL,
            # The program may go on after a Ctrl-C.
            start_new_session=True,
        )
        assert process.stdin and process.stdout
        process.stdin.write(f"{secret}\n".encode())
        if hasattr(os, "fork"):
            process.wait()
        with process.stdout as lines:
            # A site's own start-up code may print too.
            return process, int(next((line for line in lines if line.strip().isdigit()), b""))
    return None, 0


_ROOT = os.path.dirname(os.path.dirname(os.path.abspath(__file__)))
# A program may wait for all of its children.
_DETACH = "import os; hasattr(os, 'fork') and os.fork() and os._exit(0); "
_held: list[socket.socket] = []
_starting = threading.Lock()
_relays: dict[bool, _Relay] = {}
_stores: dict[str, tuple[_Relay, Callable[[], Origin]]] = {}


@functools.lru_cache(1)
def _unpickled(data: bytes) -> Origin:
    origin: Origin = pickle.loads(data)
    return origin


def _relay(*, apart: bool) -> _Relay:
    with _starting:
        if apart not in _relays or _relays[apart].has_ended:
            _relays[apart] = _Relay(apart=apart)
        return _relays[apart]


def relayed(origin: Origin, file: Checked) -> pa.fs.FileSystem:
    """Returns a filesystem that has only this file. A filesystem of Python's needs the GIL anyway, and gets a thread."""
    if is_refused():
        return pa.fs.PyFileSystem(RefusingFiles(None))
    note_use()
    apart = is_native(origin.filesystem)
    with contextlib.suppress(ConnectionError):
        return _relay(apart=apart).add(origin, file)
    # That relay has been killed, and is now replaced.
    return _relay(apart=apart).add(origin, file)


def renew_keys() -> None:
    """Gives the relay the keys that the environment has now."""
    if relay := _relays.get(True):
        with contextlib.suppress(ConnectionError):
            relay.renew_keys()


def is_native(filesystem: pa.fs.FileSystem) -> bool:
    if isinstance(filesystem, pa.fs.SubTreeFileSystem):
        return is_native(filesystem.base_fs)
    return type(filesystem).__module__.startswith("pyarrow.") and filesystem.type_name in ("s3", "gcs", "abfs", "local")


def source_of(filesystem: pa.fs.SubTreeFileSystem) -> tuple[Origin, Checked] | None:
    """Returns what relayed was given, if the filesystem is from it."""
    match filesystem.base_path.split("/"):
        case [_, store, ticket, ""] if store in _stores:
            refuse_a_fork()
            relay, find_origin = _stores[store]
            origin = find_origin()
            with contextlib.suppress(ConnectionError):
                return origin, relay.call("find", store, Ticket.parse(ticket))
            return origin, origin.check_again(Ticket.parse(ticket))
    return None


def _pickled(filesystem: pa.fs.SubTreeFileSystem) -> Any:
    """A fragment that is sent elsewhere reads through that process's relay."""
    source = source_of(filesystem)
    return (relayed, source) if source else filesystem.__reduce__()


copyreg.pickle(pa.fs.SubTreeFileSystem, _pickled)
