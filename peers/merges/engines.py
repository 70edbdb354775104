"""The engines that Tamp's Parquet merge is compared with. Run as a program, it times one of them.

Where it can be, an engine is told what a careful user would tell it, which saves it up to a quarter.
"""

import sys
import time
from pathlib import Path
from typing import Any

import pyarrow as pa
import pyarrow.parquet as pq
from shapes import KEY, ZSTD_LEVEL, in_key_order, write


def _encodings(path: str) -> tuple[list[str], list[str], list[str]]:
    """Returns the leaves that are best as deltas, those that are best plain, and the rest."""
    leaves = pq.read_metadata(path).schema
    deltas = [leaf.path for leaf in leaves if leaf.physical_type == "INT64" and leaf.path != "series"]
    plain = [leaf.path for leaf in leaves if leaf.path in ("trace", "message", "place.lat", "place.lon")]
    return deltas, plain, [leaf.path for leaf in leaves if leaf.path not in deltas + plain]


def _quoted(path: Path | str) -> str:
    return "'" + str(path).replace("'", "''") + "'"


def duckdb_sort(paths: list[str], out: str) -> None:
    import duckdb

    options = f"compression zstd, compression_level {ZSTD_LEVEL}, parquet_version v2"
    duckdb.connect(config={"threads": 1}).execute(
        f"copy (from read_parquet(?) order by series, time) to {_quoted(out)} ({options})", [paths]
    )


def datafusion_merge(paths: list[str], out: str) -> None:
    import datafusion

    settings = {
        "datafusion.execution.target_partitions": str(len(paths)),  # Each file is then a sorted stream.
        "datafusion.optimizer.repartition_file_scans": "false",
        "datafusion.execution.parquet.allow_single_file_parallelism": "false",
    }
    session = datafusion.SessionContext(datafusion.SessionConfig(settings))
    folder = _quoted(f"{Path(paths[0]).parent}/")
    session.sql(f"create external table inputs stored as parquet with order (series, time) location {folder}").collect()
    deltas, plain, _ = _encodings(paths[0])
    options = f"'format.compression' 'zstd({ZSTD_LEVEL})'"
    options += "".join(f", 'format.dictionary_enabled::{leaf}' 'false'" for leaf in deltas + plain)
    options += "".join(f", 'format.encoding::{leaf}' 'delta_binary_packed'" for leaf in deltas)
    copy = f"copy (select * from inputs order by series, time) to {_quoted(out)} options ({options})"
    plan = session.sql("explain " + copy).to_pydict()["plan"][-1]
    if "SortPreservingMergeExec" not in plan or "SortExec" in plan:
        raise RuntimeError("DataFusion would sort:\n" + plan)
    session.sql(copy).collect()


def _polars_write(frame: Any, out: str) -> None:
    frame.sink_parquet(out, compression="zstd", compression_level=ZSTD_LEVEL)


def polars_merge(paths: list[str], out: str) -> None:
    import polars as pl

    _polars_write(pl.merge_sorted([pl.scan_parquet(path) for path in paths], key=KEY), out)


def polars_sort(paths: list[str], out: str) -> None:
    import polars as pl

    _polars_write(pl.scan_parquet(paths).sort(KEY), out)


def pyarrow_sort(paths: list[str], out: str) -> None:
    rows = in_key_order(pa.concat_tables(pq.ParquetFile(path).read(use_threads=False) for path in paths))
    deltas, _, coded = _encodings(paths[0])
    write(rows, out, use_dictionary=coded, column_encoding=dict.fromkeys(deltas, "DELTA_BINARY_PACKED"))


ENGINES = {
    "duckdb": duckdb_sort,
    "datafusion": datafusion_merge,
    "polars-merge": polars_merge,
    "polars-sort": polars_sort,
    "pyarrow-sort": pyarrow_sort,
}


def main(name: str, out: str, *paths: str) -> None:
    """Prints the CPU seconds of a second merge, so that an engine pays nothing for imports or for a cold heap."""
    ENGINES[name](list(paths), out)
    began = time.process_time()
    ENGINES[name](list(paths), out)
    print(time.process_time() - began)


if __name__ == "__main__":
    main(*sys.argv[1:])
