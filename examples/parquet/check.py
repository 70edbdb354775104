"""Takes snapshots until its input ends, and compares DuckDB's aggregates over each with plain Python's over the batches.

Each line of input is a writer's: an acknowledgement that later snapshots must include.
"""

import contextlib
import multiprocessing
import os
import sys
import threading
from collections.abc import Mapping
from concurrent.futures import Future, ProcessPoolExecutor
from typing import Any

import tamp
from write import SCHEMA, events

QUERY = """
SELECT source, batch, count(*), count(host), sum(cost), min(time), max(time), sum(len(tags)), sum(request.bytes),
    sum(cost) FILTER (host = 'db'), count(*) FILTER ({region} = 'eu')
FROM traffic GROUP BY source, batch
"""


def totals_of(source: str, batch: int) -> tuple[Any, ...]:
    rows = events(source, batch).to_pylist()
    return (
        len(rows),
        sum(row["host"] is not None for row in rows),
        sum(row["cost"] for row in rows),
        min(row["time"] for row in rows),
        max(row["time"] for row in rows),
        sum(len(row["tags"] or []) for row in rows),
        sum(row["request"]["bytes"] for row in rows if row["request"]),
        sum(row["cost"] for row in rows if row["host"] == "db"),
        sum(row.get("region") == "eu" for row in rows),
    )


def end_with_the_parent() -> None:
    def wait() -> None:
        if parent := multiprocessing.parent_process():
            parent.join()
            os._exit(1)

    threading.Thread(target=wait, daemon=True).start()


class Expected:
    """Works out each batch's totals in other processes, from the moment that the batch is known.

    One thread is slower than two writers. Each snapshot would then have more new batches than the last, without end.
    """

    def __init__(self) -> None:
        self.pool = ProcessPoolExecutor(6, multiprocessing.get_context("spawn"), end_with_the_parent)
        self.lock = threading.Lock()
        self.totals: dict[tuple[str, int], Future[tuple[Any, ...]]] = {}

    def of(self, source: str, batch: int) -> Future[tuple[Any, ...]]:
        with self.lock:
            if (source, batch) not in self.totals:
                self.totals[source, batch] = self.pool.submit(totals_of, source, batch)
            return self.totals[source, batch]


def check(snapshot: tamp.Snapshot, at_least: Mapping[str, int], expected: Expected) -> dict[str, int]:
    """Returns each source's last batch."""
    with snapshot.duckdb() as db:
        found = db.sql(QUERY.format(region="region" if "region" in snapshot.schema.names else "NULL")).fetchall()
    last: dict[str, int] = {}
    for source, batch, *totals in sorted(found):
        assert batch == last.get(source, 0) + 1, f"version {snapshot.version}: {source} skips to batch {batch}"
        assert tuple(totals) == expected.of(source, batch).result(), (snapshot.version, source, batch, totals)
        last[source] = batch
    for source, batch in at_least.items():
        assert last.get(source, 0) >= batch, f"version {snapshot.version} lacks batch {batch} of {source}"
    return last


def main() -> None:
    acknowledged: dict[str, int] = {}
    expected = Expected()

    def listen() -> None:
        for line in sys.stdin:
            source, batch, _ = line.split()
            acknowledged[source] = max(acknowledged.get(source, 0), int(batch))
            expected.of(source, int(batch))

    listener = threading.Thread(target=listen, daemon=True)
    listener.start()
    with expected.pool, tamp.Client() as client, contextlib.ExitStack() as held:
        client.create_table("traffic", SCHEMA, sort_by=["host", "time"], policy={"fan_in": 4})
        old, old_last, last = None, {}, dict[str, int]()
        while True:
            final = not listener.is_alive()
            at_least = last | {source: max(n, last.get(source, 0)) for source, n in acknowledged.copy().items()}
            with client.snapshot("traffic") as snapshot:
                last = check(snapshot, at_least, expected)
            print("checked", snapshot.version, sum(last.values()), len(snapshot.files), flush=True)
            if final:
                break
            if old is None and last:
                old = held.enter_context(client.snapshot("traffic"))
                old_last = check(old, last, expected)
        # Its files were replaced long ago, so only the pin has kept them.
        assert old and not set(old.files) <= set(snapshot.files)
        assert check(old, old_last, expected) == old_last


if __name__ == "__main__":
    main()
