"""Rolls a day's hourly windows into one, with a row for every five minutes. Run it again to take in late samples.

It reads a range of windows, so the table must say how long they are, as by client.set_window_length("samples", HOUR).
"""

import argparse
import datetime as dt

import pyarrow as pa

import tamp

HOUR = dt.timedelta(hours=1)
DAY_SECONDS = 86_400
# A raw sample has a count of 1, so raw and rolled rows add up alike, and a day can be rolled any number of times.
SCHEMA = pa.schema({"series": pa.string(), "time": pa.timestamp("ms"), "total": pa.int64(), "count": pa.int64()})
DOWNSAMPLE = """
    SELECT series, time_bucket(INTERVAL 5 MINUTE, time) AS time, sum(total) AS total, sum(count) AS count
    FROM samples GROUP BY ALL
"""


def roll_up(client: tamp.Client, day: int) -> int:
    """day is its start, in Unix seconds. Returns how often a late write made it start over."""
    conflicts = 0
    while True:
        with client.snapshot("samples", min_window=day, max_window=day + DAY_SECONDS - 1) as read, read.duckdb() as db:
            rows = db.sql(DOWNSAMPLE).to_arrow_table().cast(SCHEMA)
            try:
                # Retention drops a window once its own hour is old enough, so the day goes to its last.
                client.replace(read, rows, window=day + DAY_SECONDS - 3600, remove_rows=True)
                return conflicts
            except tamp.ConflictError:
                conflicts += 1


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("day", type=dt.date.fromisoformat, help="in UTC, such as 2027-01-05")
    day = dt.datetime.combine(parser.parse_args().day, dt.time(), dt.UTC)
    with tamp.Client() as client:
        roll_up(client, int(day.timestamp()))


if __name__ == "__main__":
    main()
