"""A recording's captions: a WebVTT file in each language, beside each of its parts.

Invariant: a cue is written as it begins, and only its end is mended later. So the files are whole at any
moment. No earlier file is replaced.
"""

import itertools
import os
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from lanterncast.video.stream import webvtt
from lanterncast.video.stream.captions import Caption, is_news


class _Last(NamedTuple):
    caption: Caption
    at: int
    from_ms: int
    """Where its cue lies in the file, and when that begins in the recording."""


class CaptionFiles:
    def __init__(self, recording: Path) -> None:
        self.recording = recording
        self._descriptors: dict[str, int] = {}
        self._last: dict[str, _Last] = {}

    def add(self, captions: Iterable[Caption], air_ms: int, at_ms: int) -> None:
        """Takes those of the picture of that air time, which lies at that time in the recording."""
        for caption in captions:
            tag, last = caption.language, self._last.get(caption.language)
            if not is_news(caption, last and last.caption):
                continue
            if last and last.caption.text and last.caption.until_ms > air_ms:
                self._write(
                    tag, webvtt.cue(last.from_ms, max(at_ms, last.from_ms + 1), last.caption.text), last.at
                )
            if caption.text and tag not in self._descriptors:
                self._open(tag)
            end = os.fstat(self._descriptors[tag]).st_size if caption.text else 0
            self._last[tag] = _Last(caption, end, at_ms)
            if caption.text:
                self._write(tag, webvtt.cue(at_ms, at_ms + caption.until_ms - air_ms, caption.text), end)

    def sync(self) -> None:
        for descriptor in list(self._descriptors.values()):
            os.fsync(descriptor)

    def close(self) -> None:
        while self._descriptors:
            os.close(self._descriptors.popitem()[1])

    def _open(self, tag: str) -> None:
        for number in itertools.count(1):
            path = self.recording.with_suffix(f".{tag}{f'.{number}' * (number > 1)}.vtt")
            with suppress(FileExistsError):
                self._descriptors[tag] = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o666)
                return self._write(tag, webvtt.HEADER, 0)

    def _write(self, tag: str, text: str, at: int) -> None:
        data = text.encode()
        while data:
            count = os.pwrite(self._descriptors[tag], data, at)
            data, at = data[count:], at + count
