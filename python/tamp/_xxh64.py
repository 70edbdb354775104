"""XXH64 with the seed 0, which a store may record. None of the package's libraries offers it."""

import struct

_P1, _P2, _P3 = 0x9E3779B185EBCA87, 0xC2B2AE3D27D4EB4F, 0x165667B19E3779F9
_P4, _P5 = 0x85EBCA77C2B2AE63, 0x27D4EB2F165667C5
_ONES = (1 << 64) - 1
_STRIPE_BYTES = 32


def _rotated(value: int, bits: int) -> int:
    value &= _ONES
    return (value << bits | value >> 64 - bits) & _ONES


def _round(lane: int, word: int) -> int:
    return _rotated(lane + word * _P2, 31) * _P1 & _ONES


class Xxh64:
    def __init__(self) -> None:
        self._lanes = [_P1 + _P2, _P2, 0, -_P1]
        self._rest, self._count = b"", 0

    def update(self, data: bytes) -> None:
        self._count, data = self._count + len(data), self._rest + data
        whole = len(data) - len(data) % _STRIPE_BYTES
        for words in struct.iter_unpack("<4Q", data[:whole]):
            self._lanes = list(map(_round, self._lanes, words))
        self._rest = data[whole:]

    def digest(self) -> bytes:
        total, rest = _P5, self._rest
        if self._count >= _STRIPE_BYTES:
            total = sum(map(_rotated, self._lanes, (1, 7, 12, 18)))
            for lane in self._lanes:
                total = (total ^ _round(0, lane)) * _P1 + _P4
        total += self._count
        while len(rest) >= 8:
            total, rest = _rotated(total ^ _round(0, int.from_bytes(rest[:8], "little")), 27) * _P1 + _P4, rest[8:]
        if len(rest) >= 4:
            total, rest = _rotated(total ^ int.from_bytes(rest[:4], "little") * _P1, 23) * _P2 + _P3, rest[4:]
        for byte in rest:
            total = _rotated(total ^ byte * _P5, 11) * _P1
        for shift, factor in (33, _P2), (29, _P3), (32, 1):
            total &= _ONES
            total = (total ^ total >> shift) * factor
        return total.to_bytes(8)
