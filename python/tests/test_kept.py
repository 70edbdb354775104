"""Small files are fetched once, within a budget of memory."""

from collections import Counter

import pyarrow as pa
import pytest
from test_checked import dataset_of, flipped
from test_ranges import Gateway, serving

import tamp
from tamp import _dataset
from tamp._opening import Opener
from tamp._options import Options


def test_the_smallest_files_are_fetched_once(monkeypatch: pytest.MonkeyPatch) -> None:
    answer, fetched = Gateway.do_GET, list[str]()

    def note(gateway: Gateway) -> None:
        fetched.append(gateway.path)
        answer(gateway)

    monkeypatch.setattr(Gateway, "do_GET", note)
    tables = {name: pa.table({"a": range(count)}) for name, count in [("large", 3000), ("small", 1), ("middle", 2000)]}
    with serving() as store:
        files = [store.add(name, rows) for name, rows in tables.items()]
        monkeypatch.setattr(_dataset, "_KEPT_BYTES", files[0].bytes)
        options, rows = Options(sort_by=["a"]), pa.concat_tables(tables.values())
        dataset = _dataset.files_dataset(
            [[files]], options, rows.schema, Opener(store.filesystem), None, for_view=False
        )
        assert dataset.to_table() == dataset.to_table() == rows
    assert {path for path, count in Counter(fetched).items() if count == 1} == {"/b/small", "/b/middle"}


def test_a_damaged_file_is_not_kept() -> None:
    rows = pa.table({"a": range(1000)})
    with serving() as store:
        file = store.add("k", rows)
        store.objects["/b/k"] = flipped(store.objects["/b/k"], 5000)
        with pytest.raises(tamp.Error, match="damaged"):
            dataset_of(store, file, rows.schema)
