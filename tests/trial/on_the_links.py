"""Run in a trial's enclosure, on bare links: sends as relays would, and prints what came of it."""

import ctypes
import json
import os
import signal
import sys
import time
from contextlib import closing
from pathlib import Path

import msgspec
import pytest

from lanterncast.emulator.trial.builtin_mesh import village
from lanterncast.emulator.trial.capture import Capture, find_overlaps
from lanterncast.emulator.trial.namespaces import end_with_outside
from lanterncast.emulator.trial.wiring import AIR, INTERFACE, Wiring
from lanterncast.model.errors import UserError
from lanterncast.nodes.standalone.gate import ETHER_TYPE, wrapped
from lanterncast.nodes.standalone.interface import Interface
from lanterncast.protocol.net.own_time import steady_ns

SECOND_NS = 10**9
LATENESS_NS = SECOND_NS // 5
MESH = village().with_way_loss({(0, 3): 0.5})


def radio_of(relay, lateness_ns=LATENESS_NS):
    """This process moves to that relay's namespace."""
    with open(f"/run/netns/{Wiring.of_relay(relay)}") as namespace:
        assert ctypes.CDLL(None).setns(namespace.fileno(), 0) == 0
    return Interface(INTERFACE, 128, lateness_ns)


def send_now(radio, deadline_ns=1 << 62):
    radio.socket.sendto(wrapped(b"x", deadline_ns), (INTERFACE, ETHER_TYPE, 0, 0, b"\xff" * 6))


def reach(radios):
    heard = [0] * len(radios)
    for _ in range(400):
        send_now(radios[0])
        heard = [count + len([*radio.arrivals()]) for count, radio in zip(heard, radios, strict=True)]
    time.sleep(0.2)
    return [count + len([*radio.arrivals()]) for count, radio in zip(heard, radios, strict=True)]


def pause_a_transmitter(radio, hearer):
    """It is stopped while it waits for a slot, and goes on after that has passed."""
    with pytest.raises(UserError, match="already running"):
        radio_of(0)
    heard = []
    if not (child := os.fork()):
        radio.transmit()

    def until_one_is_heard():
        while not (new := [*hearer.arrivals()]):
            radio.send_at(start_ns := steady_ns() + SECOND_NS // 50, b"%d" % start_ns)
            time.sleep(0.1)
        heard.extend(new)

    until_one_is_heard()
    radio.send_at(start_ns := steady_ns() + SECOND_NS // 2, b"%d" % start_ns)
    time.sleep(0.05)
    os.kill(child, signal.SIGSTOP)
    time.sleep(1)
    os.kill(child, signal.SIGCONT)
    until_one_is_heard()
    time.sleep(0.5)
    heard.extend(hearer.arrivals())
    return {"left": radio.sent, "late_ns": [at_ns + LATENESS_NS // 2 - int(data) for data, at_ns, _ in heard]}


if __name__ == "__main__":
    end_with_outside()
    Wiring(MESH)
    sent = Capture(
        [*map(Wiring.of_relay, (0, 2))], sent_path := Path(f"{sys.argv[1]}.sent"), before_gates=True
    )
    with closing(sent), closing(Capture([AIR], path := Path(sys.argv[1]))):
        radios = [radio_of(relay) for relay in range(len(MESH.relays))]
        found = {"reach": reach(radios), "paused": pause_a_transmitter(*radios[:2])}
        for relay in [0, 2] * 100:
            send_now(radios[relay])
        for _ in range(7):
            send_now(radios[2], 0)
    found["sent"] = find_overlaps(MESH, sent_path).packets
    print(json.dumps(found | {"capture": msgspec.to_builtins(find_overlaps(MESH, path))}))
