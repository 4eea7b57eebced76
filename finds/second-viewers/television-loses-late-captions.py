"""A playing television gets only the first language that begins later, and none once its roof has restarted.

On real roofs over IP. A player starts and follows every subtitle track. A captioner types French, which it
gets, and goes on in German. With --restart the roof is restarted instead, and French goes on.
--control goes on in French with no restart. A viewer on /socket shows that the lines reached the roof.
"""

import contextlib
import re
import sys
import time

from rig import CONTROL, NET, RigError, Roofs, Socket, chain, main, request

RESTART = "--restart" in sys.argv


def check(folder):
    with Roofs(folder) as city:
        city.set_up(chain(over_ip=True), controllers=1).launch()
        port, seen = city.port_of("ap2"), {}

        def get(name):
            code, _, body = request(port, f"/hls/ap2/{name}")
            if code != 200:
                raise ValueError(code)
            return body.decode()

        tracks = re.findall(r'URI="([^"]+)"', index := get("index.m3u8"))
        video = re.search(r"^low\S+", index, re.MULTILINE)[0]

        def play(seconds):
            until = time.monotonic() + seconds
            while time.monotonic() < until:
                with contextlib.suppress(*NET):
                    get(video)
                    for playlist in tracks:
                        for name in get(playlist).split():
                            if name.endswith(".vtt") and name not in seen:
                                seen[name] = get(name)
                time.sleep(0.4)

        def type_lines(tag, word):
            page, lines = Socket(port, "ap2"), [f"{word} {n}" for n in range(3)]
            for line in lines:
                if city.command("caption", tag, stdin=line + "\n")[0]:
                    raise RigError("a line was refused")
                play(1)
            before = len(seen)
            play(7)
            if not set(lines) <= {each["text"] for _, each in page.captions()} or len(seen) < before + 9:
                raise RigError("the lines did not reach the roof, or the television did not play")
            return sum(any(line in text for text in seen.values()) for line in lines)

        play(3)
        if type_lines("fr", "first") < 3:
            return True, "the television missed the first lines"
        if RESTART and not CONTROL:
            city.kill("r2")
            city.start_roof("r2")
            play(10)
        got = type_lines("fr" if CONTROL or RESTART else "de", "second")
        return got < 3, f"the television got 3 of 3 lines, and then {got} of 3; /socket got all"


main(check)
