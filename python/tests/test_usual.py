"""The expressions for usual page headers and chunks give what reading each field gives."""

import random
from typing import Any

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from tamp import _mending, _pages, _seal, _thrift, _usual

USUAL = pa.table(
    {
        "number": [1, None, -(2**62)] * 400,
        "text": ["", "\n\0", "é" * 32] * 400,
        "list": [[1.5], None, []] * 400,
        "struct": [{"flag": True}, {"flag": None}, None] * 400,
    }
)
OPTIONS = [
    {},
    {"data_page_version": "2.0", "write_page_checksum": True},
    {"use_dictionary": False, "write_page_index": True, "write_page_checksum": True},
    {"write_statistics": False},
]


def written(rows: pa.Table, options: dict[str, Any]) -> tuple[bytes, pq.FileMetaData]:
    file = pa.BufferOutputStream()
    pq.write_table(rows, file, row_group_size=500, data_page_size=1, write_batch_size=200, **options)
    data = file.getvalue()
    return data.to_pybytes(), pq.read_metadata(pa.BufferReader(data))


def starts_of_pages(data: bytes, footer: pq.FileMetaData) -> list[int]:
    starts = []
    for at, end in _seal._chunks(footer):
        while at < end:
            starts.append(at)
            at = _pages._unusual_page_at(data, at)[1]
    return starts


def without_hints(footer: pq.FileMetaData) -> bytes:
    return _thrift.as_footer(_thrift.without(_thrift.bytes_of_footer(footer), {4: {1: _mending._HINTS}}))


@pytest.mark.parametrize("options", OPTIONS)
def test_a_usual_file_is_not_read_field_by_field(options: dict[str, Any], monkeypatch: pytest.MonkeyPatch) -> None:
    data, footer = written(USUAL, options)
    assert all(_usual.page_header().match(data, at) for at in starts_of_pages(data, footer))
    expected, copy, cuts = without_hints(footer), _thrift._copy, []

    def noting_copy(*arguments: Any) -> Any:
        cuts.append(arguments[2])
        return copy(*arguments)

    monkeypatch.setattr(_thrift, "_copy", noting_copy)
    assert _mending.mended_footer(footer, types=False, statistics=True) == expected
    assert cuts
    assert _mending._HINTS not in cuts


@pytest.mark.parametrize("options", OPTIONS)
def test_no_statistics_are_left_of_usual_and_unusual_chunks(options: dict[str, Any]) -> None:
    _, footer = written(USUAL.append_column("long", pa.array(["x" * 200, "y" * 65, "z"] * 400)), options)
    mended = _mending.mended_footer(footer, types=False, statistics=True)
    assert mended == without_hints(footer)
    group = pq.read_metadata(pa.BufferReader(mended)).row_group(1)
    assert not any(group.column(n).is_stats_set or group.column(n).has_column_index for n in range(5))


def spoiled(data: bytes, draw: random.Random) -> bytes:
    changed = bytearray(data)
    for _ in range(draw.randrange(3)):
        changed[draw.randrange(min(len(data), 100))] = draw.choice([0, 0x15, 0x16, 0x1C, 0x26, draw.randrange(256)])
    return bytes(changed[: draw.choice([None, None, draw.randrange(100)])])


@pytest.mark.parametrize("options", OPTIONS)
def test_a_header_that_matches_reads_the_same_whatever_its_bytes(options: dict[str, Any]) -> None:
    data, footer = written(USUAL, options)
    draw, starts = random.Random(1), starts_of_pages(data, footer)
    for at in draw.choices(starts, k=5000):
        if _usual.page_header().match(header := spoiled(data[at : at + 300], draw)):
            assert _pages._page_at(header, 0) == _pages._unusual_page_at(header, 0)


@pytest.mark.parametrize("options", OPTIONS)
def test_a_chunk_that_matches_is_cut_the_same_whatever_its_bytes(options: dict[str, Any]) -> None:
    groups = _thrift.of_footer(written(USUAL, options)[1])[4][1][1]
    draw, chunks = random.Random(1), [_thrift.encode(chunk) for group in groups for chunk in group[1][1][1]]
    for chunk in draw.choices(chunks, k=5000):
        if match := _usual.column_chunk().match(chunk := spoiled(chunk, draw)):
            cut = _thrift.Reader(_thrift.without(chunk, _mending._HINTS)).struct()
            cut[3] = _thrift.STRUCT, {number: field for number, field in cut[3][1].items() if number < 12}
            assert _thrift.Reader(b"\0".join(match.groups()) + b"\0").struct() == cut
