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
from ._direct import Direct
from ._exit import before_the_end
from ._forks import ProcessLock
from ._serving import Origin, Pickled, Server, signature

# The relay's own requests to the store have their limits.
_PATIENCE_SECONDS = 3600
_WATCH_SECONDS = 0.25


class _Relay:
    def __init__(self, *, apart: bool) -> None:
        self.secret, self._owner = secrets.token_hex(), os.getpid()
        _first_process[:] = _first_process or [self._owner]
        self._keys, self._renewing, self._has_ended = aws_keys(), threading.Lock(), False
        self._process, self._port = _start(self.secret) if apart else (None, 0)
        self.server = None if self._process else Server(self.secret)
        if self.server:
            self._port = self.server.server_address[1]
            # pyarrow keeps the GIL while it waits for its last requests.
            before_the_end(self.server.stop)
        _hold(self._port)
        # A fork never gets back the connections that were in use, so it has a client that the parent leaves alone.
        self._for_owner, self._for_forks = self._connect(), self._connect()
        if self._process:
            with contextlib.suppress(RuntimeError):  # Python is ending.
                threading.Thread(target=self._watch_keys, name="tamp-keys", daemon=True).start()

    def _connect(self) -> pa.fs.FileSystem:
        # The parent may have been scanning at the fork, and then an S3 client cannot be made.
        if self.server and _first_process != [os.getpid()]:
            return pa.fs.PyFileSystem(Direct(self.server))
        with metadata_only_if_configured():
            return pa.fs.S3FileSystem(
                scheme="http",
                endpoint_override=f"127.0.0.1:{self._port}",
                region="us-east-1",
                anonymous=True,
                connect_timeout=60,
                request_timeout=_PATIENCE_SECONDS,
                retry_strategy=pa.fs.AwsStandardS3RetryStrategy(max_attempts=1) if self.server else retries(),
            )

    def serves(self) -> bool:
        """A forked process shares its parent's relay, unless that is a thread, or it has other keys."""
        is_shared = self._process is not None and aws_keys() == self._keys
        return not self._has_ended and (self._owner == os.getpid() or is_shared)

    def renew_keys(self) -> None:
        if self._process and self._owner == os.getpid():
            with self._renewing:
                if (keys := aws_keys()) != self._keys:
                    self.call("use_keys", keys)
                    self._keys = keys

    def _watch_keys(self) -> None:
        """Fragments, unions and scans that are under way call nothing of ours."""
        while not self._has_ended:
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
        client = self._for_owner if self._owner == os.getpid() else self._for_forks
        return pa.fs.SubTreeFileSystem(f"{signature(self.secret, store, ticket)}/{store}/{ticket}", client)

    def call(self, method: str, *arguments: Any) -> Any:
        if self.server:
            return getattr(self.server, method)(*arguments)
        with contextlib.closing(http.client.HTTPConnection("127.0.0.1", self._port, _PATIENCE_SECONDS)) as connection:
            try:
                connection.request("POST", "/", pickle.dumps((method, arguments)), {"Authorization": self.secret})
                answer = connection.getresponse()
            except ConnectionError:
                self._has_ended = True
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
# The first to have a relay.
_first_process: list[int] = []
_starting = ProcessLock()
_relays: dict[bool, _Relay] = {}
_stores: dict[str, tuple[_Relay, Callable[[], Origin]]] = {}


@functools.lru_cache(1)
def _unpickled(data: bytes) -> Origin:
    origin: Origin = pickle.loads(data)
    return origin


def _relay(*, apart: bool) -> _Relay:
    with _starting:
        if apart not in _relays or not _relays[apart].serves():
            _relays[apart] = _Relay(apart=apart)
        return _relays[apart]


def relayed(origin: Origin, file: Checked) -> pa.fs.FileSystem:
    """Returns a filesystem that has only this file. A filesystem of Python's needs the GIL anyway, and gets a thread."""
    apart = _is_native(origin.filesystem)
    with contextlib.suppress(ConnectionError):
        return _relay(apart=apart).add(origin, file)
    # That relay has been killed, and is now replaced.
    return _relay(apart=apart).add(origin, file)


def renew_keys() -> None:
    """Gives the relay the keys that the environment has now."""
    if relay := _relays.get(True):
        with contextlib.suppress(ConnectionError):
            relay.renew_keys()


def _is_native(filesystem: pa.fs.FileSystem) -> bool:
    if isinstance(filesystem, pa.fs.SubTreeFileSystem):
        return _is_native(filesystem.base_fs)
    return type(filesystem).__module__.startswith("pyarrow.") and filesystem.type_name in ("s3", "gcs", "abfs", "local")


def source_of(filesystem: pa.fs.SubTreeFileSystem) -> tuple[Origin, Checked] | None:
    """Returns what relayed was given, if the filesystem is from it."""
    match filesystem.base_path.split("/"):
        case [_, store, ticket, ""] if store in _stores:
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
