"""A recording's captions: a WebVTT file in each language, beside each of its parts.

Invariant: a cue is written as it begins, and only its end is mended later. So the files are whole at any
moment. No earlier file is replaced, and one that somebody else has changed is not written to again.
"""

import itertools
import os
import threading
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
        self.recording, self._closing = recording, threading.Lock()
        self._descriptors: dict[str, int] = {}
        self._last: dict[str, _Last] = {}
        self._written: dict[str, tuple[Path, int]] = {}
        """Each open file, with its size as it was left."""

    def add(self, captions: Iterable[Caption], air_ms: int, at_ms: int) -> list[Path]:
        """Takes those of the picture of that air time, which lies at that time in the recording.

        Returns the files that were found deleted or changed. Their languages go on in new ones.
        """
        spoilt = []
        for caption in captions:
            tag, last = caption.language, self._last.get(caption.language)
            if not is_news(caption, last and last.caption):
                continue
            if tag in self._descriptors and self._is_spoilt(tag):
                with self._closing:
                    os.close(self._descriptors.pop(tag))
                spoilt.append(self._written[tag][0])
                last = None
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
        return spoilt

    def sync(self) -> None:
        """It may be called from another thread."""
        with self._closing:
            for descriptor in list(self._descriptors.values()):
                os.fsync(descriptor)

    def close(self) -> None:
        while self._descriptors:
            os.close(self._descriptors.popitem()[1])

    def _is_spoilt(self, tag: str) -> bool:
        """One that has only been moved is still written to, unless another has taken its name."""
        (path, size), status = self._written[tag], os.fstat(self._descriptors[tag])
        is_replaced = path.exists() and not os.path.samestat(path.stat(), status)
        return is_replaced or not status.st_nlink or status.st_size != size

    def _open(self, tag: str) -> None:
        for number in itertools.count(1):
            path = self.recording.with_suffix(f".{tag}{f'.{number}' * (number > 1)}.vtt")
            with suppress(FileExistsError):
                self._descriptors[tag] = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o666)
                self._written[tag] = path, 0
                return self._write(tag, webvtt.HEADER, 0)

    def _write(self, tag: str, text: str, at: int) -> None:
        data = text.encode()
        while data:
            count = os.pwrite(self._descriptors[tag], data, at)
            data, at = data[count:], at + count
        path, size = self._written[tag]
        self._written[tag] = path, max(size, at)
