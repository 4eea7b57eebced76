"""What the faults and orders of a story allow a client to expect, worked out from their times alone."""

import json
import math
from collections import defaultdict
from typing import NamedTuple

import numpy as np

from .network import ADDED, CONTROLLERS, FORMAT, GATEWAYS, HEAD_ENDS, LINKS, ROOFS

TICK_S, USABLE_LOSS = 0.02, 0.2
NOT_STORED = "have not stored this order yet"
_BEGINS = {"stop": "off", "kill": "off", "freeze": "frozen", "unplug": "unplugged"}
_ENDS = {"start": "off", "thaw": "frozen", "plug": "unplugged"}


class Write(NamedTuple):
    sent: float
    answered: float
    is_confirmed: bool
    value: object
    seconds: float = math.inf


class Orders:
    """Each drain, guarantee, notice and format is a register, and each order writes to some of them.

    A confirmed order holds from its answer on. One that was refused never holds. One whose outcome is
    unknown may take effect at any time, but not after an order that was given later has been confirmed.
    """

    def __init__(self, orders: list[dict]):
        self.writes = defaultdict(list)
        for order in orders:
            said, answered = order.get("said", ""), order.get("answered", math.inf)
            is_confirmed = order["code"] == (200 if "ask" in order else 0)
            may_hold = order["code"] is None or NOT_STORED in said or "no running cluster" in said
            may_hold |= "words" in order and order["code"] == 1
            is_confirmed |= "`undrain` ends the drain" in said or "another order has undrained" in said
            if (
                "The drain has been taken back" in said
            ):  # It held for a time, and does not from its answer on.
                key = "drain", order["words"][1]
                self.writes[key].append(Write(order["sent"], math.nextafter(answered, 0), False, True))
                self.writes[key].append(Write(answered, answered, True, None))
            if is_confirmed or may_hold:
                for key, value, *seconds in _written(order):
                    self.writes[key].append(Write(order["sent"], answered, is_confirmed, value, *seconds))
            if order.get("words", [""])[0] == "restart":
                result = json.loads(said.splitlines()[-1]) if said.endswith("}\n") else {"order": ROOFS}
                for roof in result.get("order", ROOFS):
                    self.writes["drain", roof].append(Write(order["sent"], answered, False, True))
                    if roof in result.get("restarted", ()):
                        self.writes["drain", roof].append(Write(answered, answered, True, None))

    def allowed(self, key: tuple, since: float, until: float) -> set:
        """The values that it may have had at some time between those two. None is that of no order."""
        given = [write for write in self.writes[key] if write.sent <= until]
        settled = [write.sent for write in given if write.is_confirmed and write.answered <= since]
        values = set() if settled else {None}
        for write in (write for write in given if write.answered >= max(settled, default=0)):
            if since <= (write.answered if write.is_confirmed else math.inf) + write.seconds:
                values.add(write.value)
            if until >= write.sent + write.seconds:
                values.add(None)
        return values


def _written(order):
    match order.get("words") or order["ask"]:
        case ["drain", roof] | {"do": "drain", "relays": [roof]}:
            yield ("drain", roof), True
        case ["undrain", roof]:
            yield ("drain", roof), None
        case ["guarantee", place, mbps]:
            yield ("guarantee", place), float(mbps)
        case ["releases", option]:
            yield ("format",), None if option.endswith(f"={FORMAT}") else int(option[-1])
        case {"do": "notice", "text": text, "seconds": seconds}:
            everywhere = [None] if text else [None, *(f"at-{roof}" for roof in ROOFS)]
            for place in order["ask"].get("aps", everywhere):
                yield ("notice", place), text.get("en"), seconds


class Truth:
    """Each array has a value for each tick, from the story's beginning to its end."""

    def __init__(self, events: list[tuple], drains: list[tuple[float, set]]):
        self.events = events
        self.end = events[-1][0]
        self.begin = next((at for at, what, *_ in events if what == "begin"), self.end)
        self.ticks = self.tick(self.end) + 1
        self.reachable = {roof: np.zeros(self.ticks, bool) for roof in ROOFS}
        self.away = {name: np.zeros(self.ticks, bool) for name in ("page", *CONTROLLERS)}
        self.majority, self.whole = np.zeros((2, self.ticks), bool)
        states, drained = {"off": {ADDED}, "frozen": set(), "unplugged": set(), "cut": set()}, set()
        for at, what, whom, *_ in sorted(
            [*events, *((at, "drains", now) for at, now in drains)], key=lambda e: e[0]
        ):
            if what in _BEGINS:
                states[_BEGINS[what]].add(whom)
            elif what in _ENDS:
                states[_ENDS[what]].discard(whom)
            elif what == "link":
                (states["cut"].add if whom[1] > USABLE_LOSS else states["cut"].discard)(whom[0])
            elif what == "drains":
                drained = whom
            down, rest = states["off"] | states["frozen"], slice(self.tick(at), None)
            away = down | states["unplugged"]
            found = [gateway for gateway in GATEWAYS if gateway not in away and set(HEAD_ENDS) - away]
            for roof in found:
                ends = [link.split("-") for link in LINKS.keys() - states["cut"]] * (roof not in drained)
                found += {far for pair in ends if roof in pair for far in pair} - down - set(found)
            for roof in ROOFS:
                self.reachable[roof][rest] = roof in found
            for name, ticks in self.away.items():
                ticks[rest] = name in away
            self.majority[rest] = len(set(CONTROLLERS) - away) > 1
            self.whole[rest] = not (away - {ADDED, "page", *CONTROLLERS} or states["cut"])

    def is_steady(self, name: str, since: float, until: float) -> bool:
        """Whether the page or a controller ran all that time, with nothing done to it."""
        is_struck = any(event[2] == name for event in self.between(since, until))
        return not (is_struck or self.away[name][self.span(since, until)].any())

    def tick(self, at: float) -> int:
        return max(0, round((at - self.begin) / TICK_S))

    def span(self, since: float, until: float) -> slice:
        return slice(self.tick(since), self.tick(until) + 1)

    def between(self, since: float, until: float) -> list[tuple]:
        return [event for event in self.events if since <= event[0] <= until]
