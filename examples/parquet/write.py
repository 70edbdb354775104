"""Appends numbered batches of events. Kill it at any moment and run it again: no batch is lost or added twice."""

import argparse
import datetime as dt
import random
from decimal import Decimal

import pyarrow as pa

import tamp

SCHEMA = pa.schema(
    [
        ("host", pa.string()),
        ("time", pa.timestamp("ms")),
        ("source", pa.string()),
        ("batch", pa.int32()),
        ("cost", pa.decimal128(9, 2)),
        ("tags", pa.list_(pa.string())),
        ("request", pa.struct([("method", pa.string()), ("bytes", pa.int64())])),
    ]
)
# From this batch on, events have one more column.
FIRST_WITH_REGION = 6
START = dt.datetime.fromisoformat("2027-01-01")


def events(source: str, batch: int) -> pa.Table:
    """Stands for input that can be read again, such as a numbered file or a range of a queue's offsets."""
    rng = random.Random(f"{source}/{batch}")
    rows = [
        {
            "host": rng.choice(["web1", "web2", "db", None]),
            "time": START + dt.timedelta(seconds=rng.randrange(3600)),
            "source": source,
            "batch": batch,
            "cost": Decimal(rng.randrange(10_000)).scaleb(-2),
            "tags": rng.choice([None, [], ["slow"], ["slow", "retry"]]),
            "request": rng.choice([None, {"method": "GET", "bytes": rng.randrange(1 << 20)}]),
            "region": rng.choice(["eu", "us"]),
        }
        for _ in range(500)
    ]
    schema = SCHEMA if batch < FIRST_WITH_REGION else SCHEMA.append(pa.field("region", pa.string()))
    return pa.Table.from_pylist(rows, schema)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("source", help="names this writer")
    parser.add_argument("batches", type=int)
    parser.add_argument("--replay", action="store_true", help="start from the first batch, not from where it got to")
    args = parser.parse_args()

    with tamp.Client() as client:
        client.create_table("traffic", SCHEMA, sort_by=["host", "time"], policy={"fan_in": 4})
        done = 0 if args.replay else client.sequence("traffic", args.source)
        for batch in range(done + 1, args.batches + 1):
            rows = events(args.source, batch)
            try:
                duplicate = client.append("traffic", rows, producer=args.source, sequence=batch).duplicate
            except tamp.SequenceUsedError:
                duplicate = True  # Tamp cannot tell, but here a number always gives the same rows.
            print(args.source, batch, "duplicate" if duplicate else "added", flush=True)


if __name__ == "__main__":
    main()
