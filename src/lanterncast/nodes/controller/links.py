"""Which links a plan may use, from what their ends report.

Invariant: only a report can leave a relay out of the plan for long. A guess may steer the plan round a link,
but soon gives way wherever that link is all that joins a relay to a gateway. Facts may come late or twice.

- A link is down while either end says so, since it must work both ways. Only the word of an end that is cut
  off gives way, once the other has heard it much later. With no report a link is up, so when the edge of a
  dark district is heard again the whole district is planned for at once. What was said inside it before it
  was cut off only makes a link doubtful.
- A relay that two neighbours have lost since its last sign of life is presumed dead, and its other links are
  doubtful, which spares a repair from leaning on it while the other reports are on their way. Until they
  should all have come, no doubtful link is used for its sake alone.
- A gateway that is silent on its cable is dead, unless no neighbour has lost it by the time that they all
  should have. It has then lost only its uplink, and is unfed.
- A lossy link is down only once it has stayed so for longer than a burst and its news take, and so is any
  link while bursts are about. Silence on an unusable link is no evidence that a relay is dead.
- A link that fails alone and is soon back may be flapping, and is doubtful while its ends excuse silences.
- Unusable or shunned links, and then doubtful ones, count as down unless nothing better reaches a relay.
  Backhaul that is not usable is doubtful. A hopeless link is no better than a doubtful one.
"""

from collections.abc import Iterable, Set

from lanterncast.model.backhaul import ACROSS, is_backhaul
from lanterncast.model.lineage import links_since, neighbours_by_age
from lanterncast.model.mesh import Link, Mesh, link_to
from lanterncast.nodes.controller.cables import cable, radio_links
from lanterncast.nodes.controller.lifelines import lifelines
from lanterncast.nodes.controller.losses import LinkLosses
from lanterncast.nodes.controller.paths import Barred, Paths
from lanterncast.nodes.controller.poor_backhaul import PoorBackhaul
from lanterncast.nodes.relay.neighbours import NEWS_S, PATIENCE_S
from lanterncast.protocol.messages.cable import PROMISE_S, LinksFact, LinkState

WITNESSES = 2
BURST_NEWS_S = 0.4
"""Within this long of a link's going down in a burst, it is reported up again."""
HEAVY_LOSS = 0.08
LAPSING_SHARE = 0.2
"""If no failure explains why so many relays are dark or have just had a burst, the lease is too short."""
LAPSING_DEPTHS = 5
"""Bursts count only if they are at so many distances from the gateways, so that a stamp may meet several."""

_UNSAID = -1, None


class Links:
    def __init__(self, mesh: Mesh) -> None:
        self.losses, self.poor_backhaul = LinkLosses(mesh), PoorBackhaul(mesh)
        self.down: frozenset[Link] = frozenset()
        """Those that a plan must not use, as of the last `judge`. The same object until they change."""
        self.barred = Barred()
        """The same, in parts."""
        self.broken: frozenset[Link] = frozenset()
        """The same, without those that are merely lossy."""
        self.reported: frozenset[Link] = frozenset()
        """The same, without those that are merely doubtful."""
        self.changed_at = 0
        """When a link last failed or returned."""
        self._mesh, self._listed = mesh, neighbours_by_age(mesh)
        self._begin_paths(mesh)
        self._news_frames = mesh.radio.frames(NEWS_S)
        self._said: dict[tuple[int, int], tuple[int, LinkState | None]] = {}
        """By listener and its name for the speaker: the frame of the latest report, and what it said."""
        self._said_down: set[Link] = set()
        """At least those that either end last said to be down."""
        self._page_at: dict[tuple[int, int], int] = {}
        self._lost_at: dict[tuple[int, int], int] = {}
        """When a listener that had been hearing a speaker first said that it was not."""
        self._reported_down: dict[Link, int] = {}
        """And since when."""
        self._inherited: set[Link] = set()
        self._drained: frozenset[int] = frozenset()
        self._lost_at_last = 0
        self._failed_alone: Link | None = None
        """The last link to go down, if no other had just before."""
        self._flapping_until: dict[Link, int] = {}
        self._alive_at = [-1] * len(mesh.relays)
        self._presumed_since: dict[int, int] = {}
        self._gateways: tuple[Set[int], Set[int]] = frozenset(), frozenset()
        """The silent, and the unfed."""
        self._silent_since: dict[int, int] = {}
        self._review_at: int | None = 0
        self._burst_frames = mesh.radio.frames(BURST_NEWS_S)
        self._last_burst: tuple[Link | None, int] = None, 0
        self._burst_at: dict[int, int] = {}
        """When each relay last had a link that came back so soon, if that was lately."""
        self._lapsing_until = self._wary_until = 0
        """Two links have lately come back so soon, and lossy."""

    def _begin_paths(self, mesh: Mesh) -> None:
        self._by_radio, self._by_good_links, self._by_sure_links, self._by_heard_relays = (
            Paths(mesh) for _ in range(4)
        )
        self._absent_for: Set[Link] | None = None
        self._poorly_reached: tuple[Set[int], frozenset[Link]] = frozenset(), frozenset()
        """Those that only lossy links reach, if any do, and their links."""

    @property
    def absent(self) -> frozenset[int]:
        """The relays that broken links part from every gateway. The same object until they change."""
        if self._absent_for is not self.broken:
            self._absent_for = self.broken
            self._by_radio.follow(self.broken.difference(map(cable, self._mesh.gateways)))
        return self._by_radio.apart

    @property
    def presumed_dead(self) -> Set[int]:
        return self._presumed_since.keys()

    @property
    def unreported(self) -> Set[Link]:
        """New links, and others that are doubted until there is a report about them."""
        return self._inherited

    @property
    def flapping(self) -> Set[Link]:
        """Those that are up, but that plans avoid while there is another way."""
        return self._flapping_until.keys() - self.reported - self.losses.unusable - self.poor_backhaul.links

    def note_drains(self, drained: frozenset[int]) -> None:
        """No way leads through those relays, so other links may now be lifelines."""
        if drained != self._drained:
            self._drained, self._review_at = drained, 0

    def is_wary(self, frame: int) -> bool:
        """Whether bursts are about, so that a link is down only once it has stayed so."""
        return frame < self._wary_until

    def burst_frames(self, frame: int) -> int:
        """For how long bursts may hold a stamp up, while they are heavy and everywhere."""
        return self.most_burst_frames * self.is_wary(frame)

    def lapse_frames(self, frame: int) -> int:
        """The same, before their loss is known. Relays whose leases lapse can hardly report it."""
        return (self._burst_frames - self.burst_frames(frame)) * (frame < self._lapsing_until)

    @property
    def most_burst_frames(self) -> int:
        """The same, for as long as the loss is heavy."""
        return self._burst_frames * (self.losses.weather >= HEAVY_LOSS)

    def hear(self, fact: LinksFact) -> None:
        listener, frame, page = fact.origin, fact.frame, (fact.origin, fact.first)
        if frame <= self._page_at.get(page, -1):  # Most facts are a gateway's replay.
            return
        self._page_at[page], said = frame, self._said
        for speaker, state in zip(self._listed[listener][fact.first :], fact.links, strict=False):
            said_at, before = said.get(hearing := (listener, speaker), _UNSAID)
            if frame <= said_at:  # Once the mesh has grown, old pages are read again for their new links.
                continue
            said[hearing], is_news = (frame, state), state != before
            if is_news or speaker >= ACROSS or (speaker, listener) in self.losses.unsettled:
                self._hear_state(hearing, state, before, frame)
            pair = link_to(listener, speaker)
            if pair in self._said_down or pair in self._reported_down or pair in self._inherited:
                self._weigh(pair)

    def _hear_state(
        self, hearing: tuple[int, int], state: LinkState | None, before: LinkState | None, frame: int
    ) -> None:
        listener, speaker = hearing
        (self.losses.hear if speaker < ACROSS else self.poor_backhaul.measure)(
            (speaker, listener), state, frame
        )
        if _is_down(state):
            self._said_down.add(link_to(listener, speaker))
            if before and not _is_down(before):
                self._lost_at[hearing] = frame
        elif self._lost_at.pop(hearing, None) is not None and state:
            self.sign_of_life(speaker % ACROSS, frame)

    def take_mesh(self, mesh: Mesh) -> None:
        """Doubts the links that it adds until there is a report about them, as their roofs may be off."""
        has_grown = (len(mesh.relays), len(mesh.links)) != (len(self._mesh.relays), len(self._mesh.links))
        has_grown |= len(mesh.backhaul) != len(self._mesh.backhaul)
        self.poor_backhaul.take_mesh(mesh)
        if has_grown or mesh.way_loss != self._mesh.way_loss:
            self.losses.take_mesh(mesh)
            self._inherited.update(links_since(mesh, self._mesh))
            self._alive_at += [-1] * (len(mesh.relays) - len(self._alive_at))
            self._listed, self._page_at, self._review_at = neighbours_by_age(mesh), {}, 0
        if mesh.gateways != self._mesh.gateways:  # Other links may now be lifelines.
            self._review_at = 0
        self._mesh = self.losses.downpour.mesh = mesh
        self._begin_paths(mesh)

    def sign_of_life(self, relay: int, frame: int) -> None:
        if frame > self._alive_at[relay]:
            self._alive_at[relay] = frame
            if relay in self._presumed_since:
                self._review_at = 0

    def inherit(self, down_links: Iterable[Link]) -> None:
        """Doubts the links that the last leader planned round, until there is a report about them."""
        unreported = {pair for pair in down_links if not self._ends(pair)}
        self._inherited = set(radio_links(unreported) - self.losses.unusable)
        self._review_at = 0

    def judge(
        self,
        frame: int,
        silent_gateways: Set[int],
        unfed_gateways: Set[int] = frozenset(),
        *,
        starving: bool = False,
        dark: Set[int] = frozenset(),
    ) -> None:
        faint = self._poorly_reached[0]
        needy = dark if faint.isdisjoint(dark) else faint | dark  # Any way into its district may light it.
        if self.losses.review(frame, hurried=starving, dark=needy) | self.poor_backhaul.review(frame, dark):
            self._review_at = 0
        before, self._gateways = self._gateways, (silent_gateways, unfed_gateways)
        if before != self._gateways or (self._review_at is not None and frame >= self._review_at):
            self._review(frame)
        if frame < self._wary_until and len(self.reported) < WITNESSES:
            self._burst_at = {r: at for r, at in self._burst_at.items() if frame < at + self._news_frames}
            depths = {self._by_radio.hops[relay] for relay in self._burst_at}
            bursty = self._burst_at.keys() if len(depths) >= LAPSING_DEPTHS else frozenset[int]()
            if len(bursty | dark) >= LAPSING_SHARE * len(self._alive_at):
                self._lapsing_until = frame + self._mesh.radio.frames(PROMISE_S)

    def lost_since(self, frame: int) -> set[Link]:
        """The links that are down, and were first reported so after that frame."""
        return {pair for pair, at in self._reported_down.items() if at > frame}

    def deaths(self) -> dict[int, int]:
        """Returns when each relay that is presumed dead, and each dead gateway, was first missed."""
        deaths = {g: since for g, since in self._silent_since.items() if cable(g) not in self.reported}
        deaths |= self._presumed_since
        for (_, speaker), at in self._lost_at.items() if deaths else ():
            if (relay := speaker % ACROSS) in deaths and self._alive_at[relay] < at < deaths[relay]:
                deaths[relay] = at
        return deaths

    def has_lived(self, relay: int, since: int) -> bool:
        """Returns whether it has given a sign of life since that frame, if only to a neighbour."""
        return self._alive_at[relay] >= since

    def count_hearers(self, relay: int, since: int) -> int:
        """Returns how many neighbours have said since that frame that they hear it, on usable links."""
        said, unusable = self._said, self.losses.unusable
        return sum(
            at >= since and state is not None and not _is_down(state) and pair not in unusable
            for near, pair in self._mesh.links_from[relay]
            for at, state in [said.get((near, relay + ACROSS * is_backhaul(pair)), _UNSAID)]
        )

    def worked_to_the_last(self, pair: Link) -> bool:
        """Whether each end has heard the other for as long as that gave any sign of life."""
        return all(
            self._lost_at.get(way, -1) > self._alive_at[way[1] % ACROSS] if _is_down(state) else state
            for way in _hearings(pair)
            for state in [self._said.get(way, _UNSAID)[1]]
        )

    def _review(self, frame: int) -> None:
        mesh, (silent_gateways, unfed_gateways) = self._mesh, self._gateways
        self._doubt_stale_reports(frame)
        self._presumed_since = {r: self._presumed_since.get(r, frame) for r in self._lost_relays()}
        verdicts = {r: since + self._news_frames for r, since in self._presumed_since.items()}
        self._silent_since = {g: self._silent_since.get(g, frame) for g in silent_gateways}
        doubts = (since + self._news_frames for since in self._silent_since.values())
        wary = self.is_wary(frame)
        sure = dict.fromkeys(self._reported_down, 0)
        for pair in self.lost_since(frame - self._burst_frames):  # No link is waited for any longer.
            if wary or self.losses.is_lossy(pair):
                sure[pair] = self._reported_down[pair] + self._wait_frames(pair)
        self._flapping_until = {pair: at for pair, at in self._flapping_until.items() if at > frame}
        dues = (*verdicts.values(), *sure.values(), *doubts, *self._flapping_until.values())
        self._review_at = min((at for at in dues if at > frame), default=None)
        down = {pair for pair, at in sure.items() if at <= frame}
        down |= set(map(cable, unfed_gateways))
        on_air = self._on_air(frame, down)
        down |= mesh.links_at(silent_gateways - on_air) | set(map(cable, on_air))
        self.reported = frozenset(down)
        doubtful = (self._inherited | self._flapping_until.keys() | mesh.links_at(verdicts)) - down
        doubtful |= self.poor_backhaul.links - down
        lossy, choices = self.losses.avoided, self._choices(down, doubtful)
        broken = down | doubtful
        if doubtful:
            hopeless = frozenset(filter(self.losses.is_hopeless, choices - broken))
            sure_links = Barred(frozenset(broken), lossy, choices - hopeless)
            paths = self._by_sure_links.follow(sure_links, self._drained)
            unusable = Barred(self.reported, lossy, choices | doubtful)
            dead = {r for r, at in verdicts.items() if at > frame}
            broken -= lifelines(
                mesh,
                paths,
                doubtful | hopeless,
                unusable,
                dead,
                self._inherited | hopeless,
                self._flapping_until,
                verdicts.keys(),
                self._drained,
            )
        if broken != self.broken:
            self.broken, self.changed_at = frozenset(broken), frame
        barred = Barred(self.broken - lossy, lossy, (lossy & doubtful | choices) - broken)
        if barred.changes_since(self.barred):
            self.down = barred.down.union(lossy - barred.spared if barred.spared else lossy)
        self.barred = barred

    def _wait_frames(self, pair: Link) -> int:
        """What its ends have waited for bursts counts, unless those are heavy and everywhere."""
        waited = (state.waited_frames for _, state in self._ends(pair))
        return max(self._burst_frames - max(waited, default=0), self.most_burst_frames)

    def _choices(self, down: Set[Link], doubtful: set[Link]) -> frozenset[Link]:
        """The lossy links that touch a relay which no better link reaches. The planner chooses among them."""
        if not (lossy := self.losses.avoided):
            return frozenset()
        bad = frozenset(doubtful.difference(self._flapping_until)).union(down)
        apart = self._by_good_links.follow(Barred(bad, lossy, frozenset(doubtful))).apart
        if apart is not self._poorly_reached[0]:
            self._poorly_reached = apart, self._mesh.links_at(apart)
        return self._poorly_reached[1] & lossy

    def _on_air(self, frame: int, down: set[Link]) -> set[int]:
        """The silent gateways that no neighbour has lost, and that one which can report still hears."""
        silent = {g: since for g, since in self._silent_since.items() if frame >= since + self._news_frames}
        for (_, speaker), at in self._lost_at.items() if silent else ():
            relay = speaker % ACROSS
            if relay in silent and at > max(silent[relay] - self._news_frames, self._alive_at[relay]):
                del silent[relay]
        if not silent:
            return set()
        mute = self._silent_since.keys() | self._presumed_since.keys()
        apart = self._by_heard_relays.follow(down, mute).apart
        ways = (way for pair in self._mesh.links_at(silent) - down for way in _hearings(pair))
        heard = ((near, far % ACROSS) for near, far in ways if self._said.get((near, far), _UNSAID)[1])
        return {far for near, far in heard if far in silent and near not in apart and near not in mute}

    def _doubt_stale_reports(self, frame: int) -> None:
        """Nobody can take back a report from inside a district that has since been cut off."""
        heard_by, absent = frame - self._news_frames, self.absent
        for pair in list(filter(absent.issuperset, self._reported_down)) if absent else ():
            if max(self._alive_at[relay] for relay in pair) < heard_by:
                del self._reported_down[pair]
                self._inherited.add(pair)
                for way in self._said.keys() & _hearings(pair):
                    self._said[way] = self._said[way][0], None
                    self.losses.unsettled.add((way[1], way[0]))

    def _ends(self, pair: Link) -> list[tuple[int, LinkState]]:
        reports = (self._said.get(way, _UNSAID) for way in _hearings(pair))
        return [(frame, state) for frame, state in reports if state]

    def _weigh(self, pair: Link) -> None:
        there, back, ends = *_hearings(pair), self._ends(pair)
        if not any(_is_down(state) for _, state in ends):
            self._said_down.discard(pair)
        latest = max((frame for frame, _ in ends), default=0)
        down = any(self._stands_down(way, latest) for way in (there, back))
        if down or pair in self._reported_down or (ends and pair in self._inherited):
            self._review_at = 0
            self._inherited.discard(pair)
            if down and pair not in self._reported_down:
                self._failed_alone = None if self._lost_at_last > latest - self._news_frames else pair
                self._reported_down[pair] = self._lost_at_last = latest
            elif not down and pair in self._reported_down:
                self._note_return(pair, latest, latest - self._reported_down.pop(pair))

    def _stands_down(self, way: tuple[int, int], latest: int) -> bool:
        """A listener that is in touch would take its word back. The other end cannot tell that it is deaf."""
        frame, state = self._said.get(way, _UNSAID)
        return _is_down(state) and (frame + self._news_frames > latest or way[0] not in self.absent)

    def _note_return(self, pair: Link, frame: int, down_frames: int) -> None:
        """A short break counts for as long as it makes the link's ends slow to report the next."""
        frames = self._mesh.radio.frames
        until = frame + frames(PATIENCE_S)
        if pair == self._failed_alone and pair in self.reported and down_frames < frames(PROMISE_S):
            self._flapping_until[pair], self._lost_at_last = until, 0
        if down_frames <= self._burst_frames and pair not in self.losses.unusable:
            self._burst_at |= dict.fromkeys(pair, frame)
            (other, others_until), self._last_burst = self._last_burst, (pair, until)
            if other != pair and frame < others_until:
                self._wary_until = until

    def _lost_relays(self) -> list[int]:
        alive_at, witnesses = self._alive_at, dict[int, list[Link]]()
        for (listener, speaker), at in self._lost_at.items():
            if at > alive_at[speaker % ACROSS]:
                witnesses.setdefault(speaker % ACROSS, []).append(link_to(listener, speaker))
        no_sign = Barred(self._mesh.retired_links, self.losses.unusable)
        return [
            relay
            for relay, lost in witnesses.items()
            if len(lost) >= WITNESSES
            and sum(pair not in no_sign for pair in lost) >= WITNESSES
            and not self._mesh.relays[relay].gateway
        ]


def _hearings(pair: Link) -> tuple[tuple[int, int], tuple[int, int]]:
    """Each end of a link of either kind, with its name for the other."""
    a, b = pair
    return ((a, b + ACROSS), (b, a + ACROSS)) if is_backhaul(pair) else (pair, (b, a))


def _is_down(state: LinkState | None) -> bool:
    return state is not None and state.loss >= 1
