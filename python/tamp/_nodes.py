"""Calls over HTTP/JSON, by the rules for a client in docs/api.md."""

import http.client
import json
import os
import random
import re
import socket
import ssl
import stat
import threading
import time
from collections.abc import Sequence
from pathlib import Path
from typing import Any
from urllib.parse import quote

from ._arguments import name
from ._errors import Error, NoVerdictError, RefusedError
from ._forks import refuse_a_fork
from ._hosts import Host
from ._routes import route_of
from ._trust import Trust

Message = dict[str, Any]

# The nodes of "tamp up". They stand for whatever cluster runs on this machine, which may have only one node.
LOCAL_CLUSTER = "127.0.0.1:7400,127.0.0.1:7401,127.0.0.1:7402"

# A node may be silent for this long. It doubles with each round of failures, in case all are slow.
_FIRST_PATIENCE = 1.0
_MAX_PATIENCE = 16.0
_MAX_IDLE_CONNECTIONS = 8
# A client that is in use asks this often where the members are, and at once if an answer says that they have changed.
_LEARN_EVERY = 5.0
_MEMBERS_HEADER = "Tamp-Members"
_CREATE = "/v1/tables?dropped_id="
# No table has this id, so a request that names it makes none, and only learns the last drop.
_NO_TABLE = 2**64 - 1
# Marks the answer to a change of which an earlier try may have been carried out.
REPEATED = "repeated"


class _TryAgainError(Exception):
    """throttled is the time to wait, if the node said for certain that it did nothing."""

    def __init__(self, reason: str, throttled: float | None = None) -> None:
        super().__init__(reason)
        self.throttled = throttled


class _BareDenialError(_TryAgainError):
    """A status that speaks against the client, with no word from a node that it did nothing."""


class _UndoneError(_TryAgainError):
    """The try was certainly not carried out."""


class _OtherClusterError(_UndoneError):
    """successor says that the node's cluster was restored from the client's."""

    def __init__(self, reason: str, successor: bool) -> None:
        super().__init__(reason)
        self.successor = successor


class Nodes:
    """The coordinators of one cluster. Threads may share it."""

    def __init__(self, addresses: Sequence[str], credential: str | None, ca: str | None, timeout: float) -> None:
        if not addresses or not all(re.fullmatch(r"[^/\s]+:\d{1,5}", address) for address in addresses):
            raise ValueError(f"{addresses!r} are not nodes' addresses; give HOST:PORT, such as 127.0.0.1:7400")
        if ca and not credential:
            raise ValueError("ca is for a secured cluster, which also needs a credential")
        self._given = list(addresses)
        # Those in use. The list is replaced, never changed.
        self._addresses = self._given
        self._learn_at = time.monotonic() + _LEARN_EVERY
        self._members = "0"
        self._learner: threading.Thread | None = None
        self.timeout = timeout
        # Set once the cluster has shown a table with packs.
        self.has_packs = False
        self._headers = {"Content-Type": "application/json", "Tamp-Client": os.urandom(8).hex()}
        # This package commits only what it has uploaded itself, and gives each try its own name.
        self._headers["Tamp-Written-Once"] = "true"
        self._tls = None
        if credential:
            self._headers["Authorization"] = "Bearer " + _read_secret(credential)
            self._tls = Trust(ca)
        # The cluster's id, which every call names so that another cluster refuses it. 0 until it is known.
        self._cluster = 0
        # The ids, in hex, of the clusters that it has been in and of those that they were restored from.
        self._ancestors: set[str] = set()
        # The addresses at which its cluster was found, and those of that cluster's members then.
        self._homes: set[str] = set()
        self._preferred = random.randrange(len(addresses))
        self._hosts: dict[str, Host] = {}
        self._locks: dict[int, threading.Lock] = {}
        # By process too: one that shared a socket with its parent could read the parent's answer.
        self._idle: dict[tuple[int, str], list[http.client.HTTPConnection]] = {}

    @property
    def _lock(self) -> threading.Lock:
        """Each process has its own, since a fork has no thread to release one that was held."""
        return self._locks.setdefault(os.getpid(), threading.Lock())

    def close(self) -> None:
        if learner := self._learner:
            learner.join(_FIRST_PATIENCE)
        with self._lock:
            idle, self._idle = self._idle, {}
        for connections in idle.values():
            for connection in connections:
                connection.close()

    def call(self, method: str, path: str, body: Message | None = None, timeout: float | None = None) -> Message:
        return self.stream(method, path, body, timeout)[0]

    def create_table(self, spec: Message) -> None:
        """Each try names the drop that it follows, so that none can undo a later one."""
        dropped_id = _NO_TABLE
        while True:
            try:
                self.call("POST", f"{_CREATE}{dropped_id}", spec)
                return
            except RefusedError as refusal:
                if refusal.code != "CONFLICT" or (dropped_id != _NO_TABLE and not refusal._dropped_id):
                    raise
                dropped_id = refusal._dropped_id

    def stream(
        self, method: str, path: str, body: Message | None = None, timeout: float | None = None, wait: float = 0
    ) -> list[Message]:
        """Asks one node after another, until one gives a whole answer. wait is how long it may rightly be silent."""
        refuse_a_fork()
        payload = None if body is None else json.dumps(body).encode()
        deadline = time.monotonic() + (timeout or self.timeout)
        at, failures = self._preferred, 0
        troubles: dict[str, str] = {}
        is_trial = path == f"{_CREATE}{_NO_TABLE}" or (body or {}).get("dry_run")
        changes = route_of(method, path).changes and not is_trial
        in_doubt = is_lost = False
        while (left := deadline - time.monotonic()) > 0:
            addresses = self._addresses
            address = addresses[at % len(addresses)]
            rounds = min(failures // len(addresses), 8)
            patience = min(_FIRST_PATIENCE * 2**rounds, _MAX_PATIENCE, left)
            try:
                if is_lost or not self._cluster:
                    self._survey(patience)
                answer = self._ask(address, method, path, payload, patience + wait, self._cluster)
            except Error as error:
                # A table that exists with another spec is not what this call asked for, whoever made it.
                if in_doubt and not (isinstance(error, RefusedError) and error.code == "EXISTS"):
                    raise doubted(error) from None
                raise
            except _TryAgainError as trouble:
                # The last try may have only a millisecond. Its timeout must not hide the reason that the node gave.
                is_cut_short = isinstance(trouble.__cause__, TimeoutError) and time.monotonic() >= deadline
                if not (is_cut_short and address in troubles):
                    troubles[address] = f"{address}: {trouble}"
                is_lost = isinstance(trouble, _OtherClusterError) and (trouble.successor or len(self._ancestors) > 1)
                in_doubt |= changes and trouble.throttled is None and not isinstance(trouble, _UndoneError)
                pause = trouble.throttled
                if pause is None:
                    self._hang_up(address)
                    failures += 1
                    at = self._preferred = (at + 1) % len(addresses)
                    pause = 0 if failures % len(addresses) else min(0.05 * 2**rounds, 0.5)
                time.sleep(max(0, min(pause * random.uniform(1, 1.5), deadline - time.monotonic())))
            else:
                self._learn_if_due(address)
                return [answer[0] | {REPEATED: True}] if in_doubt else answer
        raise NoVerdictError(f'the cluster did not answer in time ({"; ".join(troubles.values())}). See "tamp status"')

    def prefer_another(self) -> None:
        """Has the next call begin with the next node."""
        self._preferred = (self._preferred + 1) % len(self._addresses)

    def _learn_if_due(self, address: str) -> None:
        with self._lock:
            if time.monotonic() < self._learn_at or (self._learner and self._learner.is_alive()):
                return
            self._learn_at = time.monotonic() + _LEARN_EVERY
            learner = threading.Thread(target=self._learn, args=(address,), daemon=True)
            learner.start()
            self._learner = learner

    def _learn(self, address: str) -> None:
        """Once members have changed, adds those that answer at their own addresses, and puts those that left last."""
        listed = self._list_addresses(address)
        if not listed or not int(listed["version"]):
            return
        processes = dict(zip(listed["addresses"], listed.get("processes", []), strict=False))
        members = [a for a in listed["addresses"] if a in self._addresses or self._runs(a, processes.get(a))]
        random.shuffle(members)
        staying = [a for a in self._given if a not in listed["former_addresses"]]
        # A cluster that is restored from this one may be at the first addresses again.
        addresses = list(dict.fromkeys(staying + members + self._given))
        if set(addresses) != set(self._addresses) or address in listed["former_addresses"]:
            self._addresses, self._preferred = addresses, random.randrange(max(len(set(staying + members)), 1))

    def _runs(self, address: str, process: str | None) -> bool:
        """A copy of a cluster lists its original's addresses."""
        own = self._list_addresses(address)
        return own is not None and own.get("process") == process

    def _list_addresses(self, address: str) -> Message | None:
        try:
            return self._ask(address, "GET", "/v1/addresses", None, _FIRST_PATIENCE, self._cluster)[0]
        except (_TryAgainError, Error):
            return None

    def _survey(self, patience: float) -> None:
        """Learns which cluster the addresses are of, or follows one that was restored from it and has replaced it."""
        found: dict[str, Message] = {}
        denial: Error | None = None
        addresses = self._addresses
        for address in addresses[self._preferred :] + addresses[: self._preferred]:
            try:
                status = self._ask(address, "GET", "/v1/status", None, patience, None)[0]
            except _BareDenialError as bare:
                # It counts only until the cluster is known, and so before any change has been carried out.
                denial = RefusedError("DENIED", str(bare))
                continue
            except _TryAgainError:
                continue
            except Error as error:
                denial = error
                continue
            if not status.get("genesis"):
                continue
            found[address], cluster = status, _cluster_of(status)
            # Another cluster may be on the machines of dead members, so a list is enough only if all is well.
            listed = status.get("ready") and _count(status, addresses, found) == len(addresses)
            answered = sum(_cluster_of(other) == cluster for other in found.values())
            if cluster == self._cluster or (not self._cluster and (listed or 2 * answered > len(addresses))):
                self._join(status, found)
                return
        enough = bool(self._cluster) or ",".join(addresses) == LOCAL_CLUSTER
        for status in found.values():
            own = _count(status, addresses, found)
            if not self._cluster and 2 * own > len(addresses):
                self._join(status, found)
                return
            # A stranger may answer at a stray address while the client's own cluster is down, so one is not enough.
            enough = enough or own >= max(2, min(len(addresses) / 2, len(_members_of(status))))
        # An ancestor that answers at most of a copy's addresses has taken over again. One elsewhere may be replaced.
        homes = self._homes.intersection(addresses)
        for status in found.values():
            taken = sum(a in found and _cluster_of(found[a]) == _cluster_of(status) for a in homes)
            if f"{_cluster_of(status):016x}" in self._ancestors and 2 * taken > len(homes):
                self._join(status, found)
                return
        # A restore may be done again, so a cluster that comes from any ancestor may have taken this one's place.
        heirs = {a: s for a, s in found.items() if not self._cluster or _source_of(s) in self._ancestors}
        choices = {a: _cluster_of(s) for a, s in heirs.items()}
        if len(set(choices.values())) > 1:
            places = ", ".join(f"{address} is in {cluster:016x}" for address, cluster in sorted(choices.items()))
            raise RefusedError("CONFLICT", f"the addresses are of different clusters ({places}); give the nodes of one")
        if denial and not found and not self._cluster:
            raise denial
        if enough and heirs:
            self._join(next(iter(heirs.values())), found)

    def _join(self, status: Message, found: dict[str, Message]) -> None:
        self._cluster = _cluster_of(status)
        self._homes = {a for a, s in found.items() if _cluster_of(s) == self._cluster} | set(_members_of(status))
        self._ancestors |= {f"{self._cluster:016x}", _source_of(status)} - {""}

    def _ask(
        self, address: str, method: str, path: str, payload: bytes | None, patience: float, cluster: int | None
    ) -> list[Message]:
        headers = self._headers if cluster is None else self._headers | {"Tamp-Cluster": f"{cluster:016x}"}
        connection = self._connection(address)
        trouble: type[_TryAgainError] = _UndoneError
        try:
            connection.sock = connection.sock or self._connect(address, connection, patience)
            trouble = _TryAgainError
            connection.sock.settimeout(patience)
            connection.request(method, path, payload, headers)
            response = connection.getresponse()
            framed = response.chunked or response.length is not None
            text = response.read()
        except (OSError, http.client.HTTPException) as error:
            connection.close()
            if isinstance(error, ssl.SSLCertVerificationError):
                raise Error(f"{address} is not trusted: {error.verify_message}. Give the cluster's ca.crt") from error
            raise trouble(str(error) or type(error).__name__) from error
        with self._lock:
            if (members := response.getheader(_MEMBERS_HEADER, self._members)) != self._members:
                self._members, self._learn_at = members, 0
            idle = self._idle.setdefault((os.getpid(), address), [])
            if len(idle) < _MAX_IDLE_CONNECTIONS:
                idle.append(connection)
            else:
                connection.close()
        messages = _decode(response.status, text, route_of(method, path).field)
        # Any other answer is one JSON value, which shows its own end.
        if not framed and "result" in messages[0]:
            raise Error(
                f"{address} sent a listing with neither a length nor chunks, so it may be cut short. "
                "Have the proxy speak HTTP/1.1 on both sides"
            )
        return messages

    def _hang_up(self, address: str) -> None:
        """An address may be a load balancer's, or a name for several machines. New connections can reach another."""
        with self._lock:
            idle = self._idle.pop((os.getpid(), address), [])
            self._hosts.setdefault(address, Host()).give_up()
        for connection in idle:
            connection.close()

    def _connect(self, address: str, connection: http.client.HTTPConnection, patience: float) -> socket.socket:
        sock = self._hosts.setdefault(address, Host()).connect(connection.host, connection.port, patience)
        return self._tls.context().wrap_socket(sock, server_hostname=connection.host) if self._tls else sock

    def _connection(self, address: str) -> http.client.HTTPConnection:
        with self._lock:
            if idle := self._idle.get((os.getpid(), address)):
                return idle.pop()
        if self._tls:
            return http.client.HTTPSConnection(address, context=self._tls.context())
        return http.client.HTTPConnection(address)


def _cluster_of(status: Message) -> int:
    return int(status["genesis"]["cluster_id"])


def _members_of(status: Message) -> list[str]:
    """Where the members are now, since an address that one has left may be another cluster's."""
    return list(status.get("addresses", []))


def _count(status: Message, addresses: Sequence[str], found: dict[str, Message]) -> int:
    """How many of the addresses are in a cluster, by their own word or else by its list of members."""
    listed = _members_of(status)
    return sum(_cluster_of(found[a]) == _cluster_of(status) if a in found else a in listed for a in addresses)


def doubted(error: Error) -> Error:
    """Is for an error after an unanswered try, which may have been carried out, and may even be its cause."""
    if isinstance(error, NoVerdictError) or (isinstance(error, RefusedError) and error.code == "BAD_REQUEST"):
        return error
    return NoVerdictError(f"one try went unanswered, and the next: {error}")


def _decode(status: int, text: bytes, field: str = "") -> list[Message]:
    """Only a node's own answer or refusal ends a call. A proxy can give any status and body, even after the node has acted."""
    try:
        messages = [json.loads(line) for line in text.splitlines()]
    except (ValueError, RecursionError):
        messages = []
    if not all(isinstance(message, dict) for message in messages):
        messages = []
    # A stream that fails part-way has already sent its 200.
    if status == 200 and messages and all(field in m if field else "error" not in m for m in messages):
        return messages
    error = messages[-1].get("error", messages[-1]) if messages else {}
    reason = f"HTTP {status} {text[:300].decode(errors='replace')}".strip()
    match error:
        case {"message": str(reason), "details": [{"@type": "type.googleapis.com/tamp.v1.Refusal"} as refusal]}:
            code = refusal["code"].removeprefix("REFUSAL_CODE_")
        case {"message": str(reason)}:
            raise _TryAgainError(reason)
        case _:
            raise (_BareDenialError if status in (400, 401, 403) else _TryAgainError)(reason)
    if code == "OTHER_CLUSTER":
        raise _OtherClusterError(reason, refusal["successor"])
    if code == "THROTTLED":
        raise _TryAgainError(reason, throttled=max(int(refusal["retry_after_ms"]) / 1000, 0.01))
    raise RefusedError(code, reason, int(refusal.get("dropped_id", 0)))


def _source_of(status: Message) -> str:
    """Returns the id of the cluster from whose backup this one was restored, or ""."""
    return str(status["genesis"]["restored_from"]).partition("-")[0]


def _read_secret(path: str) -> str:
    """No error quotes the secret, also when it is given in place of its file."""
    form = re.compile(r"tamp_[0-9a-f]{64}")
    if form.fullmatch(path.strip()):
        raise ValueError("credential names a file that holds the secret, and is not the secret itself")
    mode = Path(path).stat().st_mode
    if stat.S_ISREG(mode) and mode & 0o007 and os.name == "posix":
        raise ValueError(f"{path} should be private, but is open to every user; run chmod 600 on it")
    secret = Path(path).read_text(encoding="ascii", errors="replace").strip()
    if not form.fullmatch(secret):
        raise ValueError(f'{path} is not a credential; make one with "tamp credential create"')
    return secret


def table_path(table: str) -> str:
    # A bare "." or ".." would be taken for a step in the path.
    return "/v1/tables/" + quote(name("table", table), safe="").replace(".", "%2E")
