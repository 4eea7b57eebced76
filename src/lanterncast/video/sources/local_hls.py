"""Finding a place in an HLS film on the disk whose timestamps step. FFmpeg would seek by those, and not by
the lengths in its playlists, so it is given playlists that begin at the place."""

import os
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from tempfile import TemporaryDirectory

from lanterncast.video.sources import playlists


@contextmanager
def rest_of(path: str, time_s: float) -> Iterator[tuple[str, float] | None]:
    """A playlist, and how far into it that time is. There is none if FFmpeg can find the time by itself."""
    master, texts = _read(path), {}
    for name in playlists.roles(master) or [path]:
        with suppress(OSError):
            texts[name] = _read(name)
    if not any(map(playlists.has_steps, texts.values())):
        yield None
        return
    with TemporaryDirectory() as folder:
        into_s, copies = [], {}
        for number, (name, text) in enumerate(texts.items()):
            rest, rest_into_s = playlists.from_time(text, time_s)
            into_s += [rest_into_s] * bool(playlists.segments(rest))
            (copy := Path(folder, f"{number}.m3u8")).write_bytes(os.fsencode(rest))
            copies[name] = str(copy)
        master = rest if path in copies else playlists.renamed(master, lambda name: copies.get(name, name))
        (copy := Path(folder, "all.m3u8")).write_bytes(os.fsencode(master))
        yield str(copy), into_s[0]


def _read(path: str) -> str:
    folder = Path(path).absolute().parent
    text = playlists.tidied(os.fsdecode(Path(path).read_bytes()))
    return playlists.renamed(text, lambda name: str(folder / name))
