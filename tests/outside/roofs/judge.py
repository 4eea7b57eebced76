"""Holds what the clients saw against each promise, by their own clock and bytes."""

import io
from bisect import bisect
from collections import Counter, defaultdict
from itertools import pairwise

import av
import numpy as np

from ..record import longest
from .network import CONTROLLERS, FORMAT, HEAD_ENDS, LINKS
from .truth import NOT_STORED, TICK_S, Orders, Truth

OUTAGE_S, LAUNCH_S, TAKEOVER_S, PLANNED_S, DELAY_S = 3, 10, 1.5, 0.5, 2.5
NOTICE_S, ROUND_S, PAGE_LAG_S, ANSWER_S = 3, 2, 2, 7
WAIT_S = 0.25  # A shorter gap between pictures is no wait.
ROUNDING_S = 0.2  # of the seconds that a notice has left
CAUSE_S = DELAY_S + 1.5
"""A wait is charged to what happened within so long before it."""
NO_WORD = "no word from any gateway"  # By docs/field.md, a roof that is cut off restarts.


class Judge:
    def __init__(self, seen: dict):
        self._seen, self._orders = seen, Orders(seen["orders"])
        self._readings = [reading for reading in seen["readings"] if reading[2]["ready"]]
        drains = [(sent, {each["relay"] for each in status["drained"]}) for sent, _, status in self._readings]
        self._truth = Truth(seen["events"], [now for before, now in pairwise(drains) if before[1] != now[1]])
        self.checked, self.broken, self.figures = Counter(), defaultdict(list), defaultdict(float)
        self._waits, self._arrivals = [], {}
        for at, promise, what in seen["unmet"]:
            self._hold(f"{promise} (an operator's step)", False, at, what)
        for viewer in seen["viewers"]:
            if viewer["stays"] and viewer["door"] == "socket":
                pictures = [p for connection in viewer["connections"] for p in connection["pictures"]]
                self._arrivals[viewer["roof"]] = np.array([picture[0] for picture in pictures])
        for viewer in seen["viewers"]:
            self._check_waits(viewer)
        for check in (self._check_bytes, self._check_orders, self._check_notices, self._check_captions):
            check()
        for check in (self._check_page, self._check_links, self._check_processes):
            check()

    def summary(self, with_timeline: bool) -> str:
        figures = {name: round(float(value), 2) for name, value in self.figures.items()}
        lines = [f"{figures}", f"  checked: {dict(self.checked)}"]
        for promise, found in self.broken.items():
            lines += [f"  {promise}: {len(found)} of {self.checked[promise]}"]
            lines += [f"      {each}" for each in found[:: -(-len(found) // 4)]]
        story = [(at, f"{what} {whom}") for at, what, whom, _ in self._truth.between(self._truth.begin, 1e18)]
        story += [(at, f"    {roof} waits {wait_s:.2f} s") for at, roof, wait_s in self._waits]
        for order in (order for order in self._seen["orders"] if order.get("path") != "/captions"):
            took_s, said = (
                order.get("answered", np.inf) - order["sent"],
                order.get("said", "") * (order["code"] != 200),
            )
            story.append(
                (
                    order["sent"],
                    f"{order.get('words') or order['ask']}: {order['code']} in {took_s:.2f} s {said!r}",
                )
            )
        lines += [f"  {at - self._truth.begin:7.2f} {text}" for at, text in sorted(story)] * with_timeline
        return "\n".join(lines)

    def _hold(self, promise: str, holds: bool, at: float, what: object, seconds: float = 1) -> None:
        self.checked[promise] += 1
        if not holds:
            cpu = np.array(
                [row for row in self._seen["cpu"] if at - 0.5 <= row[0] <= at + seconds + 0.5] or [[0] * 4]
            )
            idle, stolen = (cpu[-1, 2:] - cpu[0, 2:]) / max(cpu[-1, 0] - cpu[0, 0], 0.1)
            machine = f"[{idle:.1f} cores idle, {stolen:.1f} stolen, client {cpu[:, 1].max():.2f} s late]"
            self.broken[promise].append(f"at {at - self._truth.begin:.2f}: {str(what)[:500]} {machine}")

    def _most(self, figure: str, value: float) -> None:
        self.figures[figure] = max(self.figures[figure], float(value))

    def _is_lit(self, roof: str, since: float, until: float, longest_s: float = PLANNED_S) -> bool:
        times = self._arrivals.get(roof, np.zeros(0))
        times = times[times.searchsorted(since) : times.searchsorted(until)]
        return np.diff([since, *times, until]).max() < longest_s

    def _check_waits(self, viewer):
        truth, roof = self._truth, viewer["roof"]
        times = [picture[0] for connection in viewer["connections"] for picture in connection["pictures"]]
        self.figures["pictures"] += len(times)
        self.figures["viewers"] += 1
        for start, end in pairwise([viewer["joined"], *times, min(viewer["left"], truth.end)]):
            if end - start < WAIT_S:
                continue
            if viewer["stays"] and viewer["door"] == "socket":
                self._waits.append((start, roof, end - start))
            span, around = truth.span(start, end), truth.span(start - CAUSE_S, end)
            events = [e for e in truth.between(start - CAUSE_S, end) if e[2] != "page"]
            faults = [e for e in events if not e[3] and e[1] not in ("plug", "thaw")]
            may_wait = ~truth.majority[span] & (not truth.whole[around].all())
            owed_s = longest(truth.reachable[roof][span] & ~may_wait)[0] * TICK_S
            causes = [event[1:3] for event in events][:8]
            what = f"{roof} waited {end - start:.2f} s, {owed_s:.2f} of them reachable, after {causes}"
            if launches := [e[0] for e in truth.between(start - LAUNCH_S, end) if e[1] == "launch"]:
                reachable, launch = truth.reachable[roof], launches[-1]
                parts = truth.span(start, launch), truth.span(max(start, launch), end)
                owed_s = max(
                    (end - launch) * reachable[truth.tick(end)],
                    *(longest(reachable[part])[0] * TICK_S for part in parts),
                )
                self._most("wait_after_a_power_cut_s", owed_s)
                self._hold(
                    "P23 video within 10 s of a launch", owed_s <= LAUNCH_S, end - owed_s, what, owed_s
                )
                continue
            self._most("wait_s", owed_s)
            self._hold("P23 base layer in 3 s", owed_s <= OUTAGE_S, end - owed_s, what, owed_s)
            if start == viewer["joined"] or not truth.reachable[roof][around].all():
                continue
            if (
                not faults
                and not any(e[2] == roof for e in events)
                and (truth.whole[around].all() or all(e[3] for e in events))
            ):
                self._most("planned_wait_s", end - start)
                self._hold("P50 P69 planned work freezes nobody", end - start <= PLANNED_S, start, what)
            elif len(whom := {e[2] for e in events}) == 1 and whom <= set(HEAD_ENDS):
                self._most("takeover_wait_s", end - start)
                self._hold("P49 a takeover takes 1.5 s", end - start <= TAKEOVER_S, start, what)
        for connection in viewer["connections"]:
            if closed := connection.get("closed"):
                was_struck = any(event[2] == roof for event in truth.between(closed - 12, closed + 0.1))
                self._hold("P89 viewers stay connected", was_struck, closed, roof)

    def _check_bytes(self):
        versions, layers = {}, []
        for viewer in self._seen["viewers"]:
            for connection in (each for each in viewer["connections"] if each["pictures"]):
                pictures, who = connection["pictures"], f"{viewer['roof']} /{viewer['door']}"
                at = pictures[0][0]
                self._hold("P86 streams begin at a keyframe", pictures[0][2], at, who)
                fall = next((b[0] for a, b in pairwise(pictures) if b[1] <= a[1]), None)
                self._hold("P86 times only rise", not fall, fall or at, who)
                self._hold("P30 no more than asked", max(p[5] for p in pictures) <= viewer["layers"], at, who)
                for when, stamp, _, size, checksum, count in pictures:
                    if count and size > 1:
                        first = versions.setdefault((stamp, count), checksum)
                        self._hold("P86 all get the same bytes", first == checksum, when, f"{who} {stamp}")
                if connection.get("whole"):
                    decoded, packets = _decode(connection["kept"][: connection["whole"]])
                    self._hold("P86 streams decode", decoded == packets, at, f"{who} {decoded} of {packets}")
                    self.figures["decoded"] += decoded
                if viewer["stays"] and viewer["door"] == "socket" and viewer["roof"] != "thin":
                    layers += (picture[5] for picture in pictures)
        self.figures["mean_of_five_layers"] = np.mean(layers or [0])

    def _check_orders(self):
        for sent, answered, status in self._readings:
            shown = {("drain", each["relay"]): True for each in status["drained"]}
            shown |= {("guarantee", each["ap"]): each["least_mbps"] for each in status["guarantees"]}
            shown |= {
                ("notice", (each["aps"] or [None])[0]): each["text"]["en"] for each in status["notices"]
            }
            shown[("format",)] = None if status["format"] == FORMAT else status["format"]
            for key in shown.keys() | self._orders.writes.keys():
                allowed = self._orders.allowed(key, sent - PAGE_LAG_S, answered)
                what = f"{key} is {shown.get(key)}, not {allowed}; {status['health']['text']}"
                self._hold(f"P66 /status has each {key[0]} as ordered", shown.get(key) in allowed, sent, what)
        for order in self._seen["orders"]:
            if order.get("path") == "/actions" and order["code"]:
                self.figures["orders"] += 1
                took_s, is_waiting = order["answered"] - order["sent"], NOT_STORED in order["said"]
                self._hold(
                    "P67 an order is answered in 7 s", took_s <= ANSWER_S + 1, order["sent"], order, took_s
                )
                had_majority = self._truth.majority[self._truth.span(order["sent"], order["answered"])]
                self._hold(
                    "P34 none is confirmed without a majority",
                    had_majority.any() or order["code"] != 200,
                    order["sent"],
                    order,
                )
                could = (
                    had_majority.all()
                    and self._truth.whole[self._truth.span(order["sent"], order["answered"])].all()
                )
                self._hold(
                    "P35 a majority stores an order", not (could and is_waiting), order["sent"], order, took_s
                )

    def _check_notices(self):
        """A roof must have every notice once it has had video for a round, and may never have a false one."""
        shown = [
            (sent, answered, roof, board, "/notices") for sent, answered, roof, board in self._seen["boards"]
        ]
        for viewer in (viewer for viewer in self._seen["viewers"] if viewer["door"] == "socket"):
            for connection in viewer["connections"]:
                boards = [(at, text["notices"]) for at, text in connection["texts"] if "notices" in text]
                last = min(connection.get("closed", viewer["left"]), self._truth.end)
                for at in np.arange(connection["opened"] + 1, last, 0.25):
                    place = bisect(boards, at, key=lambda board: board[0])
                    told, board = boards[place - 1] if place else (at, [])
                    standing = [each for each in board if at < told + each["seconds"]]
                    shown.append((at, at, viewer["roof"], standing, "/socket"))
        for sent, answered, roof, board, door in shown:
            keys, texts = [("notice", None), ("notice", f"at-{roof}")], [each["text"]["en"] for each in board]
            ever = {
                write.value for key in keys for write in self._orders.writes[key] if write.sent < answered
            }
            self._hold("N1 a notice is one that was given for there", set(texts) <= ever, sent, (roof, texts))
            if self._is_lit(roof, sent - NOTICE_S - ROUND_S, answered):
                allowed = [self._orders.allowed(key, sent - NOTICE_S, answered + ROUNDING_S) for key in keys]
                fits = any(
                    sorted(filter(None, (a, b))) == sorted(texts) for a in allowed[0] for b in allowed[1]
                )
                self._hold(
                    f"N2 {door} has the notices in 3 s", fits, sent, f"{roof} has {texts}, not {allowed}"
                )

    def _check_captions(self):
        truth = self._truth
        lines = {o["ask"]["text"]["en"]: o for o in self._seen["orders"] if o.get("path") == "/captions"}
        for viewer in (v for v in self._seen["viewers"] if v["stays"] and v["door"] == "socket"):
            texts = [text for connection in viewer["connections"] for text in connection["texts"]]
            got = [
                (at, each["text"]) for at, text in texts for each in text.get("captions", ()) if each["text"]
            ]
            roof, first = viewer["roof"], {line: at for at, line in reversed(got)}
            for (_, earlier), (at, line) in pairwise(got):
                is_next = line in lines and lines[line]["sent"] >= lines[earlier]["sent"]
                self._hold("N3 captions come in order", is_next, at, f"{roof}: {line} after {earlier}")
            for line, order in lines.items():
                since, until = order["sent"] - 1, order["sent"] + CAUSE_S + 1
                is_calm = not any(event[2] in HEAD_ENDS for event in truth.between(since - 2, until))
                if order["code"] == 200 and is_calm and self._is_lit(roof, since, until):
                    self._hold(
                        "N4 a caption comes with its picture",
                        first.get(line, np.inf) < until,
                        since,
                        (roof, line),
                    )

    def _check_page(self):
        for (_, _, before), (sent, _, status) in pairwise(self._readings):
            self._hold(
                "P4 the epoch never falls",
                status["epoch"] >= before["epoch"],
                sent,
                (before["epoch"], status["epoch"]),
            )
        truth = self._truth
        removed = {whom for _, what, whom, _ in truth.events if what == "remove"}
        blind_at = -np.inf  # The page has its 3 s from when a controller answers again.
        for sent, answered, status in self._readings:
            dark = {place for each in status["dark"] for place in each["access_points"]}
            is_named = sum(each["count"] for each in status["dark"]) == len(dark)
            since, label = sent - PAGE_LAG_S - 1, status["health"]["text"]
            unknown = (status.get("unknown") or {}).get("access_points", ())
            could_hear = truth.is_steady("page", sent - LAUNCH_S, answered) and any(
                truth.is_steady(name, sent - LAUNCH_S, answered) for name in CONTROLLERS
            )
            says_blind = label.startswith("No controller answers")
            if could_hear:
                self._hold("P112 the page hears a controller that runs", not says_blind, sent, label)
            blind_at = sent if says_blind else blind_at
            is_calm = could_hear and truth.whole[truth.span(sent - LAUNCH_S, answered)].all()
            for roof, times in self._arrivals.items():
                is_listed, what = f"at-{roof}" in dark, (roof, label)
                before, after = times.searchsorted([since, answered + PLANNED_S])
                if self._is_lit(roof, since, answered + DELAY_S, WAIT_S):
                    self._hold("P112 a lit roof is not listed as dark", not is_listed, sent, what)
                    if is_calm and self._is_lit(roof, sent - LAUNCH_S, answered):
                        self._hold(
                            "P112 a roof that is heard is known", f"at-{roof}" not in unknown, sent, what
                        )
                elif 0 < before == after and is_named and roof not in removed:
                    is_blind = sent <= blind_at + PAGE_LAG_S + 1
                    is_listed |= is_blind and f"at-{roof}" in unknown
                    when = "as not known with no controller" if is_blind else "in 3 s"
                    self._hold(f"P112 a dark roof is listed {when}", is_listed, sent, what)

    def _check_links(self):
        counters = self._seen["counters"]
        for (start, before), (end, after) in zip(counters, counters[3:], strict=False):
            for way in after:
                sender, hearer, *is_video = way.split("_")
                mbps = (after[way] - before[way]) * 8e-6 / (end - start)
                if not is_video:
                    most = LINKS["-".join(sorted([sender, hearer]))]
                    self._hold(
                        "B1 a link is sent no more than its rate", mbps <= most * 1.05, start, (way, mbps)
                    )
                elif self._orders.allowed(("drain", sender), start - 1, end) == {True}:
                    self._hold("P68 a drained roof sends no video", not mbps, start, (way, mbps))
                else:
                    self._most("video_on_a_link_mbps", mbps)

    def _check_processes(self):
        end = self._truth.end
        self._hold("P122 no node ends by itself", not self._seen["ended"], end, self._seen["ended"])
        for name, log in self._seen["logs"].items():
            self._hold(
                "P122 no traceback", "Traceback" not in log, end, (name, log[log.find("Traceback") :][:900])
            )
            if not any(event[1:3] == ("freeze", name) for event in self._truth.events):
                again = [line for line in log.splitlines() if "starts again" in line and NO_WORD not in line]
                self._hold("P58 no process restarts by itself", not again, end, (name, again))
        cpu = np.array([row for row in self._seen["cpu"] if row[0] >= self._truth.begin])
        if len(cpu) > 1:
            self.figures["idle_cores"], self.figures["stolen_cores"] = (cpu[-1, 2:] - cpu[0, 2:]) / np.ptp(
                cpu[:, 0]
            )
            self._most("client_late_s", cpu[:, 1].max())


def _decode(stream: bytes) -> tuple[int, int]:
    """Returns how many of its pictures decode, and how many it has."""
    with av.open(io.BytesIO(stream)) as video:
        packets = [packet for packet in video.demux(video=0) if packet.size][:300]
        try:
            return sum(not picture.is_corrupt for packet in packets for picture in packet.decode()), len(
                packets
            )
        except av.FFmpegError:
            return 0, len(packets)
