"""A WebM file that never needs finishing.

Invariant: after each picture it is a whole file, with its length and an index for seeking. The index has a
fixed place at the front, and each entry is an element that lies within one sector, so it can still be read
when a kill or a power cut has torn a write.
"""

import os
import struct
from contextlib import suppress
from datetime import UTC, datetime, timedelta
from typing import NamedTuple

from lanterncast.video.stream import webm
from lanterncast.video.stream.sizes import Size
from lanterncast.video.stream.slices import SOUND_PACKET_MS, Playable

INDEX_ENTRIES = 4096
"""When they are used up, every other one goes. Eight hours then have one for every eighth keyframe."""

_ENTRY = struct.Struct(">BI BBQ BH BBB BHQ")
_UNUSED = webm.elements(Void=bytes(_ENTRY.size - len(webm.elements(Void=b""))))
_INDEX_AT = 512
_SEGMENT_AT = len(webm.opening())
_YEAR_ZERO = datetime(2001, 1, 1, tzinfo=UTC)


class Place(NamedTuple):
    byte: int
    time_ms: int


class WebmFile:
    """Time in which it is given no pictures is left out, from picture and sound alike."""

    def __init__(self, descriptor: int, size: Size, began_at: datetime) -> None:
        """The file must be empty. Nothing is written until the first picture."""
        self.descriptor = descriptor
        self.length_ms = 0
        self._tracks = webm.tracks(size, has_sound=True)
        self._date = struct.pack(">q", (began_at - _YEAR_ZERO) // timedelta(microseconds=1) * 1000)
        self._end = self._cluster_at = _INDEX_AT + INDEX_ENTRIES * _ENTRY.size
        self._cluster_ms = self._clusters = 0
        self._index: list[bytes] = []
        self._clusters_an_entry = 1

    @property
    def end(self) -> Place:
        return Place(self._end, self.length_ms)

    def add(self, picture: Playable, keyframe: bool) -> None:
        """The first must be a keyframe. After an `OSError` the file is whole, and takes no more."""
        picture = picture.with_sound(True)
        if keyframe:
            self._cluster_at, self._cluster_ms = self._end, self.length_ms
        left_out_ms = picture.sound_time_ms - self.length_ms
        data = webm.cluster(self._cluster_ms) * keyframe
        data += webm.blocks(picture, keyframe, self._cluster_ms + left_out_ms)
        if not self.length_ms:
            self._write_index()
        try:
            self._write(data, self._end)
        except OSError:
            with suppress(OSError):
                os.ftruncate(self.descriptor, self._end)
            raise
        self._end += len(data)
        self.length_ms += len(picture.sound) * SOUND_PACKET_MS
        self._write(self._front(), 0)
        inside = self._end - self._cluster_at - len(webm.open_element("Cluster"))
        self._write(webm.open_element("Cluster", inside), self._cluster_at)
        if keyframe:
            self._note_cluster(picture.time_ms - left_out_ms)

    def end_before(self, place: Place) -> None:
        """Takes back all from a keyframe on, given the place at which that was added. It takes no more."""
        self._end, self.length_ms = place
        self._index = [entry for entry in self._index if _ENTRY.unpack(entry)[-1] < self._end - _SEGMENT_AT]
        self._write_index()
        self._write(self._front(), 0)
        os.ftruncate(self.descriptor, self._end)

    def _front(self) -> bytes:
        """All that comes before the index's first entry."""
        cues = webm.open_element("Cues", INDEX_ENTRIES * _ENTRY.size)
        seek = webm.elements(SeekID=webm.id_of("Cues"), SeekPosition=_INDEX_AT - len(cues) - _SEGMENT_AT)
        front = webm.opening(self._end - _SEGMENT_AT) + webm.elements(SeekHead=webm.elements(Seek=seek))
        front += webm.info(Duration=struct.pack(">d", self.length_ms), DateUTC=self._date) + self._tracks
        spare = _INDEX_AT - len(front + webm.elements(Void=b"") + cues)
        return front + webm.elements(Void=bytes(spare)) + cues

    def _note_cluster(self, time_ms: int) -> None:
        if not self._clusters % self._clusters_an_entry:
            if len(self._index) == INDEX_ENTRIES:
                self._index, self._clusters_an_entry = self._index[::2], 2 * self._clusters_an_entry
                self._write_index()
            entry = _entry(time_ms, self._cluster_at - _SEGMENT_AT)
            self._write(entry, _INDEX_AT + len(self._index) * _ENTRY.size)
            self._index.append(entry)
        self._clusters += 1

    def _write_index(self) -> None:
        self._write(b"".join(self._index) + _UNUSED * (INDEX_ENTRIES - len(self._index)), _INDEX_AT)

    def _write(self, data: bytes, at: int) -> None:
        while data:
            count = os.pwrite(self.descriptor, data, at)
            data, at = data[count:], at + count


def _entry(time_ms: int, position: int) -> bytes:
    """Some sizes take more bytes than they need, so that the whole takes 32."""
    ids = webm.IDS
    return _ENTRY.pack(
        *(ids["CuePoint"], 1 << 28 | 27),
        *(ids["CueTime"], 1 << 7 | 8, time_ms),
        *(ids["CueTrackPositions"], 1 << 14 | 14),
        *(ids["CueTrack"], 1 << 7 | 1, webm.VIDEO),
        *(ids["CueClusterPosition"], 1 << 14 | 8, position),
    )
