"""The virtual links, the gate and the capture, with no relay."""

import json
import sys
from pathlib import Path
from struct import pack

import pytest

from lanterncast.emulator.trial.builtin_mesh import village
from lanterncast.emulator.trial.capture import Overlaps, find_overlaps
from lanterncast.emulator.trial.namespaces import run_enclosed
from lanterncast.emulator.trial.wiring import ethernet_address
from tests.trial import on_the_links


@pytest.mark.real_time
def test_links_lose_their_share_no_packet_leaves_late_and_a_planted_overlap_is_found(namespaces, tmp_path):
    found = json.loads(run_enclosed([sys.executable, on_the_links.__file__, str(tmp_path / "air.pcap")]))
    own, clean, two_hops, half, *others = found["reach"]
    assert (own, clean, two_hops, sum(others)) == (0, 400, 0, 0) and 130 < half < 270

    late_ns = found["paused"]["late_ns"]
    assert found["paused"]["left"] <= len(late_ns), "only the link stopped the late one"
    assert len(late_ns) >= 2 and 0 <= min(late_ns) <= max(late_ns) < 2 * on_the_links.LATENESS_NS

    assert found["capture"]["packets"] == 600 + len(late_ns) and found["capture"]["overlaps"] > 0
    assert found["sent"] == found["capture"]["packets"] + 7, "W101: those that left late are seen too"


@pytest.mark.parametrize(
    ("second", "later_ns", "overlaps", "gap_us"),
    [(2, 180_000, 0, 0), (2, 179_900, 1, -0.1), (2, -179_900, 1, -0.1), (1, 0, 1, -180), (11, 0, 0, None)],
)
def test_only_interfering_relays_overlap_and_only_for_a_slot_less_the_guard(
    second, later_ns, overlaps, gap_us, tmp_path: Path
):
    records = [
        pack("<IIII", *divmod(at_ns, 10**9), 14, 14) + bytes(6) + ethernet_address(relay) + bytes(2)
        for relay, at_ns in ((0, 10**18), (second, 10**18 + later_ns))
    ]
    (path := tmp_path / "air.pcap").write_bytes(bytes(24) + b"".join(records))
    assert find_overlaps(village(), path) == Overlaps(2, 2, overlaps, gap_us)


FLOOD = """
import subprocess, sys
from dataclasses import replace
from lanterncast.emulator.trial.builtin_mesh import village
from lanterncast.emulator.trial.nodes import Nodes
from lanterncast.emulator.trial.wiring import Wiring, backhaul_address
from lanterncast.model.backhaul import Backhaul
Wiring(replace(village(), links=(), link_loss=(), backhaul=(Backhaul((0, 1), 0.08),)))
for count in (5, 500):
    send = f"socket(type=SOCK_DGRAM).sendto(bytes(1000), ('{backhaul_address(1)}', 9))"
    code = f"from socket import *\\nfor _ in range({count}): {send}"
    subprocess.run([*Nodes.inside("relay0"), sys.executable, "-c", code], check=True)
    print(Wiring.over_rate_packets())
"""


@pytest.mark.real_time
def test_a_backhaul_link_counts_what_passes_its_rate(namespaces):
    within, beyond = map(int, run_enclosed([sys.executable, "-c", FLOOD]).split())
    assert within == 0 and beyond > 100


REPLUGGED = """
import os, subprocess, time
from lanterncast.nodes.standalone.interface import Interface
from lanterncast.protocol.net.own_time import steady_ns

def ip(*commands):
    subprocess.run(["ip", "-batch", "-"], input="\\n".join(commands), text=True, check=True)

def until_heard(sender, hearer):
    while not [*hearer.arrivals()]:
        sender.send_at(steady_ns(), b"x")
        time.sleep(0.02)

radios = [Interface(name, 128, 10**9, True) for name in ("near", "far")]
for radio in radios:
    os.fork() or radio.transmit()
for _ in range(2):
    radios[0].send_at(steady_ns(), b"lost")
    print(*(radio.follow() for radio in radios))
    ip("link add near up type veth peer far", "link set far up")
    print(*(radio.follow() for radio in radios))
    until_heard(*radios)
    until_heard(*radios[::-1])
    ip("link delete near")
"""


@pytest.mark.real_time
def test_f2208_a_radio_that_is_missing_or_unplugged_is_taken_up_once_it_is_there(namespaces):
    assert run_enclosed([sys.executable, "-c", REPLUGGED]).split() == b"False False True True".split() * 2


TIGHT = """
import os, subprocess, time
from lanterncast.nodes.standalone import interface
from lanterncast.protocol.net.own_time import steady_ns

subprocess.run("ip link add near up type veth peer far && ip link set far up", shell=True, check=True)
interface.WAY_NS = 10**8
near, far = (interface.Interface(name, 128, 10**9) for name in ("near", "far"))
os.fork() or near.transmit()
for _ in range(200):
    near.send_at(steady_ns(), b"x", 32_000_000)
    time.sleep(0.02)
    if heard := [*far.arrivals()]:
        break
print(*{allowed_ns for _, _, allowed_ns in heard})
"""


@pytest.mark.real_time
def test_f2942_f2943_the_gates_margin_shrinks_with_a_packets_allowance(namespaces):
    """Microseconds are stretched, so that no load matters."""
    assert run_enclosed([sys.executable, "-c", TIGHT]).split() == [b"32000000"]
