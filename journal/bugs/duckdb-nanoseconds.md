# `duckdb()` cut nanoseconds

**Found by** a model that tested the Python package against a real cluster.

**How it showed.** Four times with a zone became one, and so did durations.

**Cause.** DuckDB's zoned timestamps and its intervals count microseconds.

**Fix.** They are shown as `TIMESTAMP_NS` in UTC, and as `BIGINT`.

**Cost.** A query that compares them with a zoned time or an interval needs a cast. DuckDB says so.

**Test.** `test_duckdb_keeps_nanoseconds`.
