"""Fields are cut out of an encoded struct as they would be out of a decoded one."""

import random
from typing import Any

import pytest

from tamp import _thrift
from tamp._thrift import BINARY, BYTE, DOUBLE, FALSE, I16, I32, I64, LIST, STRUCT, TRUE


def value_of(kind: int, draw: random.Random, depth: int) -> Any:
    if kind in (BINARY, DOUBLE):
        return draw.randbytes(draw.choice([0, 3, 127, 128, 300]) if kind == BINARY else 8)
    if kind == LIST:
        element = draw.choice([TRUE, I32, BINARY, STRUCT, STRUCT])
        return element, [
            value_of(element, draw, depth + 1) for _ in range(draw.choice([0, 1, 14, 15, 130][: 5 - depth]))
        ]
    if kind == STRUCT:
        kinds = [TRUE, FALSE, BYTE, I16, I32, I64, DOUBLE, BINARY, *[LIST, STRUCT] * (3 - depth)]
        fields = {number: draw.choice(kinds) for number in draw.sample([*range(1, 30), 200], draw.randrange(8))}
        return {n: (k, None if k in (TRUE, FALSE) else value_of(k, draw, depth + 1)) for n, k in fields.items()}
    return draw.randrange(256) if kind in (TRUE, BYTE) else draw.randrange(-(2**63), 2**63) >> draw.randrange(64)


def cut_at_random(structs: list[_thrift.Struct], draw: random.Random) -> _thrift.Cuts:
    """Makes the same cuts in each, and returns them."""
    cuts: _thrift.Cuts = {}
    for number in sorted({number for struct in structs for number in struct}):
        fields = [struct[number] for struct in structs if number in struct]
        if draw.random() < 0.3:
            cuts[number] = None
            for struct in structs:
                struct.pop(number, None)
        elif all(kind == STRUCT or (kind == LIST and value[0] == STRUCT) for kind, value in fields):
            inner = [each for kind, value in fields for each in ([value] if kind == STRUCT else value[1])]
            cuts[number] = cut_at_random(inner, draw)
    return cuts


@pytest.mark.parametrize("seed", range(5))
def test_cutting_bytes_equals_cutting_values(seed: int) -> None:
    draw = random.Random(seed)
    for _ in range(40):
        whole = _thrift.encode(struct := value_of(STRUCT, draw, 0))
        cuts = cut_at_random([struct], draw)
        assert _thrift.without(whole, cuts) == _thrift.encode(struct)
