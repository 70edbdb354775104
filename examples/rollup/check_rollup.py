"""Rolls two days up again and again, beside a late writer, and checks every snapshot, until its input closes.

It prints a line for each roll-up. Any snapshot must hold exactly the first so many of the writer's batches.
"""

import os
import random
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa

import tamp
from rollup import DAY_SECONDS, HOUR, SCHEMA, roll_up

DAYS = [20_000 * DAY_SECONDS, 20_001 * DAY_SECONDS]
BATCH_ROWS = 40
BUCKET_MS = 300_000
Sums = Counter[tuple[str, int, str]]


def batch(number: int) -> pa.Table:
    """Samples in two hours of either day."""
    rng = random.Random(number)
    hours = [rng.choice(DAYS) + 3600 * rng.randrange(24) for _ in range(2)]
    columns = {
        "series": rng.choices(["cpu", "disk"], k=BATCH_ROWS),
        "time": [rng.choice(hours) * 1000 + rng.randrange(3_600_000) for _ in range(BATCH_ROWS)],
        "total": [rng.randrange(10**9) for _ in range(BATCH_ROWS)],
        "count": [1] * BATCH_ROWS,
    }
    return pa.table(columns, SCHEMA)


def sums_of(rows: pa.Table) -> Sums:
    sums: Sums = Counter()
    for row in rows.set_column(1, "time", rows["time"].cast(pa.int64())).to_pylist():
        for column in ("total", "count"):
            sums[row["series"], row["time"] // BUCKET_MS, column] += row[column]
    return sums


class Check:
    def __init__(self, client: tamp.Client) -> None:
        self.client = client
        self.stop = threading.Event()
        self.acknowledged = 0
        self._want: Sums = Counter()
        self._batches_wanted = 0

    def write(self) -> None:
        while not self.stop.is_set():
            number = self.acknowledged + 1
            rows = batch(number)
            windows = tamp.windows_of(rows["time"], HOUR)
            self.client.append("samples", rows, window=windows, producer="late", sequence=number)
            self.acknowledged = number
            # It rests now and then, or on a slow machine no roll-up would ever get through.
            time.sleep(1 if number % 10 == 0 else 0.02)

    def roll(self) -> None:
        while not self.stop.is_set():
            for day in DAYS:
                print("rolled", self.acknowledged, roll_up(self.client, day), flush=True)

    def read(self) -> None:
        while not self.stop.is_set():
            self.check()

    def await_end_of_input(self) -> None:
        # Python cannot exit while a thread holds the buffered sys.stdin.
        while os.read(0, 1024):
            pass
        self.stop.set()

    def check(self) -> tamp.Snapshot:
        before = self.acknowledged
        with self.client.snapshot("samples") as snapshot:
            rows = snapshot.dataset().to_table(SCHEMA.names)
        batches = sum(rows["count"].to_pylist()) // BATCH_ROWS
        assert batches >= max(before, self._batches_wanted), f"version {snapshot.version} has lost rows"
        for number in range(self._batches_wanted + 1, batches + 1):
            self._want.update(sums_of(batch(number)))
        self._batches_wanted = batches
        assert sums_of(rows) == self._want, f"version {snapshot.version} is not the first {batches} batches"
        return snapshot


def main() -> None:
    with tamp.Client() as client, ThreadPoolExecutor() as pool:
        client.create_table("samples", SCHEMA, sort_by=["series", "time"], policy={"fan_in": 2})
        client.set_window_length("samples", HOUR)
        check = Check(client)
        tasks = [pool.submit(task) for task in (check.write, check.roll, check.read)]
        for task in tasks:
            task.add_done_callback(lambda _: check.stop.set())
        threading.Thread(target=check.await_end_of_input, daemon=True).start()
        for task in tasks:
            task.result()
        for day in DAYS:
            roll_up(client, day)
        last = check.check()
        last_hours = [day + DAY_SECONDS - 3600 for day in DAYS]
        assert [file.window for file in last.files] == last_hours, "rows would expire early"
        assert sum(file.rows for file in last.files) == len(check._want) // 2, "a bucket has several rows"
        print("done", check.acknowledged)


if __name__ == "__main__":
    main()
