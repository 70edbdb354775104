"""Records crashed clusters of released programs: three data folders, the store's folder, and what they served.

    python3 record.py PROGRAMS NAME...

The folder PROGRAMS has the `tamp` of each release that the named clusters need, as "first" to "sixth".

| NAME | The cluster |
| --- | --- |
| first | The first release, at level 0 |
| second | The second release, at level 1 |
| third-unfinished | That, rolled to the third release, and still at level 1 |
| third-half-finished | That, killed in `tamp upgrade finish`, with shards at both levels |
| third | The third release, at level 2 |
| third-restored | That, lost and restored from a backup, so the store has two related clusters |
| fourth | The fourth release, at level 3. From here on the store has the chain. |
| fifth-half-finished | That, rolled to the fifth release, and killed in `tamp upgrade finish` |
| fifth | The fifth release, at level 4, with a restored table and deletions of rows, one of which is open |
| fifth-restored | That, lost and restored from the chain, so it is in its second epoch |
| sixth-half-finished | The fifth release, rolled to the sixth, and killed in `tamp upgrade finish` |
| sixth | The sixth release, at level 5, with what "fifth" has, packs and offsets. Its store has a database, and was killed. |
| sixth-restored | That, lost and restored from the chain |

NAME.zip has the folders n1 to n3 and store, the store's extended attributes, and served.json. Each cluster has
loopback addresses of its own. One member is behind, leases are open, garbage waits, and except in a half-finished
cluster the last write, to the table "unsure", had no majority. Never record a cluster again: add others.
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
from collections.abc import Callable
from pathlib import Path
from typing import Any

import pyarrow as pa
import pyarrow.parquet as pq

FIRST, SECOND, THIRD, FOURTH, FIFTH, SIXTH = (
    f"{sys.argv[1]}/{release}" for release in ["first", "second", "third", "fourth", "fifth", "sixth"]
)
KEYS = {"AWS_ACCESS_KEY_ID": "recorded", "AWS_SECRET_ACCESS_KEY": "recorded-secret-key"}
# Each member saves snapshots at its own pace.
SNAPSHOT_FLOORS = [2_000, 9_000, 1 << 30]


class Cluster:
    def __init__(self, top: Path, host: str, program: str) -> None:
        self.top, self.program = top, program
        self.addresses = [f"{host}:{19400 + i}" for i in range(3)]
        self.endpoint = f"http://{host}:19403"
        self.env = {**os.environ, **KEYS, "AWS_EC2_METADATA_DISABLED": "true"}
        self.children: list[subprocess.Popen[bytes]] = []
        self.served: dict[str, Any] = {"addresses": self.addresses, "endpoint": self.endpoint, "keys": KEYS}
        self.more_tables: list[str] = []
        self.served |= {"backups": {}, "manifests": {}, "credentials": {}}
        self.store = self.start("store", f"--data={top}/store", f"--listen={host}:19403")
        self.nodes = [self.start_node(i) for i in range(3)]
        time.sleep(2)

    def start(self, *words: str) -> subprocess.Popen[bytes]:
        self.children.append(subprocess.Popen([self.program, *words], env=self.env, stderr=subprocess.DEVNULL))
        return self.children[-1]

    def start_node(self, i: int) -> subprocess.Popen[bytes]:
        folders = [f"--data={self.top}/n{i + 1}", f"--marker-dir={self.top}/markers"]
        (self.top / "markers").mkdir(exist_ok=True)
        return self.start(
            "server", *folders, f"--listen={self.addresses[i]}", f"--test-snapshot-floor={SNAPSHOT_FLOORS[i]}"
        )

    def tamp(self, *words: str, text: str = "") -> str:
        cluster = [] if words[0] == "init" else ["--cluster", ",".join(self.addresses)]
        command = [self.program, *words, *cluster]
        return subprocess.run(command, env=self.env, input=text, text=True, stdout=subprocess.PIPE, check=True).stdout

    def lines(self, *words: str) -> list[Any]:
        return [json.loads(line) for line in self.tamp(*words, "--json").splitlines()]

    def call(self, path: str, body: object = None, timeout: float = 20) -> Any:
        data = None if body is None else json.dumps(body).encode()
        request = urllib.request.Request(
            f"http://{self.addresses[0]}/v1/{path}", data, {"Content-Type": "application/json"}
        )
        with urllib.request.urlopen(request, timeout=timeout) as response:
            return json.load(response)

    def init(self, *more: str) -> None:
        self.tamp("init", *self.addresses, f"--store-endpoint={self.endpoint}", *more)

    def put(self, table: str, step: int, *more: str) -> None:
        rows = [{"key": f"k{step * 3 + i:03}", "value": f"{table} {step}"} for i in range(5)]
        self.tamp("put", table, *more, text="".join(json.dumps(row) + "\n" for row in rows))

    def put_parquet(self, step: int, **more: object) -> None:
        times = pa.array([step * 10 + i for i in range(3)], pa.timestamp("us", "UTC"))
        pq.write_table(pa.table({"time": times, "value": [step, 0.5, None], **more}), self.top / "rows.parquet")
        self.tamp("put", "metrics", str(self.top / "rows.parquet"))

    def write(self, steps: range) -> None:
        """Writes beside a worker, so that there are merged files and garbage."""
        worker = self.start("worker", "--cluster", ",".join(self.addresses), "--slots=1")
        for step in steps:
            self.put("events", step, "--producer=p", f"--sequence={step}")
            self.put("log", step, f"--partition=t{step % 2}", f"--window={step // 4 * 3600}")
            self.put_parquet(step)
        time.sleep(2)
        worker.terminate()
        worker.wait()

    def tables(self, names: list[str], *more: str) -> dict[str, Any]:
        return {
            name: {"files": self.lines("files", name, *more), "rows": self.lines("scan", name, *more)} for name in names
        }

    def back_up(self, label: str, names: list[str]) -> str:
        tables = self.tables(names)
        made = next(word for word in self.tamp("backup", "create").split() if word.endswith("Z") and "-" in word)
        self.served["backups"][label] = {"id": made, "tables": tables}
        return made

    def credential(self, name: str, revoked: bool) -> None:
        self.tamp("credential", "create", name, "--role=writer", f"--out={self.top}/{name}")
        if revoked:
            self.tamp("credential", "revoke", name)
        self.served["credentials"][name] = {"text": (self.top / name).read_text().strip(), "revoked": revoked}

    def fill(self) -> None:
        self.init("--shards=4", "--delete-delay=3s", "--lease=1h")
        for table in ["events", "exported", "dropped", "unsure"]:
            self.tamp("table", "create", table, "--fan-in=2")
        self.tamp("table", "create", "log", "--append-only", "--fan-in=2")
        self.tamp(
            "table", "create", "metrics", "--format=parquet", '--format-options={"sort_by":["time"]}', "--fan-in=2"
        )
        self.credential("kept", revoked=False)
        self.credential("revoked-early", revoked=True)
        self.credential("revoked-late", revoked=False)
        self.put("dropped", 0)
        self.put("exported", 0)
        self.write(range(1, 6))
        names = ["events", "log", "metrics", "exported", "dropped"]
        exported = self.back_up("exported", names)
        self.served["manifests"]["backup"] = self.tamp("export", f"--backup={exported}")
        self.write(range(6, 9))
        self.back_up("plain", names)
        # Only the store and the log know of what follows.
        self.tamp("table", "drop", "dropped", "--yes")
        self.tamp("credential", "revoke", "revoked-late")
        self.served["credentials"]["revoked-late"]["revoked"] = True
        self.tamp("pause", "exported", "--deleting")
        self.served["manifests"]["table"] = self.tamp("export", "exported")
        self.write(range(9, 12))
        time.sleep(6)

    def roll(self, program: str) -> None:
        self.program = program
        for i, node in enumerate(self.nodes):
            node.terminate()
            node.wait()
            self.nodes[i] = self.start_node(i)
            time.sleep(4)

    def lose_the_disks(self) -> None:
        for i, node in enumerate(self.nodes):
            node.kill()
            node.wait()
            subprocess.run(["rm", "-r", self.top / f"n{i + 1}"], check=True)
        subprocess.run(["rm", "-r", self.top / "markers"], check=True)
        self.nodes = [self.start_node(i) for i in range(3)]
        time.sleep(12)

    def restore(self) -> None:
        self.lose_the_disks()
        self.init(f"--restore={self.served['backups']['plain']['id']}", "--old-credentials=keep")
        self.tamp("resume", "events", "log", "metrics", "--deleting")
        self.write(range(9, 12))
        self.back_up("after the restore", ["events", "log", "metrics"])

    def restore_from_the_chain(self) -> None:
        self.lose_the_disks()
        self.init("--restore=latest", "--old-credentials=keep", "--accept-data-loss")
        self.tamp("resume", "events", "log", "metrics", "--deleting")
        self.back_up("after the restore", ["events", "log", "metrics"])

    def copy_and_delete(self) -> None:
        """Leaves what level 4 stores of copies and deletions. No worker rewrites the copy, whose merging is paused."""
        self.tamp("table", "restore", "metrics", f"--backup={self.served['backups']['plain']['id']}", "--as=copy")
        self.tamp("table", "delete-rows", "copy", "--where=value > 6", "--yes")
        self.tamp("table", "delete-rows", "events", "--key=k004", "--yes")
        self.more_tables = ["copy"]
        time.sleep(6)

    def pack_from_a_log(self) -> None:
        """Leaves what level 5 stores of packs and offsets: merged and unmerged files, in a table that keeps every row."""
        self.tamp("table", "create", "packed", "--append-only", "--packs", "--fan-in=3")
        worker = self.start("worker", "--cluster", ",".join(self.addresses), "--slots=1")
        for step in range(4):
            rows = [{"key": f"k{step}", "value": "packed", "partition": f"p{i}"} for i in range(3)]
            offsets = ["--producer=log", f"--from={step * 10}", f"--to={step * 10 + 10}"]
            self.tamp("put", "packed", *offsets, text="".join(json.dumps(row) + "\n" for row in rows))
        time.sleep(2)
        worker.terminate()
        worker.wait()
        self.tamp("pause", "packed", "--merging")
        self.more_tables.append("packed")
        time.sleep(6)

    def kill_the_store(self) -> None:
        self.store.kill()

    def levels(self) -> list[int]:
        return [shard.get("level", 0) for shard in self.call("status")["shards"]]

    def last_work(self, stop_a_member: bool) -> None:
        self.tamp("config", "set", "--delete-delay=1h")
        self.write(range(12, 14))
        if stop_a_member:
            self.nodes[2].kill()
        self.put("events", 14, "--producer=p", "--sequence=14")
        self.put("events", 15, "--producer=p", "--sequence=15")
        self.put_parquet(14, host=["a", "b", "c"])
        self.call("poll", {"formats": ["sstable"], "wait_ms": 5000})
        self.call("tables/log/pins", {})
        self.served["tables"] = self.tables(["events", "log", "metrics", "exported", *self.more_tables])
        self.served["sequences"] = {"events": {"p": 15}}

    def crash(self) -> None:
        self.last_work(stop_a_member=True)
        self.served["levels"] = self.levels()
        lease = self.call("tables/unsure/ingests", {})
        self.nodes[1].send_signal(signal.SIGSTOP)
        with contextlib.suppress(OSError):
            self.call("commit", {"token": lease["token"], "producer": "p", "sequence": 1}, timeout=0.2)

    def crash_in_the_finish(self) -> None:
        """Freezes n2 once n3, the last to be asked, has stored the level. The shards that n2 leads stay behind."""
        self.last_work(stop_a_member=False)
        level = self.levels()[0]
        member = self.top / "n3" / "member"
        before = member.read_bytes()
        self.start("upgrade", "finish", "--cluster", self.addresses[0])
        while member.read_bytes() == before:
            pass
        self.nodes[1].send_signal(signal.SIGSTOP)
        time.sleep(0.05)
        self.served["levels"] = self.levels()
        self.nodes[0].kill()
        self.nodes[2].kill()
        if set(self.served["levels"]) != {level, level + 1}:
            raise RuntimeError(f"the levels are {self.served['levels']}: try again")

    def stop(self) -> None:
        for child in self.children:
            child.terminate() if child is self.store else child.kill()
        for child in self.children:
            child.wait()

    def save(self, name: str) -> None:
        attributes = {}
        with zipfile.ZipFile(f"{name}.zip", "w", zipfile.ZIP_DEFLATED, compresslevel=9) as archive:
            for folder in ["n1", "n2", "n3", "store"]:
                for path in sorted((self.top / folder).rglob("*")):
                    if path.is_file() and (path.name == "reserve" or path.parent.name == "ballast"):
                        # Megabytes of random bytes that only hold room for a full store. Nothing reads them.
                        archive.writestr(str(path.relative_to(self.top)), bytes(path.stat().st_size))
                    else:
                        archive.write(path, path.relative_to(self.top))
                    if folder == "store" and os.listxattr(path):
                        attributes[str(path.relative_to(self.top / folder))] = {
                            key.removeprefix("user."): base64.b64encode(os.getxattr(path, key)).decode()
                            for key in os.listxattr(path)
                        }
            archive.writestr("store-attributes.json", json.dumps(attributes, indent=1))
            archive.writestr("served.json", json.dumps(self.served, indent=1))


def rolled(program: str) -> Callable[[Cluster], None]:
    return lambda cluster: cluster.roll(program)


CLUSTERS: dict[str, tuple[str, list[Callable[[Cluster], None]]]] = {
    "first": (FIRST, [Cluster.crash]),
    "second": (SECOND, [Cluster.crash]),
    "third-unfinished": (SECOND, [rolled(THIRD), Cluster.crash]),
    "third-half-finished": (SECOND, [rolled(THIRD), Cluster.crash_in_the_finish]),
    "third": (THIRD, [Cluster.crash]),
    "third-restored": (THIRD, [Cluster.restore, Cluster.crash]),
    "fourth": (FOURTH, [Cluster.crash]),
    "fifth-half-finished": (FOURTH, [rolled(FIFTH), Cluster.crash_in_the_finish]),
    "fifth": (FIFTH, [Cluster.copy_and_delete, Cluster.crash]),
    "fifth-restored": (FIFTH, [Cluster.copy_and_delete, Cluster.restore_from_the_chain, Cluster.crash]),
    "sixth-half-finished": (FIFTH, [rolled(SIXTH), Cluster.crash_in_the_finish]),
    "sixth": (SIXTH, [Cluster.copy_and_delete, Cluster.pack_from_a_log, Cluster.crash, Cluster.kill_the_store]),
    "sixth-restored": (
        SIXTH,
        [Cluster.copy_and_delete, Cluster.pack_from_a_log, Cluster.restore_from_the_chain, Cluster.crash],
    ),
}

for name in sys.argv[2:]:
    program, steps = CLUSTERS[name]
    with tempfile.TemporaryDirectory() as top:
        cluster = Cluster(Path(top), f"127.77.{list(CLUSTERS).index(name)}.1", program)
        try:
            for step in [Cluster.fill, *steps]:
                step(cluster)
        finally:
            cluster.stop()
        cluster.save(name)
