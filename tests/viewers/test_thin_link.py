"""The page's choice of layers on modelled links, on a virtual clock."""

import json
import shutil
import subprocess
from importlib.resources import files
from pathlib import Path

import pytest

from lanterncast.nodes.relay.viewers.door import BYTES_PER_S, REQUEST_BYTES

pytestmark = pytest.mark.skipif(not shutil.which("node"), reason="needs Node.js")


def by_second(mbps, burst_bytes=0, round_trip_ms=10, seconds=300, relay_backs_off=False):
    script = (files("lanterncast.tools.web") / "static" / "viewer-link.js").read_text()
    link = {"mbps": list(mbps.items()), "burstBytes": burst_bytes, "roundTripMs": round_trip_ms}
    argument = json.dumps(link | {"script": script, "seconds": seconds, "relayBacksOff": relay_backs_off})
    printed = subprocess.check_output(["node", Path(__file__).with_name("thin_link.mjs"), argument])
    return json.loads(printed)["bySecond"]


def watch(*link, **more):
    """The layers, and the longest that a picture waited for the link, in each second."""
    seconds = by_second(*link, **more)
    return [second["layers"] for second in seconds], [second["delayMs"] for second in seconds]


@pytest.mark.parametrize(("burst_bytes", "round_trip_ms"), [(0, 2), (0, 100), (32_000, 10)])
@pytest.mark.parametrize(("mbps", "fits"), [(0.6, 1), (1.6, 2), (3, 3), (4.5, 4), (20, 5)])
def test_on_a_steady_link_it_finds_what_fits_and_never_tries_more(mbps, fits, burst_bytes, round_trip_ms):
    layers, delays_ms = watch({0: mbps}, burst_bytes, round_trip_ms)
    assert layers[0] == 1 and max(layers) == fits and set(layers[15:]) == {fits}
    assert max(delays_ms) < 400, "the page's margin"


def test_it_falls_only_as_far_as_it_must_and_climbs_back():
    layers, delays_ms = watch({0: 20, 30: 2.8, 100: 20})
    assert layers[29] == 5 and set(layers[31:100]) == {3} and max(delays_ms[36:]) < 400
    assert set(layers[170:]) == {5}


@pytest.mark.parametrize("recovers_at", range(140, 152, 4))
def test_w83_a_link_that_was_slow_for_long_is_soon_found_to_have_recovered(recovers_at):
    layers, _ = watch({0: 1.6, recovers_at: 20}, seconds=recovers_at + 20)
    assert layers[recovers_at - 1] == 2 and set(layers[recovers_at + 15 :]) == {5}


@pytest.mark.parametrize("round_trip_ms", [2, 100])
@pytest.mark.parametrize(("mbps", "fits"), [(0.8, 1), (1.6, 2), (4.5, 4)])
def test_l111_on_a_slow_link_it_never_sends_more_than_the_relay_allows(mbps, fits, round_trip_ms):
    seconds = by_second({0: mbps, 1500: 20}, round_trip_ms=round_trip_ms, seconds=1520)
    allowance = REQUEST_BYTES - 1000
    for second in seconds:
        allowance = min(allowance + BYTES_PER_S, REQUEST_BYTES) - second["sentBytes"]
        assert allowance > 0
    layers = [second["layers"] for second in seconds]
    assert set(layers[15:1500]) == {fits} and set(layers[1515:]) == {5}
    assert max(second["delayMs"] for second in seconds) < 400


def test_a_hiccup_costs_no_layer():
    layers, _ = watch({0: 8, 30: 0, 31.5: 8}, seconds=60)
    assert set(layers[5:]) == {5}


def test_each_stall_that_the_relay_sees_costs_only_a_few_seconds():
    stalls = {at + lasts: mbps for at in (20, 32, 44, 56) for lasts, mbps in ((0, 0), (1, 50))}
    layers, _ = watch({0: 50} | stalls, seconds=70, relay_backs_off=True)
    assert all(min(layers[at : at + 3]) < 5 == min(layers[at + 4 : at + 12]) for at in (20, 32, 44, 56))


def test_a_link_that_the_relay_sees_slow_down_is_not_tried_with_more():
    layers, _ = watch({0: 20, 30: 1.6}, seconds=120, relay_backs_off=True)
    assert set(layers[50:]) == {2}


@pytest.mark.parametrize("bad_mbps", [0.05, 0.1, 0.2])
def test_e2065_a_second_of_bad_line_does_not_cost_the_picture_and_a_line_that_stays_bad_does(bad_mbps):
    hiccups = {at + lasts: mbps for at in (20, 30, 40) for lasts, mbps in ((0, bad_mbps), (1.5, 0.6))}
    seconds = by_second({0: 0.6} | hiccups | {60: bad_mbps}, seconds=67)
    assert not any(second["isBelow"] for second in seconds[:60]) and seconds[-1]["isBelow"]
