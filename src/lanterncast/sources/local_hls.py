"""Finding a place in an HLS film on the disk whose timestamps step. FFmpeg would seek by those, and not by
the lengths in its playlists, so it is given playlists that begin at the place."""

import os
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from itertools import accumulate
from pathlib import Path
from tempfile import TemporaryDirectory

from lanterncast.sources import playlists


@contextmanager
def rest_of(path: str, time_s: float) -> Iterator[tuple[str, float] | None]:
    """A playlist, and how far into it that time is. There is none if FFmpeg can find the time by itself."""
    master, texts = _read(path), {}
    for name in playlists.roles(master) or [path]:
        with suppress(OSError):
            texts[name] = _read(name)
    if not any("#EXT-X-DISCONTINUITY" in text.split() for text in texts.values()):
        yield None
        return
    with TemporaryDirectory() as folder:
        into_s = []
        for number, (name, text) in enumerate(texts.items()):
            starts_s = list(accumulate(playlists.lengths_s(text), initial=0.0))[:-1]
            later = sum(start_s > time_s for start_s in starts_s)
            rest = playlists.newest(text, later + 1)
            into_s += [time_s - start_s for start_s in starts_s[-len(playlists.segments(rest)) :][:1]]
            (copy := Path(folder, f"{number}.m3u8")).write_bytes(os.fsencode(rest))
            master = rest if name == path else master.replace(name, str(copy))
        (copy := Path(folder, "all.m3u8")).write_bytes(os.fsencode(master))
        yield str(copy), into_s[0]


def _read(path: str) -> str:
    folder = Path(path).absolute().parent
    return playlists.renamed(os.fsdecode(Path(path).read_bytes()), lambda name: str(folder / name))
