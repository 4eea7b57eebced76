"""What a running city's relays hold, and what their viewers get.

Viewers see a failure the delay later, or never. So a look at them alone would pass a city that has been
starved for two seconds, and `layers_of` and `dark` look at both.
"""

import numpy as np

from lanterncast.tools.audit.outages import AT_LAUNCH

FRESH_S = 1.0
"""A relay that holds no newer picture is starved."""


def held(city, relay):
    """The layers of which its radio holds a keyframe, and all that follows it up to a fresh picture."""
    (radios, row), fresh = city._air.radio_of(relay), city.frame - city.mesh.radio.frames(FRESH_S)
    bits = np.unpackbits(radios.has[:, row].copy().view(np.uint8), bitorder="little")
    video = radios.video[bits[: len(radios.video)] > 0]

    def is_decodable(layer):
        packets = video[video["layer"] == layer]
        packets = packets[np.argsort(packets["seq"])]
        return any(
            run["born"][-1] >= max(fresh, born + 1)
            for run in np.split(packets, np.flatnonzero(np.diff(packets["seq"]) > 1) + 1)
            for born in run["born"][run["keyframe"]][:1]
        )

    count = len(city.mesh.layers) * (relay not in city.world.down_relays())
    return next((layer for layer in range(count) if not is_decodable(layer + 1)), count)


def layers_of(city, relay):
    """Those that its viewers have, and that go on arriving."""
    return min(city.layers(relay), held(city, relay))


def held_at(city, name):
    return held(city, city.mesh.relay_index[name])


def layers_at(city, name):
    return layers_of(city, city.mesh.relay_index[name])


def watched(city):
    return sorted(relay for relay in city.world.reachable() if city.mesh.access_points_at[relay])


def starved(city):
    return [relay for relay in watched(city) if not held(city, relay)]


def dark(city):
    """Those whose viewers have nothing, or that are starved."""
    return [relay for relay in watched(city) if not layers_of(city, relay)]


def play_out(city):
    """Waits until viewers have been shown all that has happened so far."""
    city.wait(city.record.info.delay_s)


def longest_break_s(report):
    """An outage or a starvation, even if it was excused."""
    excused = (excuse.longest_s for excuse in report.excused if excuse.why != AT_LAUNCH)
    return max(report.longest_outage_s, report.longest_starvation_s, *excused)
