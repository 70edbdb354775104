"""Makes ten sorted, overlapping Parquet files from a seed, as pyarrow writes them by default."""

from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

FILES = 10
KEY = ["series", "time"]
ROWS = {"narrow": 1_000_000, "strings": 200_000, "nested": 250_000, "wide": 30_000}  # In each file.
ORDERS = ["fine", "stretches"]
ZSTD_LEVEL = 1  # pyarrow's default.


def write(table: Any, path: Path | str, **options: Any) -> None:
    pq.write_table(table, path, compression="zstd", compression_level=ZSTD_LEVEL, row_group_size=1 << 20, **options)


def in_key_order(table: Any) -> Any:
    return table.sort_by([(name, "ascending") for name in KEY])


def make_inputs(folder: Path, shape: str, order: str, seed: int, scale: float) -> Any:
    """Writes the inputs, and returns the merged rows."""
    folder.mkdir(parents=True)
    tables = []
    for file in range(FILES):
        rng = np.random.default_rng([seed, list(ROWS).index(shape), file])
        series, times = _keys(rng, int(ROWS[shape] * scale), order, file)
        ids = _words("pod-%07d.eu-west.example", series[-1] + 1, series) if shape == "strings" else series * 7919
        table = pa.table({"series": ids, "time": times, **_COLUMNS[shape](rng, series)})
        write(table, folder / f"{file}.parquet", write_page_checksum=True)
        tables.append(pq.read_table(folder / f"{file}.parquet"))
    return in_key_order(pa.concat_tables(tables))


def _keys(rng: Any, rows: int, order: str, file: int) -> tuple[Any, Any]:
    """Gives each series 10 to 100 samples. No key is in two files, so only one output is right."""
    counts = rng.integers(10, 101, rows // 55)
    series = np.repeat(np.arange(len(counts)), counts)
    step = np.arange(len(series)) - np.repeat(counts.cumsum() - counts, counts)
    if order == "stretches":  # A file holds its own span of time.
        ms = (file * 100 + step) * 10_000 + rng.integers(0, 50, len(series))
    else:  # Every file covers the whole span, so the next row comes from any of them.
        ms = step * (1_000_000 // np.repeat(counts, counts)) + rng.integers(0, 10_000, len(series))
        ms = ms * FILES + file
    return series, pa.array(1_800_000_000_000 + ms, pa.timestamp("ms"))


def _words(pattern: str, count: int, choices: Any, nulls: Any = None) -> Any:
    return pa.array([pattern % i for i in range(count)]).take(pa.array(choices % count, mask=nulls))


def _lists(rng: Any, rows: int, most: int, make: Callable[[int], Any]) -> Any:
    offsets = np.concatenate([[0], rng.integers(0, most + 1, rows).cumsum()])
    return pa.ListArray.from_arrays(pa.array(offsets, pa.int32()), make(int(offsets[-1])))


def _narrow(rng: Any, series: Any) -> dict[str, Any]:
    return {"value": (series % 977 + rng.normal(0, 5, len(series))).round(2)}


def _strings(rng: Any, series: Any) -> dict[str, Any]:
    n = len(series)

    def number(top: int) -> Any:
        return pa.array(rng.integers(0, top, n)).cast(pa.string())

    text = _words("handler %d finished a request for customer", 300, rng.zipf(1.3, n))
    return {
        "level": _words("level-%d", 5, rng.zipf(2, n)),
        "service": _words("service-%d", 200, series),
        "path": _words("/api/v2/collection-%d/items", 5000, rng.zipf(1.2, n)),
        "trace": pa.array(np.frombuffer(rng.bytes(16 * n).hex().encode(), "S32")).cast(pa.string()),
        "message": pc.binary_join_element_wise(text, number(10**6), "after", number(5000), "ms", " "),
    }


def _nested(rng: Any, series: Any) -> dict[str, Any]:
    n = len(series)

    def tags(m: int) -> Any:
        fields = [_words("key-%d", 40, rng.zipf(1.5, m)), _words("value-%d", 2000, rng.zipf(1.2, m))]
        return pa.StructArray.from_arrays(fields, ["key", "value"])

    place = [rng.uniform(-90, 90, n).round(4), rng.uniform(-180, 180, n).round(4), _words("city-%d", 500, series)]
    return {
        "tags": _lists(rng, n, 6, tags),
        "samples": _lists(rng, n, 8, lambda m: rng.normal(100, 20, m).round(2)),
        "place": pa.StructArray.from_arrays(place, ["lat", "lon", "city"], mask=pa.array(rng.random(n) < 0.1)),
    }


def _wide(rng: Any, series: Any) -> dict[str, Any]:
    n = len(series)

    def column(c: int) -> Any:
        nulls = rng.random(n) < 0.3 if c % 5 == 0 else None
        match c % 4:
            case 0:
                return pa.array(rng.normal(c, 10, n).round(2), mask=nulls)
            case 1:
                return pa.array(rng.integers(0, 1000, n, np.int32), mask=nulls)
            case 2:
                return _words("state-%d", 50, rng.zipf(1.5, n), nulls)
        return pa.array(rng.integers(0, 1 << 24, n), mask=nulls)

    return {f"c{c}": column(c) for c in range(198)}


_COLUMNS = {"narrow": _narrow, "strings": _strings, "nested": _nested, "wide": _wide}
