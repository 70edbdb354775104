"""Appends numbered batches and reads snapshots with the Python client. It prints what it saw, and python.go judges that."""

import json
import sys

import pyarrow as pa

import tamp

ROWS = 50
SCHEMA = pa.schema([("key", pa.int64()), ("batch", pa.int64()), ("value", pa.int64())])


def batch(number: int) -> pa.Table:
    keys = [(number * 31 + i * 17) % 1000 for i in range(ROWS)]
    return pa.table({"key": keys, "batch": [number] * ROWS, "value": [key * number for key in keys]}, SCHEMA)


def say(**fields: object) -> None:
    print(json.dumps(fields), flush=True)


def read(client: tamp.Client, table: str) -> None:
    """Prints how many batches a snapshot has, and whether it is exactly the first so many."""
    with client.snapshot(table) as snapshot:
        rows = snapshot.dataset().to_table().select(SCHEMA.names)
    count = rows.num_rows // ROWS
    expected = pa.concat_tables([SCHEMA.empty_table(), *map(batch, range(1, count + 1))])
    order = [("batch", "ascending"), ("key", "ascending")]
    say(snapshot=count, exact=rows.sort_by(order).to_pydict() == expected.sort_by(order).to_pydict())


def main(command: str, table: str) -> None:
    with tamp.Client() as client:
        if command == "create":
            client.create_table(table, SCHEMA, sort_by=["key"], policy={"fan_in": 4})
        elif command == "read":
            read(client, table)
        else:
            # Starting with the last committed batch makes every restart replay one.
            number = max(1, client.sequence(table, "python"))
            while True:
                client.append(table, batch(number), producer="python", sequence=number)
                say(appended=number)
                if number % 5 == 0:
                    read(client, table)
                number += 1


main(*sys.argv[1:])
