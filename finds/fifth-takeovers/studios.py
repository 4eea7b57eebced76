"""Two head-ends on the real roofs of `finds/second-links`, with shaped lines. The tester is a model."""

import json
import sys
import threading
import time
import urllib.error
import urllib.request
from contextlib import suppress
from pathlib import Path

import websocket

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "second-links"))
import rig

CONTROL, main, now, sleep = rig.CONTROL, rig.main, time.monotonic, time.sleep
OPEN = urllib.request.build_opener(urllib.request.ProxyHandler({})).open


def option(name, default):
    given = [word.partition("=")[2] for word in sys.argv if word.startswith(f"--{name}=")]
    return type(default)(given[0]) if given else default


class Town(rig.City):
    """The gateway `gate` feeds the roof `mill`."""

    def __init__(self, folder, head_ends=2, frame_ms=10, **more):
        super().__init__(folder, [("gate", "mill")], ["gate"], head_ends=head_ends, frame_ms=frame_ms, **more)

    def page(self):
        return f"{super().page()} {self.statuses[-1][1].get('head_ends') if self.statuses else ''}"

    def active(self):
        """The active head-end's name, and then the other's."""
        for _ in range(150):
            states = self.statuses[-1][1].get("head_ends", ())
            if sorted(states) == ["active", "standby"]:
                return f"h{states.index('active')}", f"h{states.index('standby')}"
            sleep(0.1)
        raise rig.CannotJudge(f"the head-ends are {states}")

    def shape(self, name, mbps, queue_ms, only_to=None):
        """The kernel limits what that machine sends, or what it sends to one other."""
        tc = "tc", "-netns", name
        tbf = f"tbf rate {mbps}mbit burst 3200 latency {queue_ms}ms".split()
        if not only_to:
            return rig.sh(*tc, "qdisc", "replace", "dev", "cables", "root", *tbf)
        steps = f"""qdisc add dev cables root handle 1: htb
            class add dev cables parent 1: classid 1:1 htb rate 1000mbit
            qdisc add dev cables parent 1:1 {" ".join(tbf)}
            filter add dev cables parent 1: u32 match ip dst {rig.CABLED[only_to]} flowid 1:1\n"""
        return rig.sh(*tc, "-batch", "-", text=steps)

    def route(self, name, to, how):
        """`how` is "add" to cut that way, and "del" to mend it."""
        rig.sh("ip", "-netns", name, "route", how, "blackhole", rig.CABLED.get(to, "10.0.0.10"))

    def caption(self, text, seconds=5):
        body = json.dumps({"text": {"en": text}, "seconds": seconds}).encode()
        url = f"http://127.0.0.1:{rig.PORT + 1}/captions"
        try:
            return OPEN(urllib.request.Request(url, body, {"Content-Type": "application/json"})).status
        except urllib.error.HTTPError as error:
            return error.code

    def read_captions(self, roof="mill"):
        """Returns a list that grows by each caption that a client of `/socket` gets."""
        url, got = f"ws://{self.address(roof, 9)}:{rig.PORT}/socket/ap-{roof}?layers=1&text=1", []

        def read():
            while True:
                with suppress(Exception):
                    line = websocket.create_connection(url, timeout=10, http_no_proxy=["*"])
                    while message := line.recv():
                        got.extend(
                            json.loads(message).get("captions", ()) if isinstance(message, str) else ()
                        )
                sleep(0.25)

        threading.Thread(target=read, daemon=True).start()
        return got
