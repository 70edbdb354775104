import io
import random
import time
from pathlib import Path
from typing import Any

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.dataset as ds
import pyarrow.parquet as pq
import pytest

import tamp
from tamp import _seek


def samples(count: int, seed: int = 1) -> pa.Table:
    """Columns' pages end at different rows: texts fill them sooner, and one dictionary overflows."""
    pick = random.Random(seed)
    return pa.table(
        {
            "series": [f"s{i // 50:06}" if i < count - 700 else None for i in range(count)],
            "at": pa.array(range(seed, 10 * count + seed, 10), pa.timestamp("ms", "Europe/Oslo")),
            "a.b": [pick.random() if i % 7 else None for i in range(count)],
            "text": [pick.randbytes(pick.randrange(20)).hex() for _ in range(count)],
            "tags": [[{"k": i % 5, "v": str(i)}] * (i % 3) for i in range(count)],
            "level": pa.array([str(i % 4) for i in range(count)]).dictionary_encode(),
        }
    )


class Counted(io.FileIO):
    fetched = 0

    def read(self, size: int | None = -1) -> bytes:
        data = super().read(size)
        Counted.fetched += len(data)
        return data


class Files(pa.fs.FSSpecHandler):  # type: ignore[misc]
    def open_input_file(self, path: str) -> pa.NativeFile:
        return pa.PythonFile(Counted(path), mode="r")

    def get_type_name(self) -> str:
        return "counted"


def seek(path: Path, key: str, rows: ds.Expression) -> pa.Table:
    parquet, schema = ds.ParquetFileFormat(), pq.read_schema(path)
    file = parquet.make_fragment(str(path), pa.fs.PyFileSystem(Files(None)), file_size=path.stat().st_size)
    return ds.FileSystemDataset(_seek.narrowed(file, key, rows, schema), schema, parquet).to_table(filter=rows)


@pytest.mark.parametrize("options", [{}, {"data_page_version": "2.0"}, {"write_page_index": False}])
def test_a_seek_gives_the_rows_of_a_filter(
    tmp_path: Path, options: dict[str, Any], monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(_seek, "LEAST_BYTES", 0)
    table, path, pick = samples(12_000), tmp_path / "a.parquet", random.Random(2)
    small = {"data_page_size": 2000, "write_batch_size": 64, "dictionary_pagesize_limit": 9000, "row_group_size": 5000}
    pq.write_table(table, path, **{"write_page_index": True, "max_rows_per_page": 300} | small | options)
    plain = table.schema.set(5, pa.field("level", pa.string()))
    for _ in range(12):
        low = pick.randrange(-5, 240)
        least, most = (f"s{n:06}" for n in (low, low + pick.choice([0, 0, 3, 120])))
        series, at = pc.field("series"), pa.scalar(500 * low + 1, table.schema.field("at").type)
        for key, rows in [
            ("series", (series >= least) & (series <= most)),
            ("series", (series >= least) | series.is_null()),
            ("series", series == least + "x"),
            ("at", pc.field("at") == at),
        ]:
            assert seek(path, key, rows).cast(plain) == table.filter(rows).cast(plain), rows


def test_one_key_takes_the_footer_and_a_few_pages(tmp_path: Path) -> None:
    count, path = 2_000_000, tmp_path / "a.parquet"
    keys = pc.divide(pc.indices_nonzero(pa.repeat(True, count)), 100)
    table = pa.table({"series": keys, "value": pc.random(count, initializer=1)})
    pq.write_table(table, path, write_page_index=True, compression="none")
    Counted.fetched = 0
    assert seek(path, "series", pc.field("series") == 15_000) == table[1_500_000:1_500_100]
    assert Counted.fetched < 500_000 < path.stat().st_size / 30


def test_a_damaged_page_index_fails_the_read(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(_seek, "LEAST_BYTES", 0)
    path, numbers = tmp_path / "a.parquet", list(range(3200))
    pq.write_table(pa.table({"k": numbers, "v": numbers}), path, write_page_index=True, max_rows_per_page=100)
    # A page's first row is a zigzag number in the last field of its location: 1500 becomes 1499.
    before, _, after = path.read_bytes().rpartition(b"\x16\xb8\x17\x00")
    path.write_bytes(before + b"\x16\xb6\x17\x00" + after)
    with pytest.raises(tamp.Error, match="page index"):
        seek(path, "k", pc.field("k") == 1550)


@pytest.mark.parametrize("newest_wins", [False, True])
def test_a_snapshot_of_a_key_is_the_same_before_and_after_a_merge(
    client: tamp.Client, table: str, newest_wins: bool, command: Any, monkeypatch: pytest.MonkeyPatch
) -> None:
    name, numbers = table.replace("[", "-").strip("]"), pc.indices_nonzero(pa.repeat(True, 300_000)).cast(pa.int64())
    older = samples(1000).take(pc.bit_wise_and(numbers, 511)).set_column(0, "series", pc.divide(numbers, 50))
    older = older.set_column(1, "at", numbers).set_column(2, "a.b", pc.random(len(numbers), initializer=1))
    newer = older.set_column(3, "text", pa.repeat("new", len(numbers)))
    client.create_table(name, older.schema, sort_by=["series", "at"], newest_wins=newest_wins)
    for rows in older, newer:
        client.append(name, rows)
    order = [("at", "ascending"), ("text", "ascending")]
    wanted = pa.concat_tables([newer] if newest_wins else [older, newer]).filter(pc.field("series") == 1400)

    sought, read_rows = [], _seek._RowGroup._read_rows

    def noting(*args: Any) -> Any:
        sought.append(True)
        return read_rows(*args)

    monkeypatch.setattr(_seek._RowGroup, "_read_rows", noting)

    def check() -> int:
        with client.snapshot(name, key=1400) as snapshot:
            assert snapshot.dataset().to_table().sort_by(order).to_pylist() == wanted.sort_by(order).to_pylist()
            assert snapshot.duckdb().sql(f'select count(*) from "{name}"').fetchall() == [(wanted.num_rows,)]
            assert sought
            sought.clear()
            return len(snapshot.files)

    check()
    assert not command("table", "alter", name, "--fan-in", "2").startswith("failed")
    deadline = time.monotonic() + 60
    while check() > 1:
        assert time.monotonic() < deadline, "the files were not merged"
