"""Finding one layer's records (`packets`) in its payloads.

This runs in every relay on every wake, so payloads are only counted, and kept by reference. Their prefixes
are taken out by whoever plays them.
"""

from lanterncast.video.stream.packets import HAS_BOARD, PREFIX, PREFIX_BYTES, RECORD

MAX_RECORD_BYTES = 8 << 20


class Record:
    """One layer of one picture, still in its payloads."""

    def __init__(self, number: int, frame: int, flags: int, slots: int, room: int) -> None:
        self.number, self.frame, self.flags, self.slots = number, frame, flags, slots
        self.room = room
        """How many of its bytes its first payload can hold."""
        self._data, self._start, self._end = b"", 0, 0
        self._last_data, self._last_start, self._last_end = b"", 0, 0
        self._between: list[tuple[bytes, int, int]] | None = None
        """Nearly every record has one piece or two, and so needs no list."""

    def add(self, data: bytes, start: int, end: int) -> None:
        if not self._end:
            self._data, self._start, self._end = data, start, end
            return
        if self._last_end:
            if self._between is None:
                self._between = []
            self._between.append((self._last_data, self._last_start, self._last_end))
        self._last_data, self._last_start, self._last_end = data, start, end

    def lend(self, pieces: list[memoryview]) -> int:
        """Appends its bytes, with the prefixes that lie among them, and returns how many those are."""
        pieces.append(memoryview(self._data)[self._start : self._end])
        size = self._end - self._start
        if self._between is not None:
            for data, start, end in self._between:
                pieces.append(memoryview(data)[start:end])
                size += end - start
        if self._last_end:
            pieces.append(memoryview(self._last_data)[self._last_start : self._last_end])
        return size + self._last_end - self._last_start

    def joined(self, payload_bytes: int) -> bytes:
        pieces: list[memoryview] = []
        self.lend(pieces)
        return without_prefixes(b"".join(pieces), self.room, payload_bytes)


def without_prefixes(lent: bytes, room: int, payload_bytes: int) -> bytes:
    """A record goes on only from a full payload, so the prefixes within it lie a payload apart."""
    data = bytearray(lent)
    for removed in range(PREFIX_BYTES):
        del data[room :: payload_bytes - removed]
    return bytes(data)


class Scanner:
    def __init__(self, payload_bytes: int, most_records: int) -> None:
        self.whole: list[Record] = []
        """The oldest first. The caller drains it."""
        self.with_board: Record | None = None
        """The newest that had the notices. One with no flags stands for the word that there are none."""
        self._stride, self._most_records = payload_bytes, most_records
        self._open = Record(-1, 0, 0, 0, 0)
        self._missing_bytes = self._next_seq = 0

    def push(self, seq: int, data: bytes, run_start: int, run_end: int) -> None:
        """That part of `data` has packets from `seq` on, end to end. Only the last may be short."""
        stride, record = self._stride, self._open
        missing = self._missing_bytes if seq == self._next_seq else 0
        self._next_seq = seq + (run_end - run_start + stride - 1) // stride
        start = end = run_start
        while end < run_end:
            if missing:
                passed = min((missing - 1) // (stride - PREFIX_BYTES), (run_end - end - 1) // stride)
                missing -= passed * (stride - PREFIX_BYTES)
                end += passed * stride
            body, end = end + PREFIX_BYTES, min(end + stride, run_end)
            if body >= end:
                missing = 0
                break
            if missing:
                at = body + missing
                missing = max(0, at - end)
                if not missing:
                    self._finish(record, data, start, at)
            else:
                at = body + PREFIX.unpack_from(data, body - PREFIX_BYTES)[1]
            while at + RECORD.size <= end:
                size, number, encoded_frame, flags, slots = RECORD.unpack_from(data, at)
                if size > MAX_RECORD_BYTES:
                    break
                start = at + RECORD.size
                record, at = Record(number, encoded_frame, flags, slots, end - start), start + size
                if at > end:
                    missing = at - end
                else:
                    self._finish(record, data, start, at)
        if missing:
            record.add(data, start, run_end)
        self._missing_bytes, self._open = missing, record

    def _finish(self, record: Record, data: bytes, start: int, end: int) -> None:
        record.add(data, start, end)
        if len(self.whole) == self._most_records:
            self.whole.pop(0)
        self.whole.append(record)
        if record.flags & HAS_BOARD:
            self.note_board(record)

    def note_board(self, record: Record) -> None:
        if self.with_board is None or record.frame >= self.with_board.frame:
            self.with_board = record
