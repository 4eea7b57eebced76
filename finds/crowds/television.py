"""An HLS player that notes when each segment came. Written by a tester that is a model."""

import re
import threading
import urllib.error
from pathlib import Path

from rig import OPEN, marks_in, now, sleep


class Television(threading.Thread):
    """It never gives up. It begins three segments from the end, and reloads twice a second."""

    def __init__(self, port, point):
        super().__init__(daemon=True)
        self.base, self.segments, self.errors = f"http://127.0.0.1:{port}/hls/{point}/", [], []
        self.began, self.is_on = now(), True
        self.start()

    def fetch(self, name):
        with OPEN(self.base + name, timeout=30) as answer:
            return answer.read()

    def run(self):
        playlist, wanted = None, 0
        while self.is_on:
            try:
                playlist = playlist or re.search(r"medium\.m3u8.*", self.fetch("index.m3u8").decode())[0]
                text = self.fetch(playlist).decode()
                names = [line for line in text.splitlines() if not line.startswith("#")]
                first = int(re.search(r"SEQUENCE:(\d+)", text)[1])
                wanted = wanted or first + len(names) - 3
                for number, name in enumerate(names, first):
                    if number >= wanted:
                        data, wanted = self.fetch(name), number + 1
                        self.segments.append((now(), number, data))
            except urllib.error.HTTPError as error:
                self.errors.append(f"{error.code} {error.read()[:60].decode()}")
            except Exception as error:
                self.errors.append(repr(error))
            sleep(0.5)

    def longest_wait_s(self, since):
        times = [since, *(at for at, *_ in self.segments if at > since), now()]
        return max(times[n + 1] - times[n] for n in range(len(times) - 1))

    def marks(self, since):
        Path("television.ts").write_bytes(b"".join(data for at, _, data in self.segments if at > since))
        return marks_in("television.ts")
