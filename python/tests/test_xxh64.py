import base64

import pytest
from test_ranges import serving

import tamp
from tamp._xxh64 import Xxh64

ONE_ROW = base64.b64decode(
    "UEFSMRUAFRwVHCwVAhUAFQYVBhwAAAACAAAAAgEBAAAAAAAAABUEGSw1ABgGc2NoZW1hFQIAFQQlAhgBawAWAhkcGRwmABwVBBklBgAZ"
    "GAFrFQAWAhZCFkImCEkcFQAVABUCADwpBhkmAAIAAAAWQhYCJggWQgAoIHBhcnF1ZXQtY3BwLWFycm93IHZlcnNpb24gMjUuMC4wGRwc"
    "AAAAegAAAFBBUjE="
)
ITS_XXH64 = "3yBROm0K+E4="


def test_every_length_has_the_hash_that_gos_library_gives() -> None:
    data, combined = bytes((i * 7 + 200) % 256 for i in range(100)), 0
    for length in range(101):
        parts = Xxh64()
        parts.update(data[: length // 3])
        parts.update(data[length // 3 : length])
        combined ^= int.from_bytes(parts.digest())
    assert combined == 0xDEAA7C040DA1A68B


def test_a_file_is_checked_against_the_stores_xxh64() -> None:
    with serving() as store:
        store.objects |= {"/b/sound": ONE_ROW, "/b/damaged": ONE_ROW[:27] + bytes([ONE_ROW[27] ^ 1]) + ONE_ROW[28:]}
        store.checksums |= dict.fromkeys(store.objects, ITS_XXH64)
        store.algorithm = "xxhash64"
        assert store.open(tamp.File("b/sound", len(ONE_ROW), 1, "", 0)).to_table()["k"].to_pylist() == [1]
        with pytest.raises((tamp.Error, OSError), match="checksum"):
            store.open(tamp.File("b/damaged", len(ONE_ROW), 1, "", 0))


def test_a_file_is_checked_against_the_xxh64_of_its_parts() -> None:
    with serving() as store:
        (of_parts := Xxh64()).update(base64.b64decode(ITS_XXH64))
        store.objects |= {"/b/k": ONE_ROW, "/b/bad": ONE_ROW[:9] + b"?" + ONE_ROW[10:]}
        store.checksums |= dict.fromkeys(store.objects, base64.b64encode(of_parts.digest()).decode() + "-1")
        store.algorithm = "xxhash64"
        assert store.open(tamp.File("b/k", len(ONE_ROW), 1, "", 0)).to_table()["k"].to_pylist() == [1]
        with pytest.raises(tamp.Error, match="damaged"):
            store.open(tamp.File("b/bad", len(ONE_ROW), 1, "", 0))
