"""The last bytes of a stream, kept so that a reader can go back a little without asking for them again."""


class RecentBytes:
    def __init__(self, end: int = 0) -> None:
        self.end = end
        """The place in the stream of the next byte to come."""
        self._data = bytearray()

    @property
    def first(self) -> int:
        return self.end - len(self._data)

    def add(self, data: bytes, most_older: int) -> None:
        del self._data[:-most_older]
        self._data += data
        self.end += len(data)

    def read(self, at: int, size: int) -> bytes:
        """Nothing, unless that place is kept."""
        return bytes(self._data[at - self.first : at - self.first + size]) if at >= self.first else b""
