"""A client that has one address, behind which a node freezes or the name servers fail."""

import http.server
import socket
import socketserver
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import pytest

from tamp._nodes import Nodes

CONNECTIONS = 4


class Node(socketserver.ThreadingTCPServer):
    daemon_threads = True

    def __init__(self, host: str, port: int) -> None:
        super().__init__((host, port), Handler)
        self.awake, self.together, self.asked = threading.Event(), threading.Barrier(1), 0
        self.awake.set()
        threading.Thread(target=self.serve_forever, args=(0.01,), daemon=True).start()

    def handle_error(self, _request: object, _address: object) -> None:
        """A client that has left is no error."""


class Handler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    server: Node

    def do_GET(self) -> None:
        self.server.asked += 1
        self.server.together.wait()
        self.server.awake.wait()
        self.wfile.write(b"HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\n{}")


class Name:
    """The name of two nodes. No lookup leaves the process."""

    def __init__(self) -> None:
        first = Node("127.0.0.1", 0)
        self.nodes = [first, Node("127.0.0.2", first.server_address[1])]
        self.answering = threading.Event()
        self.answering.set()
        self.client = Nodes([f"tamp.test:{first.server_address[1]}"], None, None, 60)
        self.client._cluster, self.client._learn_at = 1, float("inf")

    def look_up(self, host: str, port: int | None, *_: object, **__: object) -> list[Any]:
        hosts = [host]
        if host == "tamp.test":
            assert self.answering.wait(30), "a call waited for the name servers"
            hosts = ["127.0.0.1", "127.0.0.2"]
        return [(socket.AF_INET, socket.SOCK_STREAM, 0, "", (found, port)) for found in hosts]


@pytest.fixture
def name(monkeypatch: pytest.MonkeyPatch) -> Iterator[Name]:
    name = Name()
    monkeypatch.setattr(socket, "getaddrinfo", name.look_up)
    yield name
    name.answering.set()
    name.client.close()
    for node in name.nodes:
        node.awake.set()
        node.shutdown()
        node.server_close()


def test_a_client_with_one_address_asks_a_frozen_node_only_once(name: Name) -> None:
    frozen, other = name.nodes
    frozen.together = threading.Barrier(CONNECTIONS)
    with ThreadPoolExecutor(CONNECTIONS) as pool:
        address = name.client._addresses[0]
        list(pool.map(lambda _: name.client._ask(address, "GET", "/", None, 60, 1), range(CONNECTIONS)))
    frozen.together = threading.Barrier(1)
    frozen.awake.clear()
    assert name.client.call("GET", "/") == {}
    assert frozen.asked <= CONNECTIONS + other.asked


def test_a_new_connection_does_not_wait_for_the_name_servers(name: Name) -> None:
    name.client.call("GET", "/")
    name.client.close()
    name.answering.clear()
    assert name.client.call("GET", "/") == {}
