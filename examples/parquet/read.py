"""Queries one version of the events, while writers and merges go on."""

import tamp

with tamp.Client() as client, client.snapshot("traffic") as snapshot, snapshot.duckdb() as db:
    print(f"version {snapshot.version}, {len(snapshot.files)} files")
    db.sql("SELECT host, count(*), sum(cost), sum(request.bytes) FROM traffic GROUP BY host ORDER BY host").show()
