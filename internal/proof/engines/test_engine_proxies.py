"""Every call, with a proxy that gives its own answers before the catalog or behind it."""

import http.server
import itertools
import os
import threading
from collections.abc import Callable, Iterator
from typing import Any

import pyarrow as pa
import pytest
import requests
from pyiceberg.types import LongType
from readers import catalog, cli, planning_catalog, publish, until
from test_engine_writes import ids_of

SCHEMA = pa.schema({"id": pa.int64()})
# None stands for a connection that is closed.
Answer = tuple[int, bytes] | None
STATUSES = [200, 400, 401, 403, 404, 409, 413, 429, 500, 502, 503, 504]
FAULTS: list[Answer] = [None, *zip(STATUSES, itertools.cycle([b"", b"<html>No</html>", b'{"error": "text"}']))]


class Front(http.server.ThreadingHTTPServer):
    """While it has a fault, that answers each POST, before the catalog has acted or after."""

    def __init__(self) -> None:
        super().__init__(("127.0.0.1", 0), Handler)
        self.fault: tuple[Answer, bool] | None = None
        self.posts: list[Callable[[], tuple[int, bytes]]] = []
        self.session = requests.Session()


class Handler(http.server.BaseHTTPRequestHandler):
    server: Front

    def serve(self) -> None:
        front, method, url = self.server, self.command, os.environ["CATALOG"] + self.path
        body, headers = self.rfile.read(int(self.headers.get("Content-Length", 0))), dict(self.headers)

        def forward() -> tuple[int, bytes]:
            response = front.session.request(method, url, data=body, headers=headers | {"Host": url.split("/")[2]})
            return response.status_code, response.content

        if method == "POST":
            front.posts.append(forward)
        if method == "POST" and front.fault:
            answer, acted = front.fault
            if acted:
                forward()
        else:
            answer = forward()
        if answer:
            self.send_response_only(answer[0])
            self.send_header("Content-Length", str(len(answer[1])))
            self.end_headers()
            self.wfile.write(answer[1])

    do_GET = do_HEAD = do_POST = serve


@pytest.fixture
def front(monkeypatch: pytest.MonkeyPatch) -> Iterator[Front]:
    with Front() as front, front.session:
        threading.Thread(target=front.serve_forever, args=[0.01], daemon=True).start()
        monkeypatch.setenv("FRONT", f"http://127.0.0.1:{front.server_port}")
        yield front
        front.shutdown()


def column_and_row(table: Any, number: int) -> Any:
    transaction = table.transaction()
    transaction.update_schema().add_column(f"c{number}", LongType()).commit()
    transaction.append(pa.table({"id": [number], f"c{number}": [number]}))
    return transaction


def test_a_repeat_after_a_proxys_answer_lands_once(name: str, front: Front) -> None:
    table = catalog("FRONT").create_table(("default", name), SCHEMA)
    for number, fault in enumerate(itertools.product(FAULTS, [False, True])):
        transaction, front.fault = column_and_row(table, number), fault
        with pytest.raises(Exception, match="."):
            transaction.commit_transaction()
        front.fault = None
        assert table.scan().count() == number
        transaction.commit_transaction()
        assert (table.scan().count(), len(table.schema().fields)) == (number + 1, number + 2)
    creation, *commits = (repeat() for repeat in front.posts)
    assert creation[0] == 409
    assert [answer for answer in commits if answer[0] != 200 and b"CommitStateUnknown" not in answer[1]] == []
    assert ids_of(name) == list(range(2 * len(FAULTS)))


def test_a_late_repeat_of_a_new_column_is_not_told_that_it_failed(name: str, front: Front) -> None:
    publish(name, SCHEMA, "--iceberg-blind-appends")
    for column in "ab":
        catalog("FRONT").load_table(("default", name)).update_schema().add_column(column, LongType()).commit()
    earlier, last = (repeat() for repeat in front.posts)
    assert b"CommitStateUnknown" in earlier[1] and last[0] == 200


def test_a_late_repeat_of_a_new_column_fails_its_requirement(name: str, front: Front) -> None:
    publish(name, SCHEMA)
    for column in "ab":
        catalog("FRONT").load_table(("default", name)).update_schema().add_column(column, LongType()).commit()
    assert [repeat()[0] for repeat in front.posts] == [409, 409]
    assert catalog().load_table(("default", name)).schema().column_names == ["id", "a", "b"]


def test_late_copies_leave_a_successor_alone(name: str, front: Front) -> None:
    column_and_row(catalog("FRONT").create_table(("default", name), SCHEMA), 0).commit_transaction()
    cli("table", "drop", name, "--yes")
    successor = catalog().create_table(("default", name), SCHEMA)
    assert [repeat()[0] for repeat in front.posts] == [409, 409]
    assert (successor.refresh().schema().column_names, ids_of(name)) == (["id"], [])


def test_no_answer_of_a_proxy_behind_the_catalog_ends_a_call(name: str) -> None:
    address = os.environ["PROXIED"]
    until(lambda: requests.get(address + "/healthz").ok)
    numbers = range(int(requests.get(address + "/fault/0").text))
    for number in numbers:
        requests.get(f"{address}/fault/{number}").raise_for_status()
        proxied, identifier = planning_catalog("PROXIED"), (name, str(number))
        proxied.create_namespace(name)
        table = proxied.create_table(identifier, SCHEMA)
        requests.get(f"{address}/fault/{number}").raise_for_status()
        column_and_row(table, number).commit_transaction()
        assert proxied.table_exists(identifier) and proxied.namespace_exists(name)
        assert identifier in proxied.list_tables(name) and (name,) in proxied.list_namespaces()
        assert "location" in proxied.load_namespace_properties(name)
        loaded = proxied.load_table(identifier)
        scan = loaded.scan(snapshot_id=loaded.current_snapshot().snapshot_id)
        assert scan.to_arrow().to_pylist() == [{"id": number, f"c{number}": number}]
        path = f"{address}/v1/namespaces/{name}/tables/{number}"
        assert requests.post(path + "/metrics", json={}).ok and requests.delete(path + "/plan/any").ok
    assert len(requests.get(address + "/v1/config").json()["endpoints"]) == 12, "make the new call above too"
    requests.get(address + "/repeat").raise_for_status()
    assert [ids_of(f"{name}/{number}") for number in numbers] == [[number] for number in numbers]
