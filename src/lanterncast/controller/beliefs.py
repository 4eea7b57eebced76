"""What a controller believes about the mesh, from the facts that the gateways pass on.

Invariant: only a report can leave a relay out of the plan for long. A guess may steer the plan round a link,
but soon gives way wherever that link is all that joins a relay to a gateway. Facts may come late or twice.

- For each link the latest fact wins, from either end. A link with no report is up, so when the edge of a
  dark district is heard again the whole district is planned for at once.
- A gateway whose reports stop is dead.
- A relay that two neighbours have lost since its last sign of life is presumed dead, which spares a repair
  from leaning on it while its other neighbours' alerts are on their way. Once they should all have come,
  the links that nobody has reported are merely doubtful.
- Poor links, and then doubtful ones, count as down except where nothing better reaches a relay.
"""

from collections import deque
from collections.abc import Iterable, Sequence, Set

from lanterncast.model.mesh import MAX_RELAYS, Link, Mesh, link
from lanterncast.model.plan import Conditions
from lanterncast.wire.cable import AllGoodFact, AskFact, BootFact, DarkFact, LinkFact, Quality, Report

GATEWAY_SILENCE_FRAMES = 16
"""Three missed reports."""
GATEWAY_SILENCE_S = 0.16
WITNESSES = 2
PRESUMPTION_S = 1.0


class Beliefs:
    def __init__(self, mesh: Mesh) -> None:
        self._mesh = mesh
        self._silence_frames = max(GATEWAY_SILENCE_FRAMES, mesh.radio.frames(GATEWAY_SILENCE_S))
        self._presumption_frames = mesh.radio.frames(PRESUMPTION_S)
        self._reported_at: dict[Link, int] = {}
        self._faulty: dict[Link, Quality] = {}
        self._poor: set[Link] = set()
        self._changed_at: dict[Link, int] = {}
        """Only an alert is a witness of a death: a roster does not say when a neighbour fell silent."""
        self._inherited: set[Link] = set()
        self._alive_at = [-1] * len(mesh.relays)
        self._presumed_since: dict[int, int] = {}
        self._gateway_heard_at: dict[int, int] = dict.fromkeys(mesh.gateways, 0)
        self._silent_gateways: set[int] = set()
        self._last_reports: dict[int, Report] = {}
        self._booted_at: dict[int, int] = {}
        self._dark_at: dict[int, tuple[int, int]] = {}
        """When each relay first and last said so."""
        self._asked_at = [-1] * len(mesh.relays)
        self._asks = [point.asks for point in mesh.access_points]
        self._viewers = [1] * len(mesh.access_points)
        self._raised: set[int] = set()
        self._down_links: frozenset[Link] = frozenset()
        self.broken_links: frozenset[Link] = frozenset()
        """Those of the last `down_links` that are not merely poor. The same object until they change."""
        self._stale = False
        self._review_at: int | None = None

    def hear(self, frame: int, report: Report) -> None:
        if report.gateway not in self._gateway_heard_at:
            return
        self._gateway_heard_at[report.gateway] = frame
        self._last_reports[report.gateway] = report
        self._sign_of_life(report.gateway, report.frame)
        for fact in report.facts:
            if 0 <= fact.origin < len(self._alive_at) and fact.frame <= report.frame:
                self._sign_of_life(fact.origin, fact.frame)
                match fact:
                    case LinkFact():
                        self._hear_links(fact)
                    case AllGoodFact():
                        near = self._mesh.neighbours[fact.origin]
                        self._hear_links(LinkFact(fact.origin, fact.frame, 0, MAX_RELAYS, near, ()))
                    case BootFact():
                        self._booted_at[fact.origin] = fact.frame
                    case DarkFact():
                        first, last = self._dark_at.get(fact.origin, (fact.frame, fact.frame))
                        self._dark_at[fact.origin] = (first, max(last, fact.frame))
                    case AskFact():
                        self._hear_asks(fact)

    def inherit(self, down_links: Iterable[Link]) -> None:
        """Doubts the links that the last leader planned round, until there is a report about them."""
        self._inherited = {pair for pair in down_links if pair not in self._reported_at}
        self._stale = True

    def cabled(self, frame: int) -> bool:
        """Whether any gateway is heard."""
        return frame - max(self._gateway_heard_at.values()) <= self._silence_frames

    def gateway_reports(self) -> list[Report]:
        """The latest from each gateway that is heard."""
        return [report for g, report in self._last_reports.items() if g not in self._silent_gateways]

    def surveyed(self, since: int) -> bool:
        """Whether every link that a plan might use has been reported on since that frame."""
        down = self._down_links
        joined = self._mesh.hops(down)
        unknown = (pair for pair in self._mesh.links if self._reported_at.get(link(*pair), -1) < since)
        return not any(a in joined and link(a, b) not in down for a, b in unknown)

    def booted_since(self, frame: int) -> int:
        """How many relays have. The frame must never fall."""
        self._booted_at = {relay: at for relay, at in self._booted_at.items() if at >= frame}
        return len(self._booted_at)

    def dark_since(self, frame: int, *, twice: bool) -> set[int]:
        """The relays that have said since then that they have no video. The frame must never fall."""
        self._dark_at = {relay: span for relay, span in self._dark_at.items() if span[1] >= frame}
        return {relay for relay, (first, last) in self._dark_at.items() if last > first or not twice}

    def poor_links(self) -> Set[Link]:
        return self._poor

    def down_links(self, frame: int) -> frozenset[Link]:
        """The links that a plan must not use. The same object for as long as they stay the same."""
        silent = {g for g, heard in self._gateway_heard_at.items() if frame - heard > self._silence_frames}
        due = self._review_at is not None and frame >= self._review_at
        if self._stale or due or silent != self._silent_gateways:
            self._stale, self._silent_gateways = False, silent
            if (down := self._judge(frame)) != self._down_links:
                self._down_links = down
        return self._down_links

    def conditions(self, frame: int) -> Conditions:
        return Conditions(tuple(self._asks), tuple(self._viewers), self.down_links(frame))

    @property
    def asks(self) -> Sequence[int]:
        """For each access point."""
        return self._asks

    def most_asked(self, relay: int) -> int:
        return max((self._asks[point] for point in self._mesh.access_points_at[relay]), default=0)

    def take_raised(self) -> set[int]:
        """The relays whose highest ask has risen since the last call."""
        raised, self._raised = self._raised, set()
        return raised

    def _sign_of_life(self, relay: int, frame: int) -> None:
        if frame > self._alive_at[relay]:
            self._alive_at[relay] = frame
            self._stale |= relay in self._presumed_since

    def _hear_links(self, fact: LinkFact) -> None:
        heard = dict.fromkeys(fact.good, Quality.GOOD) | dict.fromkeys(fact.poor, Quality.POOR)
        for other in self._mesh.neighbours[fact.origin]:
            if not fact.low <= other <= fact.high:
                continue
            pair, quality = link(fact.origin, other), heard.get(other, Quality.DOWN)
            if quality != Quality.DOWN:
                self._sign_of_life(other, fact.frame)
            before = self._faulty.get(pair, Quality.GOOD)
            if (fact.frame, -quality) > (self._reported_at.get(pair, -1), -before):
                self._reported_at[pair] = fact.frame
                self._stale |= quality != before or pair in self._inherited
                self._inherited.discard(pair)
                (self._poor.add if quality == Quality.POOR else self._poor.discard)(pair)
                if quality == Quality.GOOD:
                    self._faulty.pop(pair, None)
                elif quality != before:
                    alert = fact.low == fact.high
                    self._faulty[pair], self._changed_at[pair] = quality, fact.frame if alert else -1

    def _hear_asks(self, fact: AskFact) -> None:
        points = self._mesh.access_points_at[fact.origin]
        if fact.frame <= self._asked_at[fact.origin] or not points:
            return
        self._asked_at[fact.origin] = fact.frame
        counts = fact.asks[: len(self._mesh.layers)]
        asks = [layers for layers in range(len(counts), 0, -1) for _ in range(min(counts[layers - 1], 255))]
        if not asks:
            return
        asks += [max(asks, key=lambda layers: counts[layers - 1])] * (
            len(points) - len(asks)
        )  # Counts are capped.
        if asks[0] > self.most_asked(fact.origin):
            self._raised.add(fact.origin)
        # A relay's access points all get the same, so it does not matter which of them asks for what.
        for point, layers in zip(points, asks, strict=False):
            self._asks[point] = layers
            self._viewers[point] = -(-max(0, fact.viewers) // len(points))

    def _judge(self, frame: int) -> frozenset[Link]:
        poor = set(self._poor)
        reported = self._faulty.keys() - poor
        self._presumed_since = {r: self._presumed_since.get(r, frame) for r in self._lost_relays(reported)}
        verdicts = {r: since + self._presumption_frames for r, since in self._presumed_since.items()}
        self._review_at = min((at for at in verdicts.values() if at > frame), default=None)
        dead = self._silent_gateways | {relay for relay, at in verdicts.items() if at > frame}
        down = reported | self._links_of(dead)
        doubtful = (self._links_of(verdicts) | self._inherited) - down
        poor -= down | doubtful
        if poor:
            poor -= self._bridges(poor, down | doubtful)
        if doubtful:
            doubtful -= self._lifelines(doubtful, down | poor)
        if down | doubtful != self.broken_links:
            self.broken_links = frozenset(down | doubtful)
        return self.broken_links | poor

    def _lost_relays(self, reported: Iterable[Link]) -> list[int]:
        witnesses: dict[int, int] = {}
        for pair in reported:
            for relay in pair:
                if self._changed_at[pair] > self._alive_at[relay] and not self._mesh.relays[relay].gateway:
                    witnesses[relay] = witnesses.get(relay, 0) + 1
        return [relay for relay, count in witnesses.items() if count >= WITNESSES]

    def _links_of(self, relays: Iterable[int]) -> set[Link]:
        return {link(relay, other) for relay in relays for other in self._mesh.neighbours[relay]}

    def _bridges(self, poor: set[Link], down: set[Link]) -> set[Link]:
        """The poor links that touch a relay which good ones do not reach. The planner chooses among them."""
        reached = self._mesh.hops(down | poor)
        return {(a, b) for a, b in poor if a not in reached or b not in reached}

    def _lifelines(self, doubtful: set[Link], down: set[Link]) -> set[Link]:
        """As few doubtful links as join all that they can, so that no route crosses one needlessly."""
        chosen: set[Link] = set()
        reached: set[int] = set()
        todo: deque[tuple[int, Link | None]] = deque((gateway, None) for gateway in self._mesh.gateways)
        last_resorts: deque[tuple[int, Link | None]] = deque()
        while todo or last_resorts:
            relay, lifeline = (todo or last_resorts).popleft()
            if relay in reached:
                continue
            reached.add(relay)
            if lifeline:
                chosen.add(lifeline)
            for other in self._mesh.neighbours[relay]:
                if other not in reached and (pair := link(relay, other)) not in down:
                    if pair in doubtful:
                        last_resorts.append((other, pair))
                    else:
                        todo.append((other, None))
        return chosen
