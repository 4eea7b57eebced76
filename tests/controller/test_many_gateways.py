"""T2056: what a report costs a controller does not grow with the number of gateways, or with the past."""

import random
import sys
from collections import deque

from lanterncast.model.mesh import Layer, Mesh, Radio, Site
from lanterncast.nodes.controller.beliefs import Beliefs
from lanterncast.nodes.controller.links import Links
from lanterncast.protocol.messages.cable import Report
from lanterncast.protocol.messages.lag import LATELY_REPORTS, QUEUED_FRAMES, Lag
from tests.controller.facts import page


def gateways_in_a_row(count):
    sites = tuple(Site(f"g{n}", 100 * n, 0, gateway=True) for n in range(count))
    return Mesh("row", Radio(), (Layer(0.4, 1),), sites, tuple((n, n + 1) for n in range(count - 1)), ())


def calls_in(action):
    """Of functions and of generators' steps, in Python or not."""
    calls = []
    sys.setprofile(lambda _, event, __: calls.append(event))
    try:
        action()
    finally:
        sys.setprofile(None)
    return len(calls)


class Unwalkable(dict):
    def __iter__(self):
        raise AssertionError("it has gone through every gateway")

    values = items = __iter__


def test_t2056_neither_a_report_nor_a_lease_goes_through_the_other_gateways():
    def cost(count):
        beliefs = Beliefs(gateways_in_a_row(count))
        for gateway in range(count):
            beliefs.hear(4, Report(gateway, 4, [], fed_frame=4, feed_lag=1))
        beliefs._gateway_heard_at = Unwalkable(beliefs._gateway_heard_at)
        report = Report(0, 8, [], fed_frame=8, feed_lag=1)
        return calls_in(lambda: (beliefs.hear(8, report), beliefs.cabled(8), beliefs.cable_frames))

    assert cost(400) == cost(2)


def test_a_lag_knows_its_least_and_its_wander_over_just_the_reports_of_late():
    draw, lag = random.Random(1), Lag()
    lately, swings = deque(maxlen=LATELY_REPORTS), deque([0, 0], maxlen=LATELY_REPORTS)
    for _ in range(5000):
        may_rise = lately and not lately[-1] and draw.random() < 0.01
        height = QUEUED_FRAMES + draw.randint(1, 2) if may_rise else 0
        swings.append(lately[-1] if lately and not height else 0)
        lately.append(height)
        lag.hear(height)
        assert lag.wander == sorted(swings)[-2]
    for number in range(5000):
        lately.append(number // 100 + draw.randrange(50))
        lag.hear(lately[-1])
        assert lag.least == min(lately)


def test_t2056_a_link_that_is_reported_as_before_is_not_judged_again(monkeypatch):
    links, judged = Links(mesh := gateways_in_a_row(3)), []
    monkeypatch.setattr(links.losses, "_compare", lambda way, _: judged.append(way))
    for frame in (10, 20, 30):
        links.hear(page(mesh, 1, frame))
    assert judged == [(0, 1), (2, 1)]
    links.losses.measure((0, 1), None, 35)
    links.hear(page(mesh, 1, 40))
    assert judged[2:] == [(0, 1)]
