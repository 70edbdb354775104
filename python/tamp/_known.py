"""What is known of a file's true bytes once it has been opened. Every later read is compared with that."""

from array import array

import google_crc32c

from ._seal import Headers

_BLOCK_BYTES = 32 << 10


class Known:
    """Has a checksum of each block from some place to the file's end. Before that, a seal may vouch for page headers."""

    def __init__(self, start: int, headers: Headers | None = None) -> None:
        self._start = self.size = start
        self._headers = headers
        self._sums = array("I")

    def add(self, data: bytes) -> None:
        """Takes the file's next bytes."""
        rest = (self._start - self.size) % _BLOCK_BYTES
        if rest:
            self._sums[-1] = google_crc32c.extend(self._sums[-1], data[:rest])
        self._sums.extend(
            google_crc32c.value(data[at : at + _BLOCK_BYTES]) for at in range(rest, len(data), _BLOCK_BYTES)
        )
        self.size += len(data)

    @property
    def weight(self) -> int:
        """Is about its bytes of memory."""
        return 4 * len(self._sums) + (self._headers.weight if self._headers else 0)

    def around(self, start: int, end: int) -> tuple[int, int]:
        """Widens a range to whole pages or blocks."""
        if self._headers and start < self._start:
            start, end = self._headers.around(start, end)
        if start > self._start:
            start -= (start - self._start) % _BLOCK_BYTES
        if end > self._start:
            end = min(end + (self._start - end) % _BLOCK_BYTES, self.size)
        return start, end

    def agrees_with(self, start: int, data: bytearray) -> bool:
        """Takes the bytes of a range that has been widened."""
        view = memoryview(data)
        for at in range(max(self._start - start, 0), len(data), _BLOCK_BYTES):
            found = google_crc32c.value(bytes(view[at : at + _BLOCK_BYTES]))
            if found != self._sums[(start + at - self._start) // _BLOCK_BYTES]:
                return False
        return self._headers is None or self._headers.agree_with(start, data)
