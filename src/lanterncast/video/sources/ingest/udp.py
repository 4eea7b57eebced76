"""MPEG-TS in datagrams. They have no connections, so a sender is taken to be new when its tracks are,
or its address is.

A container that is open never learns of other tracks, and would show nothing of a second encoder.
"""

import contextlib
import queue
import socket
import threading
import time
from collections import deque
from typing import Any

from lanterncast.video.sources.ingest.door import SILENT_S, Door, Sender

MAX_WAITING_DATAGRAMS = 4096
MAX_RIVALS = 16
SUCCESSOR_S, KEPT_PAUSES = 0.1, 500
"""A sender may have ended once it is silent for so much longer than between any of its last datagrams."""

_PACKET_BYTES, _SYNC = 188, b"\x47"
_PROGRAMS, _TRACKS = 0, 2
"""The ids of the two tables that list them."""


class UdpDoor(Door):
    def __init__(self, listener: socket.socket, silence_s: float) -> None:
        super().__init__()
        self._listener, self._silence_s = listener, silence_s
        self._present: _Datagrams | None = None
        self._tables: dict[bytes, bytes] = {}
        self._programs = b""
        """The last packet that listed them, which a new sender's container needs first."""
        listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 22)
        threading.Thread(target=self._listen, name="udp", daemon=True).start()

    def close(self) -> None:
        super().close()
        with contextlib.suppress(OSError):  # It is raised for want of a peer, but the reader wakes.
            self._listener.shutdown(socket.SHUT_RDWR)

    def _listen(self) -> None:
        """A newcomer's datagrams wait, to see whether the present sender has fallen silent. One that has not
        sent beside it is heard sooner, as more of the same stream, unless the present sender comes back."""
        rest, heard_s, waiting = b"", 0.0, deque[tuple[bytes, Any]](maxlen=MAX_WAITING_DATAGRAMS)
        present: Any = None
        successor: Any = None
        rivals, pauses_s = deque[Any](maxlen=MAX_RIVALS), deque([0.0], maxlen=KEPT_PAUSES)
        self._listener.settimeout(SUCCESSOR_S / 2)
        with self._listener:
            while not self._closed:
                with contextlib.suppress(OSError):
                    data, address = self._listener.recvfrom(1 << 16)
                    if address == (present := present or address):
                        pauses_s.append(heard_s and time.monotonic() - heard_s)
                        rest, heard_s = self._pass_on(rest + data), time.monotonic()
                        for rival in {successor, *(sender for _, sender in waiting)} - {None}:
                            rivals += [rival] * (rival not in rivals)
                            self.warn(f"refused a sender at {rival[0]}", "another sender is live")
                        successor = None
                        waiting.clear()
                    elif data:
                        waiting.append((data, address))
                silent_s = time.monotonic() - heard_s
                if not waiting or silent_s <= min(SUCCESSOR_S + max(pauses_s), SILENT_S):
                    continue
                newcomer = successor or waiting[-1][1]
                if newcomer in rivals and silent_s <= SILENT_S:
                    continue
                if silent_s > SILENT_S and not successor:
                    rest, self._tables = b"", {}
                    self._begin_sender()
                for data in (data for data, address in waiting if address == newcomer):
                    rest = self._pass_on(rest + data)
                waiting = deque((each for each in waiting if each[1] != newcomer), waiting.maxlen)
                successor = newcomer
                if silent_s > SILENT_S:
                    present, successor, heard_s = newcomer, None, time.monotonic()

    def _pass_on(self, data: bytes) -> bytes:
        """Returns the start of a packet that the next datagram will end."""
        start = at = 0
        while 0 <= (found := data.find(_SYNC, at)) <= len(data) - _PACKET_BYTES:
            at = found + _PACKET_BYTES
            if data[found + 1] & 0x40 and self._changes_tracks(data[found:at]):
                self._give(data[start:found])
                self._begin_sender().give(self._programs)
                start = found
        end = len(data) if found < 0 else found
        self._give(data[start:end])
        return data[end:]

    def _changes_tracks(self, packet: bytes) -> bool:
        payload = packet[5 + packet[4] :] if packet[3] & 0x20 else packet[4:]
        table = payload[1 + payload[0] :] if payload else b""
        pid = bytes([packet[1] & 0x1F, packet[2]])
        if len(table) < 8 or table[0] != (_TRACKS if any(pid) else _PROGRAMS) or table[1] & 0xF0 != 0xB0:
            return False
        if table[0] == _PROGRAMS:
            self._programs = packet
        key, listed = pid + table[3:5] * any(pid), table[8 : (int.from_bytes(table[1:3]) & 0xFFF) - 1]
        if self._tables.setdefault(key, listed) == listed:
            return False
        self._tables = {bytes(2): self._tables.get(bytes(2), listed), key: listed}
        return True

    def _give(self, data: bytes) -> None:
        if data:
            present = self._present
            (present if present and not present.has_gone else self._begin_sender()).give(data)

    def _begin_sender(self) -> "_Datagrams":
        self._present = _Datagrams(self._silence_s)
        self.let_in(self._present)
        return self._present


class _Datagrams(Sender):
    format = "mpegts"

    def __init__(self, silence_s: float) -> None:
        super().__init__()
        self.has_gone = False
        self._waiting, self._silence_s = queue.SimpleQueue[bytes](), silence_s

    def give(self, data: bytes) -> None:
        if data and self._waiting.qsize() < MAX_WAITING_DATAGRAMS:
            self._waiting.put(data)

    def hang_up(self) -> None:
        """What has come is still read."""
        self.has_gone = True
        self._waiting.put(b"")

    def _receive(self) -> bytes:
        try:
            return self._waiting.get(not self.has_gone, self._silence_s)
        except queue.Empty:
            self.has_gone = True
            return b""
