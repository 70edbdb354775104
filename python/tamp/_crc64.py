"""CRC-64/NVME, which S3 records by default. None of the package's libraries offers it."""

import functools

# The polynomial without its highest term. Bit 0 stands for x^63.
_POLYNOMIAL = 0x9A6C9329AC4BC9B5
_TERMS = [bit + 1 for bit in range(64) if _POLYNOMIAL >> bit & 1]
_ONES = (1 << 64) - 1
_ROW_BYTES = 2048


def _divided(value: int) -> int:
    return functools.reduce(lambda crc, _: crc >> 1 ^ (_POLYNOMIAL if crc & 1 else 0), range(8), value)


_TABLE = [_divided(byte) for byte in range(256)]


class Crc64:
    """A loop over bytes would take minutes for a gigabyte, so it first divides whole rows of them, as integers.

    Squaring a polynomial of bits only spreads its terms. So with its terms a row apart it is a multiple of itself, and
    leaves a remainder of 64 rows that has the same checksum.
    """

    def __init__(self) -> None:
        self._rows: list[int] = []
        self._rest = b""
        # The first 8 bytes are inverted.
        self._initial = _ONES

    def update(self, data: bytes) -> None:
        data, rows = self._rest + data, self._rows
        whole = len(data) - len(data) % _ROW_BYTES
        for at in range(0, whole, _ROW_BYTES):
            rows.append(int.from_bytes(data[at : at + _ROW_BYTES], "little"))
            if self._initial:
                rows[0], self._initial = rows[0] ^ self._initial, 0
            if len(rows) > 64:
                for term in _TERMS:
                    rows[term] ^= rows[0]
                del rows[0]
        self._rest = data[whole:]

    def digest(self) -> bytes:
        crc = self._initial
        for byte in b"".join(row.to_bytes(_ROW_BYTES, "little") for row in self._rows) + self._rest:
            crc = _TABLE[(crc ^ byte) & 255] ^ crc >> 8
        return (crc ^ _ONES).to_bytes(8)
