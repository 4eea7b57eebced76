"""The loss that plans allow for on each way of a link: its *standing* loss, plus the city's *weather*.

Loss drifts, and squalls pass. Relays absorb both, and a plan that chased them would thin the ladder for
everyone. So a link's standing loss begins as the mesh file's. It rises at once at a relay that is strained
(`strains`), and falls back as soon as it has surely eased. Otherwise it changes only when measurements have
stayed far from it. The weather is what most well-measured links lose beyond their standing loss, and counts
at once. Roofs that are cut off have no say in it, and a link that stays far below it is *sheltered*.

Bursts are reported as no more than the usable loss, however bad they are, so no price may cure them. A link
that reads so, and keeps a listener strained, is *shunned* if that listener has a much better one.

Invariant: a link counts as unusable only when rounding cannot explain its loss, since the promises cover the
others.
"""

import math
from bisect import bisect_left, insort
from collections.abc import Collection, Iterable, Set

import numpy as np

from lanterncast.model.mesh import USABLE_LOSS, WEAK_LOSS, Link, Losses, Mesh, Way, link
from lanterncast.model.plan import Plan
from lanterncast.model.row import Row
from lanterncast.nodes.controller.downpour import Downpour
from lanterncast.nodes.controller.strains import Strains
from lanterncast.nodes.relay.link_loss import LEAST_PACKETS
from lanterncast.protocol.messages.cable import PROMISE_S, LinkState
from lanterncast.protocol.messages.facts import LOSS_STEP

REVIEW_S = 0.25
FAR_FACTOR, FAR_LOSS, SIGMAS = 2.5, 0.02, 3
"""A measurement is far from a belief if it differs by all of these, or has crossed the usable loss."""
STANDING_S = 4.0
"""For so long it must stay so, unless a relay is strained. No two such changes come closer."""
ANSWER_S = 1.0
"""A squall strains many relays, and a plan for each would keep the mesh busy with tables. So those that come
within this long of an answer share the next. Losses that have eased are gathered for twice as long."""
EASED_FACTOR = LOSS_STEP**2
"""A learnt loss has eased once it is so many times the measured one."""
DRIFT_FACTOR, DRIFT_S = 6, 15
"""A change by no more than this factor must outlast a squall."""
WELL_MEASURED_PACKETS, WITNESSES = 128, 5
LEAST_WEATHER, RISE_SHARE, FALL_SHARE = 0.01, 0.15, 0.25
"""The weather moves only by the first and by a share. To settle, it falls by over a step of rounding."""

Rating = tuple[Way, float]


def _is_unusable(state: LinkState) -> bool:
    return state.loss - SIGMAS * math.sqrt(USABLE_LOSS / state.packets) > USABLE_LOSS


def _is_hopeless(state: LinkState) -> bool:
    chance = SIGMAS * math.sqrt(WEAK_LOSS * (1 - WEAK_LOSS) / state.packets)
    return state.loss > max(WEAK_LOSS * LOSS_STEP, WEAK_LOSS + chance)


def _credited(state: LinkState) -> float:
    """Its loss, with the benefit of the doubt at either limit of what is owed."""
    most = 1 if _is_hopeless(state) else WEAK_LOSS if _is_unusable(state) else USABLE_LOSS
    return min(state.loss, most)


def _median_low(values: Collection[float]) -> float:
    """As in `statistics`, which would sort a city's links."""
    middle = (len(values) - 1) // 2
    return float(np.partition(np.fromiter(values, float, len(values)), middle)[middle])


def surely_differs(state: LinkState, believed: float) -> bool:
    likely = min(max(state.loss, (state.loss + believed) / 2), 0.5)
    return abs(state.loss - believed) > SIGMAS * math.sqrt(likely / state.packets)


class LinkLosses:
    def __init__(self, mesh: Mesh) -> None:
        self.weather, self.strains, self.downpour = 0.0, Strains(mesh.radio), Downpour(mesh)
        self.rates: Losses = mesh.link_loss
        """Each link's worse direction. The same object for as long as they stay the same."""
        self.lesser_rates = mesh.lesser_loss
        self.unusable = self.avoided = frozenset(pair for pair, rate in mesh.link_loss if rate > USABLE_LOSS)
        """The second has the shunned links too. Each is the same object until it changes."""
        self.shunned: set[Way] = set()
        self._rows: tuple[Row, ...] = ()
        self._mesh, self._standing = mesh, dict(mesh.way_loss)
        self._measured: dict[Way, LinkState] = {}
        self._sheltered: dict[Way, float] = {}
        """What each loses, whatever the weather."""
        self._absent: Set[int] = frozenset()
        self._forget_at: dict[int, float] = {}
        """For each relay that is cut off."""
        self._turned_at = self._sheltered_at = 0
        self._calm_since: dict[Way, int] = {}
        self._said_at: dict[Way, int] = {}
        self._spotless: set[Way] = set()
        """A way that has never lost anything is no news, so its report keeps the size of its first sample."""
        self._silent: set[Way] = set()
        self.remeasured: set[Way] = set()
        """Only these have new `latest_rates`, unless the weather or mesh is new. The caller drains it."""
        self.unsettled: set[Way] = set()
        """Of any other way, hearing the last word again would change nothing."""
        self._rises: dict[Way, float] = {}
        """Over the standing loss, where that is well measured."""
        self._far_since: dict[Way, int] = {}
        self._crossed: set[Way] = set()
        """Those of them whose measurement and belief lie either side of the usable loss, or of the weak."""
        self._risen: set[Way] = set()
        """Those that surely lose more than is believed, by however little."""
        self._eased: set[Way] = set()
        """Those that surely lose much less than was learnt."""
        self._review_at = self._changed_at = self._answer_at = self._unlearnt_at = 0
        self._published: dict[Link, tuple[Rating | None, Rating | None]] = {}
        self._sorted: list[list[Rating]] = []
        """The same, as `rates` and `lesser_rates` list them."""

    def hear(self, way: Way, state: LinkState | None, frame: int) -> None:
        """The latest word on a speaker and its listener. A repeat need be given only if it is `unsettled`."""
        self.measure(way, state, frame)
        if frame > self._turned_at and way not in self._far_since:
            self.unsettled.discard(way)

    def measure(self, way: Way, state: LinkState | None, frame: int) -> None:
        """Takes that as the way's state, until its listener speaks again."""
        self.unsettled.add(way)
        self.remeasured.add(way)
        self._said_at[way] = frame
        (self._spotless.add if state and not state.loss else self._spotless.discard)(way)
        (self._silent.add if state and state.loss >= 1 else self._silent.discard)(way)
        if state is None or not (0 <= state.loss < 1 and state.packets >= LEAST_PACKETS):
            for by_way in (self._measured, self._rises, self._far_since):
                by_way.pop(way, None)
            for ways in (self._crossed, self._risen, self._eased):
                ways.discard(way)
            return
        self._measured[way] = state
        if state.loss <= USABLE_LOSS:
            self.downpour.note_usable(way)
        elif _is_unusable(state) and self._standing.get(way, 0) <= USABLE_LOSS < state.loss / LOSS_STEP:
            self.downpour.note_unusable(way, state.loss)
        if state.packets >= WELL_MEASURED_PACKETS:
            self._rises[way] = state.loss - self._standing.get(way, 0)
        else:
            self._rises.pop(way, None)
        self._compare(way, frame)

    def forget_the_absent(self, frame: int, absent: Set[int]) -> None:
        """Call in every frame. A relay that stays cut off can never take back what it last said."""
        if absent is not self._absent:
            due = frame + self._mesh.radio.frames(PROMISE_S)
            self._absent, self._forget_at = absent, {r: self._forget_at.get(r, due) for r in sorted(absent)}
        for relay in [relay for relay, at in self._forget_at.items() if at <= frame]:
            self._forget_at[relay] = math.inf
            for way in self._measured.keys() & {(near, relay) for near in self._mesh.neighbours[relay]}:
                self.measure(way, None, frame)

    def take_mesh(self, mesh: Mesh) -> None:
        """It has more links, or other losses. A way that has been surveyed again is believed afresh."""
        before, self._mesh = self._mesh, mesh
        for way in {way for way, _ in before.way_loss.items() ^ mesh.way_loss.items()}:
            self._standing[way] = mesh.way_loss.get(way, 0)
            self._sheltered.pop(way, None)
            self.measure(way, None, 0)
        self._publish()

    def rely_on(self, plan: Plan) -> None:
        self._rows = plan.rows

    def is_lossy(self, pair: Link) -> bool:
        return bool(self._standing.get(pair) or self._standing.get(pair[::-1]))

    def is_hopeless(self, pair: Link) -> bool:
        return max(self._believed(pair), self._believed(pair[::-1])) > WEAK_LOSS

    def latest_rates(self, ways: Iterable[Way] | None = None) -> Losses:
        """By way, with each measurement that chance cannot explain. For the operator, and no plan."""
        if ways is None:
            ways = (way for ends in self._mesh.links for way in (ends, ends[::-1]))
        return tuple(
            (way, loss) for way in ways if (loss := 1.0 if way in self._silent else self._latest(way))
        )

    def _latest(self, way: Way) -> float:
        believed, state = self._believed(way), self._measured.get(way)
        if state is None:
            return believed
        if surely_differs(state, believed):
            return state.loss
        # An idle link has too few packets ever to disprove a loss that was learnt.
        return min(believed, max(state.loss, self._mesh.way_loss.get(way, 0)))

    def review(self, frame: int, *, hurried: bool, dark: Set[int] = frozenset()) -> bool:
        """Says whether the rates have changed. `hurried`: some relay is overdue, and loss may be the cause.

        A `dark` relay may call for the rescue only over a usable link, so its crossings count at once.
        """
        self.downpour.review(frame)
        urgent = self._crossed_at(dark)
        if frame < self._review_at and not (urgent or (self.strains.has_news and frame >= self._answer_at)):
            return False
        frames = self._mesh.radio.frames
        self._review_at = frame + frames(REVIEW_S)
        turned = self._follow_weather(frame)
        resheltered = self._review_shelter(frame)
        shunned, stood = self.shunned, self._answer_strains(frame) if frame >= self._answer_at else []
        if frame >= self._changed_at + frames(STANDING_S):
            stood += [way for way in self._far_by(frame - frames(STANDING_S)) if not self._may_be_drift(way)]
        if stood or frame >= self._changed_at + frames(DRIFT_S):
            stood += [way for way in self._far_by(frame - frames(DRIFT_S)) if not self._is_borne(way)]
        if hurried:
            stood += [way for way in self._far_since if self._measured[way].loss > self._believed(way)]
        stood += self._crossed if self.downpour.is_measured else self._crossed.intersection(urgent)
        for way in stood:
            self._standing[way] = max(0, round(_credited(self._measured[way]) - self.weather, 2))
            self.measure(way, self._measured[way], frame)
            self._crossed.discard(way)
            self._changed_at = frame
        may_unlearn = stood or frame >= self._unlearnt_at + frames(2 * ANSWER_S)
        changed = resheltered.union(stood, self._unlearn(frame) if may_unlearn else ())
        if has_changed := bool(turned or changed):
            self._publish(None if turned else changed)
        if shunned != self.shunned:
            self._gather_avoided()
        return has_changed or shunned != self.shunned

    def _crossed_at(self, relays: Set[int]) -> list[Way]:
        """Most often there is none, which the smaller side shows sooner."""
        crossed, neighbours = self._crossed, self._mesh.neighbours
        if len(relays) < len(crossed) / 16 and not any(
            (relay, near) in crossed or (near, relay) in crossed
            for relay in relays
            for near in neighbours[relay]
        ):
            return []
        return [way for way in crossed if way[0] in relays or way[1] in relays]

    def _follow_weather(self, frame: int) -> bool:
        weather = _median_low(self._rises.values()) if len(self._rises) >= WITNESSES else 0
        weather *= weather >= LEAST_WEATHER / 2 and not self._is_local()
        band = max(LEAST_WEATHER, self.weather * (RISE_SHARE if weather > self.weather else FALL_SHARE))
        if turned := abs(weather - self.weather) >= band - 1e-9:
            rise, surveyed = max(0, round(weather, 2) - self.weather), self._mesh.way_loss
            for way, loss in self._standing.items():  # What was learnt as the weather set in was the weather.
                self._standing[way] = max(round(loss - rise, 4), min(loss, surveyed.get(way, 0)))
            kept = [*self._rises, *(way for way in self._crossed if self._believed(way) > USABLE_LOSS)]
            self.weather, self._far_since, self._crossed, self._risen = round(weather, 2), {}, set(), set()
            self._eased.clear()
            self.unsettled.update(self._said_at)
            self._turned_at = frame if rise else self._turned_at
            self._measured = {way: self._measured[way] for way in kept}  # The rest are slow to follow.
            for way in self._measured:
                self._compare(way, frame)
        return turned

    def _is_local(self) -> bool:
        """Whether the losses may be one district's. Spotless links say nothing, and so outvote nobody.

        Word from beside a gateway is never late, so the city's weather would have shown there.
        """
        mesh = self._mesh
        first_hops = [(gateway, near) for gateway in mesh.gateways for near in mesh.neighbours[gateway]]
        is_clear = 2 * len(self._spotless.intersection(first_hops)) > len(first_hops)
        return is_clear and 3 * len({listener for _, listener in self._rises}) < len(mesh.relays)

    def _review_shelter(self, frame: int) -> set[Way]:
        """Gives the ways that changed. An idle way is slow to be measured, so it goes with the other.

        Word from before the weather may only be late, except beside a gateway. So it counts only against
        weather that leaves no link.
        """
        before, own = self._sheltered, dict[Way, float]()
        earlier, self._calm_since = self._calm_since, {}
        if not (before or self.weather > FAR_LOSS):
            return set()
        stood_by = frame - self._mesh.radio.frames(STANDING_S)
        senders = {relay for relay, row in enumerate(self._rows) if row.slots}
        clean = {way: LinkState(0, LEAST_PACKETS) for way in self._spotless if way[0] in senders}
        for way, state in (clean | self._measured).items():
            if FAR_FACTOR * state.loss + FAR_LOSS >= self.weather or state.loss > USABLE_LOSS:
                continue
            since = self._calm_since[way] = earlier.get(way, frame)
            if way in before:
                has_risen = state.loss > before[way] and surely_differs(state, before[way])
                own[way] = round(state.loss, 2) if has_risen else before[way]
            elif max(since, self._sheltered_at) <= stood_by and surely_differs(state, self.weather):
                is_fresh = self._said_at[way] > self._turned_at or any(r in self._mesh.gateways for r in way)
                if is_fresh or self.weather > USABLE_LOSS:
                    own[way] = round(state.loss, 2)
        if own.keys() - before.keys():
            self._sheltered_at = frame
        kept = {way: loss for way, loss in before.items() if loss < self.weather - FAR_LOSS}
        backs = {(b, a): max(loss, self._standing.get((b, a), 0)) for (a, b), loss in own.items()}
        self._sheltered = own | {w: loss for w, loss in (backs | kept).items() if w not in self._measured}
        changed = {way for way, _ in before.items() ^ self._sheltered.items()}
        self.remeasured |= changed
        self.unsettled |= changed
        for way in changed & self._measured.keys():
            self._compare(way, frame)
        return changed

    def _far_by(self, frame: int) -> list[Way]:
        return [way for way, since in self._far_since.items() if since <= frame]

    def _answer_strains(self, frame: int) -> list[Way]:
        """Gives the ways at strained relays whose risen loss is to be believed, and shuns the bursty ones.

        It does nothing unless the tree uses one of them.
        """
        strained, rows, risen = self.strains.at(frame), self._rows, list[Way]()
        self.shunned = set(filter(self._is_poor, self.shunned))
        for relay, has_lasted in strained.items():
            if relay >= len(rows):
                continue
            parent, near = rows[relay].parent, self._mesh.neighbours[relay]
            to_children = [(relay, each) for each in near if each < len(rows) and rows[each].parent == relay]
            risen += [way for way in to_children if way in self._risen or self._has_crossed_up(way)]
            risen += filter(self._has_crossed_up, ((other, relay) for other in near))
            if has_lasted and parent is not None and (way := (parent, relay)) not in self._crossed:
                if not rows[relay].slots and self._is_poor(way):
                    self.shunned.add(way)
                elif way in self._risen and self._measured[way].loss * LOSS_STEP > USABLE_LOSS:
                    risen.append(way)
        if not any(map(self._is_in_tree, risen)):
            return []
        self._answer_at = frame + self._mesh.radio.frames(ANSWER_S)
        return sorted(set(risen))

    def _has_crossed_up(self, way: Way) -> bool:
        """Whether it has turned unusable or hopeless."""
        return way in self._crossed and self._measured[way].loss > self._believed(way)

    def _unlearn(self, frame: int) -> set[Way]:
        """Takes back the learnt losses that have eased, and gives their ways.

        The way back from a listener takes too long to measure, so it is taken to have eased too.
        """
        eased, surveyed = set(self._eased), self._mesh.way_loss
        for way in sorted(eased):
            state, usual, back = self._measured.get(way), surveyed.get(way, 0), way[::-1]
            if state is None:  # It has just been unlearnt with its other way.
                continue
            loss = max(0, round(_credited(state) - self.weather, 2))
            is_over = loss <= EASED_FACTOR * usual + FAR_LOSS and usual <= USABLE_LOSS
            self._standing[way] = usual if is_over else loss
            self.measure(way, state, frame)
            is_idle = back[0] < len(self._rows) and not self._rows[back[0]].slots
            if is_over and is_idle and self._is_learnt(back):
                self._standing[back] = surveyed.get(back, 0)
                self.measure(back, None, frame)
                eased.add(back)
        self._eased.clear()
        self._unlearnt_at = frame if eased else self._unlearnt_at
        return eased

    def _is_learnt(self, way: Way) -> bool:
        return self._standing.get(way, 0) > self._mesh.way_loss.get(way, 0)

    def _is_poor(self, way: Way) -> bool:
        """Whether it reads as the worst that is usable, though its listener has a link twice as good."""
        state, listener = self._measured.get(way), way[1]
        if state is None or state.loss * LOSS_STEP <= USABLE_LOSS:
            return False
        others = {(other, listener) for other in self._mesh.neighbours[listener]} - self._silent - {way}
        return any(2 * self._believed(other) < USABLE_LOSS for other in others)

    def _is_borne(self, way: Way) -> bool:
        """A listener also overhears other senders, so it often needs no slots for its own link's drift."""
        return self._measured[way].loss > self._believed(way) and self._is_in_tree(way)

    def _is_in_tree(self, way: Way) -> bool:
        return any(b < len(self._rows) and self._rows[b].parent == a for a, b in (way, way[::-1]))

    def _is_trunk(self, way: Way) -> bool:
        return self._is_in_tree(way) and all(end < len(self._rows) and self._rows[end].slots for end in way)

    def _may_be_drift(self, way: Way) -> bool:
        """A hopeless link is in the tree only if a district waits for it."""
        low, high = sorted((self._measured[way].loss, believed := self._believed(way)))
        return high <= DRIFT_FACTOR * low + FAR_LOSS and not (believed > WEAK_LOSS and self._is_in_tree(way))

    def _believed(self, way: Way) -> float:
        rate = min(self._standing.get(way, 0) + self.weather, self._sheltered.get(way, 0.99))
        limit = WEAK_LOSS if rate > WEAK_LOSS else USABLE_LOSS
        exact = self._mesh.way_loss.get(way, 0) > limit
        return limit if limit < rate <= limit * LOSS_STEP and not exact else rate

    def _compare(self, way: Way, frame: int) -> None:
        state, believed = self._measured[way], self._believed(way)
        low, high = sorted((state.loss, believed))
        if believed > USABLE_LOSS:
            crossed = state.loss <= min(believed / LOSS_STEP, USABLE_LOSS * LOSS_STEP)
        else:
            crossed = state.loss > USABLE_LOSS * LOSS_STEP and _is_unusable(state)
        if believed > WEAK_LOSS:
            crossed |= state.loss <= WEAK_LOSS * LOSS_STEP and surely_differs(state, believed)
        elif believed > USABLE_LOSS:
            crossed |= _is_hopeless(state)
        (self._crossed.add if crossed else self._crossed.discard)(way)
        differs = high > LOSS_STEP * low + FAR_LOSS and surely_differs(state, believed)
        (self._risen.add if differs and believed < min(state.loss, USABLE_LOSS) else self._risen.discard)(way)
        unlearnt = state.loss < believed and self._is_learnt(way)
        has_eased = unlearnt and (crossed or differs) and EASED_FACTOR * state.loss < believed
        has_eased |= unlearnt and crossed and self._is_trunk(way)  # A district lacks layers meanwhile.
        (self._eased.add if has_eased else self._eased.discard)(way)
        if crossed or (differs and (unlearnt or high > FAR_FACTOR * low + FAR_LOSS)):
            self._far_since.setdefault(way, frame)
        else:
            self._far_since.pop(way, None)

    def _publish(self, changed: Iterable[Way] | None = None) -> None:
        """Any may have changed, unless some are named."""
        if changed is None or not self._published:
            self._published = {pair: self._ratings(pair) for pair in self._mesh.links}
            self._sorted = [
                sorted(filter(None, (both[n] for both in self._published.values()))) for n in (0, 1)
            ]
            crossing = self.unusable ^ {pair for pair, rate in self._sorted[0] if rate > USABLE_LOSS}
        else:
            crossing = frozenset(filter(self._republish, {link(*way) for way in changed}))
        self.rates, self.lesser_rates = map(tuple, self._sorted)
        if crossing:
            self.unusable ^= crossing
            self._gather_avoided()

    def _ratings(self, pair: Link) -> tuple[Rating | None, Rating | None]:
        """Its worse direction if that loses anything, and its other if that loses less."""
        out, back = self._believed(pair), self._believed(pair[::-1])
        low, way, high = (out, pair, back) if out <= back else (back, pair[::-1], out)
        return (pair, high) if high else None, (way, low) if low < high else None

    def _republish(self, pair: Link) -> bool:
        """Says whether it has become usable or unusable."""
        before, now = self._published[pair], self._ratings(pair)
        self._published[pair] = now
        for ratings, old, new in zip(self._sorted, before, now, strict=True):
            if old:
                del ratings[bisect_left(ratings, old)]
            if new:
                insort(ratings, new)
        return bool(now[0] and now[0][1] > USABLE_LOSS) != (pair in self.unusable)

    def _gather_avoided(self) -> None:
        shunned = {link(*way) for way in self.shunned}
        self.avoided = self.unusable | shunned if shunned else self.unusable
