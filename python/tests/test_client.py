import contextlib
import http.server
import json
import os
import re
import socket
import subprocess
import sys
import threading
import time
from collections.abc import Callable
from datetime import datetime, timedelta, timezone
from pathlib import Path
from typing import Any
from unittest import mock

import pyarrow as pa
import pytest

import tamp
from tamp import _nodes, _store, _writing

ROWS = pa.table({"k": [2, 1], "v": ["b", "a"]})
Command = Callable[..., str]


def count(client: tamp.Client, table: str) -> int:
    with client.snapshot(table) as snapshot:
        return int(snapshot.dataset().to_table().num_rows)


@pytest.fixture
def events(client: tamp.Client, table: str) -> str:
    client.create_table(table, ROWS.schema, sort_by=["k"])
    return table


def test_a_replayed_append_adds_nothing(client: tamp.Client, events: str) -> None:
    assert count(client, events) == 0
    assert client.append(events, ROWS, producer="a&b", sequence=1) == tamp.Appended(1)
    assert client.append(events, ROWS, producer="a&b", sequence=1).duplicate
    with pytest.raises(tamp.RefusedError, match="2 is next"):
        client.append(events, ROWS, producer="a&b", sequence=3)
    assert (client.sequence(events, "a&b"), count(client, events)) == (1, 2)


def test_other_rows_under_a_used_sequence_are_an_error(client: tamp.Client, events: str) -> None:
    for sequence in range(1, 36):
        client.append(events, ROWS, producer="p", sequence=sequence)
    others = pa.table({"k": [2, 1], "v": ["x", "y"]})
    for sequence, rows in (35, others), (2, others), (2, ROWS):
        with pytest.raises(tamp.SequenceUsedError, match="cannot tell"):
            client.append(events, rows, producer="p", sequence=sequence)
    with pytest.raises(tamp.RefusedError, match="other cells"):
        client.append(events, ROWS, producer="p", sequence=35, window=1)
    assert client.append(events, ROWS, producer="p", sequence=35).duplicate
    assert count(client, events) == 70


def test_a_snapshot_whose_pin_cannot_be_renewed_is_lost_in_time(
    client: tamp.Client, events: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    client.append(events, ROWS)
    with client.snapshot(events) as snapshot, monkeypatch.context() as patch:
        patch.setattr(client._nodes, "call", mock.Mock(side_effect=tamp.NoVerdictError("cut off")))
        later = time.monotonic() + 601
        patch.setattr("tamp._lease.time", mock.Mock(monotonic=lambda: later))
        with pytest.raises(tamp.Error, match="out of reach"):
            snapshot.dataset()


def test_an_empty_batch_uses_up_its_sequence(client: tamp.Client, events: str) -> None:
    assert not client.append(events, ROWS.slice(0, 0), producer="p", sequence=1).duplicate
    client.append(events, ROWS, producer="p", sequence=2)
    assert count(client, events) == 2


def test_a_snapshot_is_never_of_another_table_than_its_pin(
    client: tamp.Client, events: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    stream = client._nodes.stream

    def swap_first(method: str, path: str, *args: Any, **options: Any) -> Any:
        if "/files" in path:
            monkeypatch.undo()
            old = client._nodes.call("GET", f"/v1/tables/{events}")["table"]["id"]
            client._nodes.call("DELETE", f"/v1/tables/{events}?id={old}")
            client.create_table(events, ROWS.schema, sort_by=["k"])
        return stream(method, path, *args, **options)

    monkeypatch.setattr(client._nodes, "stream", swap_first)
    with pytest.raises(tamp.Error, match="dropped and made again"):
        client.snapshot(events)


@pytest.mark.parametrize(
    ("rows", "cause"),
    [
        (ROWS.slice(0, 0), "no rows"),
        (pa.table({"v": ["a"]}), 'lacks sort column "k"'),
        (pa.table({"k": [1], "v": [1]}), "is int64, but the table's is string; cast it to string"),
        (ROWS.append_column("day", pa.array([0, 1], pa.date64())), "cannot hold exactly"),
        (ROWS.append_column("v", ROWS["v"]), "two columns"),
        (ROWS.append_column("s", pa.array([{}, {}])), "has no fields"),
    ],
    ids=range(6),
)
def test_bad_rows_are_refused_with_the_cause(client: tamp.Client, events: str, rows: pa.Table, cause: str) -> None:
    with pytest.raises(tamp.BadDataError, match=cause):
        client.append(events, rows)
    with client.snapshot(events) as snapshot:
        assert (snapshot.files, snapshot.schema) == ([], ROWS.schema)


def test_keys_may_take_4096_bytes(client: tamp.Client, table: str) -> None:
    client.create_table(table, ROWS.schema, sort_by=["k", "v"])
    client.append(table, pa.table({"k": [1], "v": ["\0" + "x" * 4082]}))
    with pytest.raises(tamp.BadDataError, match="4097 bytes"):
        client.append(table, pa.table({"k": [1, 2, 3], "v": ["a", "\0" + "x" * 4083, "z"]}))


def test_large_appends_split_between_keys(client: tamp.Client, command: Command, table: str) -> None:
    rows = pa.table(
        {"k": [str(i % 50) if i % 7 else None for i in range(20_000)], "v": [str(i) for i in range(20_000)]}
    )
    client.create_table(table, rows.schema, sort_by=["k"], policy={"target_file_bytes": 4000})
    client.append(table, rows)
    with client.snapshot(table) as snapshot:
        assert len(snapshot.files) > 3
        assert snapshot.dataset().to_table() == rows.sort_by("k")
    assert len(command("scan", table).splitlines()) == 20_000


@pytest.mark.parametrize("name", ["..", "a/b c?d#é%2F:e"])
def test_names_stay_text(client: tamp.Client, name: str) -> None:
    client.create_table(name, ROWS.schema, sort_by=["k"])
    for window in (-1, 0, 1):
        client.append(name, ROWS, partition="x&y", window=window)
    with client.snapshot(name, partition="x&y", max_window=0) as snapshot, snapshot.duckdb() as db:
        assert [file.window for file in snapshot.files] == [-1, 0]
        assert db.sql(f'SELECT count(*) FROM "{name}"').fetchall() == [(4,)]


def test_a_table_cannot_be_created_with_another_order(client: tamp.Client, events: str) -> None:
    with pytest.raises(tamp.RefusedError, match="is sorted by"):
        client.create_table(events, ROWS.schema, sort_by=["v"])


@pytest.mark.parametrize("lost", [1, 10**9])
def test_a_lost_answer_is_no_verdict(
    client: tamp.Client, events: str, lost: int, monkeypatch: pytest.MonkeyPatch
) -> None:
    ask = _nodes.Nodes._ask
    commits = 0

    def lossy(nodes: _nodes.Nodes, address: str, method: str, path: str, *rest: Any) -> list[_nodes.Message]:
        nonlocal commits
        answer = ask(nodes, address, method, path, *rest)
        if b'"commit"' in (rest[0] or b"") and (commits := commits + 1) <= lost:
            raise _nodes._TryAgainError("lost")
        return answer

    monkeypatch.setattr(_nodes.Nodes, "_ask", lossy)
    if lost == 1:
        assert client.append(events, ROWS) == tamp.Appended(1)
    else:
        with pytest.raises(tamp.NoVerdictError, match="may or may not"), tamp.Client(timeout=3) as hasty:
            hasty.append(events, ROWS)
    assert count(client, events) == 2


def test_a_slow_upload_keeps_its_lease(client: tamp.Client, events: str, monkeypatch: pytest.MonkeyPatch) -> None:
    put, keys = _store.Store.put, []

    def slow(store: _store.Store, key: str, data: pa.Buffer) -> str:
        keys.append(key)
        time.sleep(7)
        return put(store, key, data)

    monkeypatch.setattr(_store.Store, "put", slow)
    client.append(events, ROWS)
    assert (len(keys), count(client, events)) == (1, 2)


def test_a_late_append_takes_another_lease(client: tamp.Client, events: str, monkeypatch: pytest.MonkeyPatch) -> None:
    upload = _writing.Writer._upload

    def expire_once(self: _writing.Writer, lease: Any, name: str, part: Any) -> _nodes.Message:
        monkeypatch.undo()
        self._nodes.call("POST", "/v1/release", {"token": lease.granted["token"]})
        return upload(self, lease, name, part)

    monkeypatch.setattr(_writing.Writer, "_upload", expire_once)
    assert client.append(events, ROWS) == tamp.Appended(1)
    assert count(client, events) == 2


def test_a_silent_node_is_left(events: str) -> None:
    with socket.create_server(("127.0.0.1", 0)) as silent:
        cluster = f"127.0.0.1:{silent.getsockname()[1]},{os.environ['TAMP_CLUSTER']}"
        with tamp.Client(cluster) as client:
            client._nodes._preferred = 0
            assert client.append(events, ROWS) == tamp.Appended(1)


@pytest.mark.parametrize("rest", [b'{"error":{"code":14,"message":"gone"}}', b'{"result":{"ru'])
def test_part_of_a_listing_is_not_used(rest: bytes) -> None:
    with pytest.raises(_nodes._TryAgainError):
        _nodes._decode(200, b'{"result":{"runs":[]}}\n' + rest)


def test_a_snapshot_of_a_backup_outlives_its_table(client: tamp.Client, command: Command, events: str) -> None:
    client.append(events, ROWS)
    backup = command("backup", "create").strip()
    client.append(events, ROWS)
    assert "dropped" in command("table", "drop", events, "--yes")
    with client.snapshot(events, backup=backup) as snapshot:
        assert snapshot.dataset().to_table() == ROWS.sort_by("k")
    with pytest.raises(tamp.RefusedError, match="has no table"):
        client.snapshot("never made", backup="latest")


def test_a_snapshot_of_a_backup_outlives_the_backup(client: tamp.Client, command: Command, events: str) -> None:
    client.append(events, ROWS)
    backup, threads = command("backup", "create").strip(), set(threading.enumerate())
    with client.snapshot(events, backup=backup) as snapshot:
        # A pin is all that keeps the files once the backup has gone.
        assert "tamp-lease" in [thread.name for thread in set(threading.enumerate()) - threads]
        assert "Deleted" in command("backup", "delete", backup, "--yes")
        assert snapshot.dataset().to_table() == ROWS.sort_by("k")


def test_a_snapshot_of_a_past_time_outlives_its_table(client: tamp.Client, command: Command, events: str) -> None:
    def now() -> datetime:
        time.sleep(0.3)
        at = datetime.now(timezone(timedelta(hours=5, minutes=30)))
        time.sleep(0.3)
        return at

    empty = now()
    client.append(events, ROWS)
    then = now()
    # Another pin keeps the files until then, whatever the delete delay.
    with client.snapshot(events):
        client.append(events, ROWS)
        assert "dropped" in command("table", "drop", events, "--yes")
        past = client.snapshot(events, at=then)
    with past:
        assert past.dataset().to_table() == ROWS.sort_by("k")
    with client.snapshot(events, at=empty.isoformat()) as snapshot:
        assert not snapshot.files
    with pytest.raises(ValueError, match="has no zone"):
        client.snapshot(events, at=then.replace(tzinfo=None))
    with pytest.raises(tamp.RefusedError, match="either that or a time"):
        client.snapshot(events, at=then, backup="latest")


def test_a_closed_snapshot_gives_no_dataset(client: tamp.Client, events: str) -> None:
    with client.snapshot(events) as snapshot:
        pass
    with pytest.raises(tamp.Error, match="is closed"):
        snapshot.dataset()


def test_roles_and_certificates(client: tamp.Client, command: Command, events: str, tmp_path: Path) -> None:
    for role in ("reader", "writer"):
        assert "failed" not in command("credential", "create", role, "--role", role, "--out", str(tmp_path / role))
    wider = ROWS.append_column("new", ROWS["k"])
    with tamp.Client(credential=tmp_path / "writer") as writer, tamp.Client(credential=tmp_path / "reader") as reader:
        writer.append(events, ROWS)
        writer.append(events, wider)
        with pytest.raises(tamp.RefusedError, match="needs writer"):
            reader.append(events, ROWS)
        assert count(reader, events) == 4
    (tmp_path / "reader").chmod(0o644)
    with pytest.raises(ValueError, match="chmod 600"):
        tamp.Client(credential=tmp_path / "reader")
    with pytest.MonkeyPatch.context() as patch:
        patch.delenv("TAMP_CA")
        with pytest.raises(tamp.Error, match="not trusted"), tamp.Client() as distrustful:
            distrustful.sequence(events, "p")
        patch.delenv("TAMP_CREDENTIAL")
        with pytest.raises(tamp.RefusedError, match="secured"), tamp.Client() as plain:
            plain.sequence(events, "p")


def test_the_trusted_certificates_follow_their_file(command: Command, events: str, tmp_path: Path) -> None:
    assert "failed" not in command("secure", str(tmp_path), "--hosts", "127.0.0.1")
    ca, right = tmp_path / "ca.crt", Path(os.environ["TAMP_CA"]).read_text()
    with tamp.Client(ca=ca) as client:
        with pytest.raises(tamp.Error, match="not trusted"):
            client.sequence(events, "p")
        for text in (right, "half of a copy"):
            ca.write_text(text)
            client._nodes.close()
            assert not client.sequence(events, "p")


@pytest.mark.parametrize(
    ("host", "region"),
    [
        ("s3.eu-west-1.amazonaws.com", "eu-west-1"),
        ("s3-fips.dualstack.us-gov-east-1.amazonaws.com", "us-gov-east-1"),
        ("bucket.vpce-1a2b.s3.ap-south-1.vpce.amazonaws.com", "ap-south-1"),
        ("s3.cn-north-1.amazonaws.com.cn", "cn-north-1"),
        ("s3.amazonaws.com", "us-east-1"),
        ("127.0.0.1", "us-east-1"),
    ],
)
def test_the_region_comes_from_the_endpoint(host: str, region: str) -> None:
    assert _store._region_of(host) == region


@pytest.mark.parametrize(("kind", "key"), [("AES256", ""), ("aws:kms", "none"), ("aws:kms", "alias/tamp")])
def test_every_upload_asks_for_the_clusters_encryption(kind: str, key: str) -> None:
    stored: dict[str, bytes] = {}

    class Bucket(http.server.BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def do_PUT(self) -> None:
            body, header = self.rfile.read(int(self.headers["Content-Length"])), "x-amz-server-side-encryption"
            asked = self.headers[header], self.headers[f"{header}-aws-kms-key-id"]
            allowed = asked == (kind, key if "/" in key else None) and "denied" not in self.path
            if allowed:
                stored[self.path] = body
            self.answer(200 if allowed else 403, 0)

        def do_HEAD(self) -> None:
            self.answer(200, len(stored[self.path]))

        def answer(self, status: int, length: int) -> None:
            self.send_response(status)
            self.send_header("Content-Length", str(length))
            self.end_headers()

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Bucket) as bucket:
        threading.Thread(target=bucket.serve_forever, args=[0.01], daemon=True).start()
        endpoint = f"http://127.0.0.1:{bucket.server_port}"
        settings = {"endpoint": endpoint, "bucket": "b", "region": "", "encryption": kind, "encryption_key": key}
        store = _store.Store(settings)
        store.put("key", pa.py_buffer(b"rows"))
        with pytest.raises(tamp.Error, match="an upload failed"):
            store.put("denied", pa.py_buffer(b"rows"))
        _store.Store(settings, store.filesystem).put("given", pa.py_buffer(b"rows"))
        bucket.shutdown()
    assert stored == {"/b/key": b"rows", "/b/given": b"rows"}


# os.putenv reaches the AWS SDK but not os.environ. So the package sees no configuration, while a probe goes to the mock.
PROBE = """
import os, sys, pyarrow as pa, tamp
(os.environ.__setitem__ if sys.argv[1] == "configured" else os.putenv)("AWS_EC2_METADATA_SERVICE_ENDPOINT", sys.argv[2])
try:
    tamp.Client().append(sys.argv[3], pa.table({"k": [1]}))
except tamp.Error as error:
    print(error, os.environ.get("AWS_EC2_METADATA_DISABLED"))
"""


@pytest.mark.parametrize("metadata", ["configured", "not"])
def test_instance_metadata_is_asked_only_if_configured(events: str, metadata: str, tmp_path: Path) -> None:
    asked = []

    class Mock(http.server.BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            asked.append(self.path)
            self.send_error(404)

        do_PUT = do_GET

    env = {name: value for name, value in os.environ.items() if not name.startswith("AWS_")} | {"HOME": str(tmp_path)}
    with http.server.HTTPServer(("127.0.0.1", 0), Mock) as mock:
        threading.Thread(target=mock.serve_forever, daemon=True).start()
        args = [sys.executable, "-c", PROBE, metadata, f"http://127.0.0.1:{mock.server_port}", events]
        out = subprocess.run(args, env=env, capture_output=True, text=True, check=True).stdout
        mock.shutdown()
    assert "an upload failed" in out and out.endswith(" None\n")
    assert bool(asked) == (metadata == "configured")


def test_a_client_follows_a_moved_store_unless_its_filesystem_cannot() -> None:
    old, new = ({"store": {"endpoint": f"http://127.0.0.1:{p}", "region": "", "bucket": f"b{p}"}} for p in (1, 2))
    stores = _store.Stores(None)
    assert stores.of(old) is stores.of(old)
    assert stores.of(new).bucket == "b2"
    stores = _store.Stores(pa.fs.LocalFileSystem())
    stores.of(old)
    with pytest.raises(tamp.Error, match="has moved"):
        stores.of(new)


def test_a_filesystem_that_leads_to_another_store_commits_nothing(
    tmp_path: Path, events: str, command: Command
) -> None:
    # From here on the cluster says that its store may have moved.
    store = json.loads(command("config", "--json"))["store"]
    for endpoint in (store["endpoint"].replace("127.0.0.1", "localhost"), store["endpoint"]):
        assert "failed" not in command("config", "set", "--store-endpoint", endpoint, "--allow-missing")

    class Elsewhere(pa.fs.FSSpecHandler):  # type: ignore[misc]
        def open_output_stream(self, path: str, metadata: object) -> pa.NativeFile:
            return pa.OSFile(str(tmp_path / "upload"), "w")

        def get_file_info(self, paths: list[str]) -> list[pa.fs.FileInfo]:
            return [pa.fs.LocalFileSystem().get_file_info(str(tmp_path / "upload"))]

        def get_type_name(self) -> str:
            return "elsewhere"

    with (
        tamp.Client(filesystem=pa.fs.PyFileSystem(Elsewhere(None))) as stale,
        pytest.raises(tamp.Error, match="has moved"),
    ):
        stale.append(events, ROWS)
    with tamp.Client(filesystem=_store.Store(store).filesystem) as current:
        current.append(events, ROWS)
        assert count(current, events) == 2


@pytest.mark.parametrize("told", [True, False])
def test_a_client_learns_the_member_that_replaces_its_own(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, command: Command, told: bool
) -> None:
    for name in ("TAMP_CLUSTER", "TAMP_CREDENTIAL", "TAMP_CA"):
        monkeypatch.delenv(name)
    # Either the answers tell it, or they are as an earlier release's and it asks when it is time.
    monkeypatch.setattr(_nodes, "_LEARN_EVERY", 3600 if told else 0)
    if not told:
        monkeypatch.setattr(_nodes, "_MEMBERS_HEADER", "None")
    with contextlib.ExitStack() as stack:

        def start(name: str) -> str:
            args = [os.environ["RUN_AS_TAMP"], "server", "--data", str(tmp_path / name), "--listen", "127.0.0.1:0"]
            server = stack.enter_context(subprocess.Popen(args, stderr=subprocess.PIPE, text=True))
            stack.callback(server.kill)
            assert server.stderr
            return next(m[1] for line in server.stderr if (m := re.search(r"listening address=(\S+)", line)))

        old, new = start("old"), start("new")
        assert "failed" not in command("init", old, "--metadata-only")
        client = stack.enter_context(tamp.Client(old))
        assert "Done" in command("node", "add", new, "--cluster", old)
        deadline = time.monotonic() + 60
        while new not in client._nodes._addresses and time.monotonic() < deadline:
            client._nodes.call("GET", "/v1/status")
        assert "Done" in command("node", "remove", "n1", "--cluster", new)
        client.create_table("t", ROWS.schema, sort_by=["k"])
        assert client.sequence("t", "p") == 0


def test_a_client_follows_a_restore_that_is_done_again(monkeypatch: pytest.MonkeyPatch) -> None:
    nodes = _nodes.Nodes(["127.0.0.1:1"], None, None, 0.5)
    genesis: dict[str, object] = {"members": [{"address": "127.0.0.1:1"}]}

    def ask(address: str, method: str, path: str, payload: object, patience: float, named: int | None) -> object:
        if named not in (None, genesis["cluster_id"]):
            raise _nodes._OtherClusterError("another cluster", False)
        return [{"genesis": genesis}]

    monkeypatch.setattr(nodes, "_ask", ask)
    for cluster, source in (2, 1), (3, 1), (4, 2):
        genesis |= {"cluster_id": cluster, "restored_from": f"{source:016x}-20260102T150405.000Z"}
        nodes.call("GET", "/v1/tables/t")
    genesis |= {"cluster_id": 1, "restored_from": ""}  # The original takes over again.
    nodes.call("GET", "/v1/tables/t")
    genesis |= {"cluster_id": 5, "restored_from": f"{9:016x}-20260102T150405.000Z"}
    with pytest.raises(tamp.NoVerdictError):
        nodes.call("GET", "/v1/tables/t")


def test_an_append_whose_table_is_replaced_declares_only_under_its_new_lease(
    client: tamp.Client, events: str, command: Command, monkeypatch: pytest.MonkeyPatch
) -> None:
    upload = client._writer._upload

    def replace_table(*args: Any) -> Any:
        monkeypatch.undo()
        assert "failed" not in command("table", "drop", events, "--yes")
        client.create_table(events, ROWS.schema, sort_by=["v"])
        return upload(*args)

    monkeypatch.setattr(client._writer, "_upload", replace_table)
    # Its first lease is late, and the second is of the new table.
    client.append(events, ROWS.append_column("extra", pa.array([1, 2])))
    assert count(client, events) == 2


def test_another_cluster_refuses_a_client(table: str) -> None:
    with tamp.Client(os.environ["TAMP_CLUSTER"], timeout=2) as client:
        client._nodes._cluster = 0xAB
        with pytest.raises(tamp.NoVerdictError, match="not in the client's cluster"):
            client.sequence(table, "p")


def test_a_client_whose_cluster_is_down_joins_no_stranger(table: str) -> None:
    # Sockets that are bound and do not listen stand for the client's own nodes.
    with socket.socket() as first, socket.socket() as second:
        addresses = [os.environ["TAMP_CLUSTER"].split(",")[0]]
        for down in (first, second):
            down.bind(("127.0.0.1", 0))
            addresses.append(f"127.0.0.1:{down.getsockname()[1]}")
        with (
            tamp.Client(addresses, timeout=1) as client,
            pytest.raises(tamp.NoVerdictError, match="most of its addresses"),
        ):
            client.sequence(table, "p")


def test_each_append_of_a_flush_has_its_own_outcome(client: tamp.Client, table: str) -> None:
    names = [f"{table}-{i}" for i in range(20)]
    for name in names:
        client.create_table(name, ROWS.schema, sort_by=["k"])
    appends = [tamp.Append(name, ROWS, producer="p", sequence=1) for name in names]
    assert client.flush(appends[:10]) == [tamp.Appended(1)] * 10

    bad = [
        tamp.Append("absent", ROWS),
        tamp.Append(names[0], pa.table({"k": ["text"]})),
        tamp.Append(names[0], ROWS, producer="q", sequence=5),
    ]
    with pytest.raises(tamp.FlushError, match="3 of 23") as failure:
        client.flush(bad + appends)
    outcomes = failure.value.outcomes
    assert [type(outcome) for outcome in outcomes[:3]] == [tamp.RefusedError, tamp.BadDataError, tamp.RefusedError]
    assert outcomes[3:] == [tamp.Appended(None)] * 10 + [tamp.Appended(1)] * 10
    assert [count(client, name) for name in names] == [2] * 20
    with pytest.raises(ValueError, match="any order"):
        client.flush(appends[:1] * 2)


def test_files_prints_keys_as_values(client: tamp.Client, table: str, command: Command) -> None:
    rows = pa.table({"host": ["web", "db"], "at": pa.array([1, 2], pa.timestamp("ms", "UTC"))})
    client.create_table(table, rows.schema, sort_by=["host", "at"])
    client.append(table, rows)
    assert " db,1970-01-01T00:00:00.002Z  web,1970-01-01T00:00:00.001Z " in command("files", table)
