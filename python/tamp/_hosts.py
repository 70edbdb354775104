"""Connections to a name that may have several machines, or slow name servers."""

import socket
import threading

# Every connection looks its name up again, and waits this long before it makes do with the last answer.
_FRESH_PATIENCE = 0.1


class Host:
    """What is known of one name. Threads may share it."""

    def __init__(self) -> None:
        self._addresses: list[str] = []
        self._failure = OSError("the name has no address")
        self._looking: threading.Thread | None = None
        self._latest = ""
        # Those that were given up, the longest ago first.
        self._failed: list[str] = []

    def give_up(self) -> None:
        """Puts the machine that was last connected to at the end of the line."""
        self._failed = [a for a in self._failed if a != self._latest and a in self._addresses] + [self._latest]

    def connect(self, name: str, port: int, patience: float) -> socket.socket:
        if not self._addresses:
            self._look_up(name)
        elif self._addresses != [name]:
            self._refresh(name)
        failure, failed = self._failure, self._failed
        for address in sorted(self._addresses, key=lambda a: failed.index(a) if a in failed else -1):
            self._latest = address
            try:
                sock = socket.create_connection((address, port), patience)
            except OSError as error:
                failure = error
                self.give_up()
            else:
                sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                return sock
        raise failure

    def _refresh(self, name: str) -> None:
        looking = self._looking
        if not looking or not looking.is_alive():
            looking = threading.Thread(target=self._look_up, args=(name,), daemon=True)
            try:
                looking.start()
            except RuntimeError:  # The program is ending.
                return
            self._looking = looking
        looking.join(_FRESH_PATIENCE)

    def _look_up(self, name: str) -> None:
        try:
            self._addresses = [str(found[4][0]) for found in socket.getaddrinfo(name, None, type=socket.SOCK_STREAM)]
        except OSError as error:
            self._failure = error
