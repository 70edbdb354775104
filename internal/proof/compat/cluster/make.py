"""Makes v1.zip and v1.json: the data folders of three coordinators of the first release, and what they served.

    python3 make.py PATH_OF_THAT_RELEASES_TAMP FIRST_PORT

Each member saves snapshots at its own pace, one is killed early, and the last write has no majority.
The log holds commands that later releases judge otherwise. Never make the files again: add others.
"""

import base64
import contextlib
import json
import os
import signal
import subprocess
import sys
import tempfile
import time
import urllib.request
import zipfile
from pathlib import Path
from typing import Any

TAMP, PORT = sys.argv[1], int(sys.argv[2])
ADDRESSES = [f"127.0.0.1:{PORT + i}" for i in range(3)]
SNAPSHOT_FLOORS = [20_000, 65_000, 1 << 30]
TABLES = ["events", "hours", "exported", "reordered"]


def call(method: str, path: str, body: object = None, timeout: float = 20) -> Any:
    data = None if body is None else json.dumps(body).encode()
    request = urllib.request.Request(
        f"http://{ADDRESSES[0]}/v1/{path}", data, {"Content-Type": "application/json"}, method=method
    )
    with urllib.request.urlopen(request, timeout=timeout) as response:
        return json.load(response)


def run_of(lease: Any, name: object, rows: int, window: int = 0) -> object:
    key = base64.b64encode(b"key").decode()
    file = {
        "path": f"{lease['prefix']}{name}-0123456789.rows",
        "bytes": 100 * rows,
        "rows": rows,
        "min_key": key,
        "max_key": key,
    }
    return {"window": window, "files": [file]}


def ingest(table: str, windows: list[int], rows: int = 1, **more: object) -> None:
    lease = call("POST", f"tables/{table}/ingests", {})
    runs = [run_of(lease, i, rows, window) for i, window in enumerate(windows)]
    call("POST", "commit", {"token": lease["token"], "runs": runs, **more})


def alter(table: str, **change: object) -> None:
    seen = call("GET", f"tables/{table}")["table"]
    call("PATCH", f"tables/{table}", {"id": seen["id"], "revision": seen["revision"], **change})


def merge() -> None:
    lease = call("POST", "poll", {"formats": ["rows"], "wait_ms": 5000})
    rows = sum(int(file["rows"]) for run in lease["job"]["inputs"] for file in run["files"])
    call("POST", "commit", {"token": lease["token"], "runs": [run_of(lease, "merged", rows)]})


def work(nodes: list[subprocess.Popen[bytes]]) -> None:
    subprocess.run(
        [TAMP, "init", *ADDRESSES, "--metadata-only", "--shards=2", "--delete-delay=1s", "--lease=1h"], check=True
    )
    for table in [*TABLES, "unsure", "dropped"]:
        form = "rows" if table == "events" else "parquet"
        call("POST", "tables", {"name": table, "format": form, "format_options": '{"sort_by":["k"]}'})
    for step in range(1, 301):
        ingest("events", [step // 100], producer="p", sequence=step)
        if step % 30 == 0:
            merge()
            ingest("hours", list(range(step * 10, step * 10 + 300)))
        if step == 280:
            nodes[2].kill()
    # One drop that makes several records of garbage, which are collected, and one that a pin holds.
    alter("hours", drop={"max_window": 3100})
    call("POST", "tables/hours/pins", {})
    alter("hours", drop={"max_window": 3200})
    ingest("dropped", [0])
    call("DELETE", f"tables/dropped?id={call('GET', 'tables/dropped')['table']['id']}")
    time.sleep(4)
    ingest("events", [0], rows=7, producer="p", sequence=300)
    alter("exported", deleting_paused=True, exported=True)
    ingest("exported", [0])
    ingest("reordered", [0])
    alter("reordered", format_options='{"sort_by":["v"]}')
    served = [call("GET", f"tables/{table}/files") for table in TABLES]
    Path("v1.json").write_text(json.dumps(served, separators=(",", ":")) + "\n")

    lease = call("POST", "tables/unsure/ingests", {})
    nodes[1].send_signal(signal.SIGSTOP)
    with contextlib.suppress(OSError):
        call("POST", "commit", {"token": lease["token"], "runs": [run_of(lease, 0, 1)]}, timeout=0.2)


with tempfile.TemporaryDirectory() as top:
    servers = [
        subprocess.Popen(
            [TAMP, "server", f"--data={top}/n{i + 1}", f"--listen={ADDRESSES[i]}", f"--test-snapshot-floor={floor}"]
        )
        for i, floor in enumerate(SNAPSHOT_FLOORS)
    ]
    try:
        work(servers)
    finally:
        for server in servers:
            server.kill()
            server.wait()
    with zipfile.ZipFile("v1.zip", "w", zipfile.ZIP_DEFLATED) as archive:
        for stored in sorted(Path(top).rglob("*")):
            archive.write(stored, os.path.relpath(stored, top))
