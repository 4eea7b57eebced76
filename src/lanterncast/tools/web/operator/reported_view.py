"""A city as its own nodes know it. This is the `RunView` of a page that has no emulator to ask.

Invariant: all that it shows was said by a relay, a controller, a head-end or a viewer server, and it says
what is not known. Only the emulator could count collisions or make a fault, so this claims and does neither.
"""

import math
from collections import defaultdict, deque
from collections.abc import Callable, Mapping, Sequence, Set

from lanterncast.model import annex
from lanterncast.model.backhaul import ACROSS
from lanterncast.model.errors import UserError
from lanterncast.model.mesh import Link, Mesh, Way, link_to
from lanterncast.model.notices import Notices
from lanterncast.model.plan import Plan, padded
from lanterncast.model.reason import Reason
from lanterncast.model.scenario import Cause, Event
from lanterncast.model.world import Action, Cable, State, World
from lanterncast.nodes.controller.installation import install
from lanterncast.nodes.relay.viewers.news import Service
from lanterncast.protocol.messages.cable import CONTROLLER, GATEWAY, HEAD_END, Commit, Typed
from lanterncast.protocol.messages.formats import SECOND
from lanterncast.protocol.messages.store import Awaited
from lanterncast.protocol.net.bulletins import EVERY_S, Bulletin, Survey
from lanterncast.protocol.net.config import Cluster
from lanterncast.protocol.net.reporting import Cabled, HeadEndWaits, Lined, MemberState, Recording, Sourced
from lanterncast.record.shows import Lineup, SourceState
from lanterncast.tools.audit.outages import LAUNCH_S
from lanterncast.tools.web.front.entrance import Ways
from lanterncast.tools.web.operator.accounts import Accounts, Holdings
from lanterncast.tools.web.operator.ailments import Ailments, Node
from lanterncast.tools.web.operator.believed import Belief, Believed
from lanterncast.tools.web.operator.ordering import Ordering
from lanterncast.tools.web.operator.releases import refusals
from lanterncast.tools.web.operator.run import Ailment, Boards, has_majority, running_rescue
from lanterncast.tools.web.operator.signs import signs_of
from lanterncast.tools.web.operator.standing import Standing
from lanterncast.tools.web.operator.tallies import NEWS_S, Sign, Tallies

SILENT_S = 4 * EVERY_S
"""A controller or head-end that has sent no bulletin for so long counts as down."""


class ReportedView:
    is_emulated = False
    collisions = real_time_factor = beyond_reach = None
    longest_still_s = 0.0
    misconfigured: Set[int] = frozenset()
    unserved: Set[int] = frozenset()
    unasked: Mapping[Cause, int] = {}
    restarts: Sequence[float] = ()

    def __init__(self, cluster: Cluster, mesh: Mesh, rescue: Plan | None, *, has_hub: bool = True) -> None:
        self.world = World(mesh, len(cluster.controllers), head_ends=len(cluster.head_ends))
        self.ordering = None if has_hub else Ordering(cluster, self.world)
        """Under the emulator orders go by the air's page, since they must be on its record."""
        if self.ordering:
            self.ordering.dark_relays = lambda: self.belief.dark | self.belief.dead
        self.out_of_reach: Mapping[str, str] = {}
        self.delay_s, self.ending = cluster.settings.delay_s, False
        self.frame = self.running_epoch = self._serial = 0
        self.first_frame: int | None = None
        """From when this page counts, which may be long after the launch."""
        self.commits: deque[Plan] = deque(maxlen=16)
        self.reasons: deque[tuple[int, Reason]] = deque(maxlen=self.commits.maxlen)
        self.served, self.served_since = [0] * len(mesh.relays), [0] * len(mesh.relays)
        self.watching: dict[int, Sequence[int]] = {}
        self.addresses = Ways.planned(cluster, mesh).addresses
        self._cluster, self._mesh, self._rescue = cluster, mesh, rescue
        self._standing, self._ailments, self._believed = (
            Standing(self.world),
            Ailments(self.world, member_grace_s=0),  # An operator restarts the next controller at "Live".
            Believed(mesh, has_roofs=not has_hub),
        )
        self._heard_s: dict[Node, float] = {}
        self._overdue: set[Node] = set()
        self._surveys: dict[int, tuple[float, Survey]] = {}
        """Each controller's last, and when it came."""
        self._unread: dict[int, tuple[int, Survey]] = {}
        """Those whose accounts are yet to be read, and by how many frames the page was ahead of each."""
        self._survey: Survey | None = None
        self._surveyor = Node(CONTROLLER, 0)
        self.own_ailments: Callable[[], Sequence[Ailment]] = tuple
        """Those of the page's own machine."""
        self._has_hub, self._is_stale = has_hub, False
        self._frame_0_s: float | None = None
        self._sources: dict[int, Sourced] = {}
        self._imagined: object = None
        self._tallies, self._holdings = Tallies(mesh.radio, self.delay_s), Holdings(mesh)
        self._accounts = Accounts([], [], {})
        self._aired_at: int | None = None
        self._signed_for: object = None
        self._last_signs: Sequence[Sign] = ()

    @property
    def belief(self) -> Belief:
        belief = self._believed.belief._replace(accounts=self._accounts, is_stale=self._is_stale)
        if self._survey and not self._survey.is_cabled:
            return belief._replace(dead=belief.dead.union(self._mesh.gateways))
        return belief

    @property
    def losses(self) -> Mapping[Link, float]:
        return self._believed.losses

    @property
    def way_losses(self) -> Mapping[Way, float]:
        return self._believed.way_losses

    @property
    def leader(self) -> int | None:
        return self._standing.leader

    @property
    def active_head_end(self) -> int | None:
        return self._standing.active_head_end

    @property
    def store_waits(self) -> Awaited | None:
        return self._standing.store_waits

    @property
    def rescue(self) -> Plan | None:
        return running_rescue(self._rescue, self.running_epoch, self.commits)

    @property
    def awaits_the_store(self) -> bool:
        """Whether a plan is on the air whose orders it has yet to read, from a store that seems to work."""
        is_unread = self.running_epoch > 0 and not self.commits
        return is_unread and has_majority(self.world, self.ailments(), self.store_waits)

    def ailments(self) -> Sequence[Ailment]:
        store_waits = self.store_waits is not None
        return [
            *self._ailments.look(self.frame, store_waits=store_waits, overdue=self._overdue),
            *self.own_ailments(),
        ]

    def take_events(self) -> Sequence[tuple[Action, Cause | None]]:
        return ()

    def source_state(self) -> SourceState:
        """A head-end that replays a clip has no lineup. No node counts the pictures."""
        said = (self._sources.get(head_end_index) for head_end_index in self.world.working_head_ends())
        lineups: dict[bool, Lineup] = {note.standing_by: note.lineup for note in said if note}
        lineup, survey = lineups.get(False), self._survey
        is_fed = survey and (survey.is_fed if survey.is_cabled else self.world.working_head_ends())
        found = SourceState("up" if is_fed else "none", 0, math.nan, math.nan, lineup, lineups.get(True))
        return found._replace(state=lineup.state) if is_fed and lineup else found

    def viewer_address(self, relay: int) -> tuple[str, int] | None:
        return self.addresses.get(relay)

    @property
    def notices(self) -> Notices:
        return self.world.notices

    @property
    def boards(self) -> Boards:
        if self._has_hub or self.belief.format < SECOND:
            return Boards(self._serial, {}, are_told=False)
        accounts = self._accounts
        said = ((relay, accounts.board_at(relay)) for relay in range(len(accounts.tallies)))
        held = {relay: board for relay, board in said if board}
        return Boards(self._serial, held, accounts.unserved_points | accounts.doubtful_points)

    async def caption(self, line: Typed) -> None:
        if not self.ordering:
            raise UserError("this page only looks, so it cannot send captions")
        await self.ordering.caption(line)

    def choose_source(self, source: int | None) -> None:
        """A page of real roofs has its `ordering` for that."""
        raise UserError("this page only looks, so it cannot choose a source")

    async def perform(self, event: Event) -> Action:
        if not self.ordering:
            raise UserError(f"this page only looks, so it cannot carry out `{event.do}`")
        return await self.ordering.give(event)

    def hear(self, node: Node, bulletin: Bulletin, now_s: float) -> None:
        self._heard_s[node] = now_s
        self._standing.forget(node)
        self._ailments.forget_notes(node)
        if node.kind == HEAD_END:  # One that has restarted has yet to say anything of its sources.
            self._sources.pop(node.number, None)
        for note in bulletin.notes:
            if isinstance(note, Cabled | HeadEndWaits | Lined | Recording | MemberState):
                self._ailments.hear(node, note)
            elif isinstance(note, Sourced):
                self._sources[node.number] = note
            else:
                self._standing.hear(node, note)
        if bulletin.survey:
            self._surveys[node.number] = now_s, bulletin.survey
            self._unread[node.number] = (
                self._frame_of(bulletin.survey, now_s) - bulletin.survey.frame,
                bulletin.survey,
            )

    def hear_commit(self, commit: Commit) -> None:
        if commit.mesh_fingerprint == (mesh := commit.orders.mesh_in(self._mesh)).fingerprint:
            orders = annex.unpacked(commit.orders)
            self._believed.belief = self._believed.belief._replace(
                format=orders.format, watches=orders.watches
            )
            if mesh is not self._mesh:
                self._take_mesh(mesh)
            self.commits.append(commit.plan)
            self.reasons.append((commit.plan.epoch, commit.reason))
            world, drained = self.world, commit.orders.drained_in(self._mesh)
            world.least_mbps = commit.orders.least_mbps_in(self._mesh)
            ordered = {relay for relay in drained if mesh.relays[relay].id in commit.orders.drained}
            if drained != world.drained or ordered != world.drained_by_order:
                world.apply(Action("undrain", drains=tuple(world.drained)))
                world.apply(Action("drain", drains=tuple(drained), is_works=True))
                world.apply(Action("drain", drains=tuple(ordered)))
            world.notices, self._serial = commit.orders.notices, commit.orders.serial
            world.guaranteed = commit.orders.guaranteed_in(mesh)
            if self.ordering:
                self.ordering.hear_commit(orders, commit.plan)

    def _take_mesh(self, mesh: Mesh) -> None:
        if mesh.revisions != self._mesh.revisions:
            self._rescue = install(mesh, spares_masts=self._cluster.spares_masts).rescue
        self._mesh, self.watching = mesh, {}
        if self._has_hub:  # A real roof that is added serves on all its addresses, and names none.
            self.addresses = Ways.planned(self._cluster, mesh).addresses
        self.world.apply(Action("apply", mesh=mesh))
        self.world.unstarted.clear()  # No node can tell a roof that has yet to start from a dead one.
        self.commits, self._imagined = (
            deque((padded(p, mesh) for p in self.commits), self.commits.maxlen),
            None,
        )
        self._believed.take_mesh(mesh)
        self._holdings.take_mesh(mesh)
        for each in (self.served, self.served_since):
            each += [0] * (len(mesh.relays) - len(each))

    def look(self, now_s: float, words: Mapping[int, Service]) -> None:
        """Brings all of it up to date. `words` are by relay, from the viewer servers that answer."""
        world = self.world
        self._overdue = {node for node, heard_s in self._heard_s.items() if now_s - heard_s > 1.5 * EVERY_S}
        for kind, states in ((CONTROLLER, world.controllers), (HEAD_END, world.head_ends)):
            silences_s = (now_s - self._heard_s.get(Node(kind, n), -math.inf) for n in range(len(states)))
            states[:] = [State.LIVE if silent_s < SILENT_S else State.DEAD for silent_s in silences_s]
        fresh = {n: survey for n, (at_s, survey) in self._surveys.items() if now_s - at_s < SILENT_S}
        self._is_stale = not fresh
        if fresh:
            number = min(fresh, key=lambda n: (not fresh[n].is_cabled, n != self.leader, n))
            survey, self._surveyor = fresh[number], Node(CONTROLLER, number)
            if survey is not self._survey:
                self._survey, self.running_epoch = survey, max(self.running_epoch, survey.epoch)
                self._believed.hear(survey)
        if self._survey:
            self.frame = self._frame_of(self._survey, now_s)
            if fresh and self._survey.is_fed and not world.working_head_ends():  # Only this page has lost it.
                world.head_ends[self._standing.last_active] = State.LIVE
            self.out_of_reach = refusals(self.belief, self._mesh)
            if self.ordering and self.ordering.issuing:
                self.ordering.issuing.hear_air(self.running_epoch)
            self._imagine()
            self._tally(self._survey, words)
            self._count_viewers(self._survey, words)
        if self.first_frame is None and self.frame and self._is_under_way():
            self.first_frame = self.frame

    def _frame_of(self, survey: Survey, now_s: float) -> int:
        """With no hub, frames follow wall clocks, which may step. So the page counts on by its own.

        It begins with the first survey that has a frame, which none has until its controller knows the time.
        """
        radio = self._mesh.radio
        if self._frame_0_s is None:
            if not survey.frame:
                return 0
            self._frame_0_s = now_s - survey.frame * radio.frame_ms / 1000
        return max(self.frame, survey.frame if self._has_hub else radio.frames(now_s - self._frame_0_s))

    def _is_under_way(self) -> bool:
        """A real network counts its frames from `setup`, so its launch counts from its first epoch."""
        if not self.commits:
            return False
        if self._aired_at is None and (self._has_hub or self.running_epoch):
            self._aired_at = 0 if self._has_hub else self.frame
        late = self._aired_at is not None and self.frame > self._aired_at + self._mesh.radio.frames(LAUNCH_S)
        return late or all(self.served[relay] for relay in self.world.reachable() or [0])

    def _imagine(self) -> None:
        """Makes the world what the controllers take it to be."""
        world, belief = self.world, self.belief
        if (
            now := (belief[:3], self.way_losses, list(world.head_ends), list(world.controllers))
        ) != self._imagined:
            self._imagined, down = now, belief.cut | self._mesh.links_at(belief.dead)
            world.relays[:] = [
                State.DEAD if r in belief.dead else State.LIVE for r in range(len(world.relays))
            ]
            world.cut = set(belief.cut)
            world.cut_cables = {
                Cable(head_end_index, gateway)
                for gateway in belief.unfed
                for head_end_index in range(len(world.head_ends))
            }
            losses = {way: rate for way, rate in self.way_losses.items() if link_to(*way[::-1]) not in down}
            before = world.way_loss | {(a + ACROSS, b): rate for (a, b), rate in world.backhaul_loss.items()}
            changes = defaultdict[float, list[Way]](list, {0: []})  # Each `apply` renews what is reachable.
            for way, _ in losses.items() ^ before.items():
                changes[losses.get(way, 0)].append(way)
            for rate, ways in changes.items():
                links = tuple(link_to(b, a) for a, b in ways)
                on_air = tuple((a, b) for a, b in ways if a < ACROSS)
                across = tuple((a - ACROSS, b) for a, b in ways if a >= ACROSS)
                world.apply(Action("loss", links=links, rate=rate, ways=on_air, backhaul_ways=across))

    def _tally(self, survey: Survey, words: Mapping[int, Service]) -> None:
        mesh, belief, tallies = self._mesh, self.belief, self._tallies
        tallies.grow(len(mesh.relays), self.frame)
        signs = self._signs(belief)
        if self._has_hub or belief.format < SECOND:
            signs = self._hear_words(survey, signs, words)
            self._holdings.forget()
        else:
            for ahead_frames, each in self._unread.values():
                tallies.hear(each.served, ahead_frames)
                self._holdings.hear(each.holding, ahead_frames, mesh.radio.frames(SILENT_S))
        self._unread.clear()
        watched = {relay: min(word.layers, len(mesh.layers)) for relay, word in words.items() if word.viewers}
        found = tallies.look(self.frame, signs, watched)
        facts = [tallies.fact_of(relay) for relay in range(len(found))]
        issuing = self.ordering and self.ordering.issuing
        names = issuing.status()["files_due"] if issuing else ()
        due = (mesh.relay_index[name] for name in names if name in mesh.relay_index)
        self._accounts = Accounts(found, facts, dict(self._holdings.boards), *self._holdings.points(due))
        for relay, tally in enumerate(found):
            if tally.layers != self.served[relay]:
                self.served[relay], self.served_since[relay] = tally.layers, self.frame

    def _signs(self, belief: Belief) -> Sequence[Sign]:
        """Reports go round a broken line, so a controller that has the head-end hears all whom that feeds.

        Otherwise a silent gateway may have video while some head-end has its cable, or the page hears none.
        """
        mesh = self._mesh
        if belief.is_stale:
            return [Sign.UNSEEN] * len(mesh.relays)
        heard = [node for node in self._heard_s if node.kind == HEAD_END and node not in self._overdue]
        has_head_end = self._ailments.has_cable(self._surveyor, f"{HEAD_END} {self._standing.last_active}")
        maybe_fed = {
            gateway
            for gateway in belief.dead.intersection(mesh.gateways)
            if not has_head_end
            if not heard or any(self._ailments.has_cable(node, f"{GATEWAY} {gateway}") for node in heard)
        }
        if (now := (mesh, belief[:3], maybe_fed)) != self._signed_for:
            self._signed_for, self._last_signs = now, signs_of(mesh, belief, maybe_fed)
        return self._last_signs

    def _hear_words(self, survey: Survey, signs: Sequence[Sign], words: Mapping[int, Service]) -> list[Sign]:
        """In the first format, or beside the emulator, relays only say whether they are dark.

        A viewer server knows the layers, but hears of its relay's pause only while somebody watches.
        """
        signs, has_video = list(signs), survey.is_fed and survey.epoch > 0
        for relay, sign in enumerate(signs):
            if (sign is Sign.NONE and relay in survey.dark) or (
                sign in (Sign.NONE, Sign.CUT_OFF) and not has_video
            ):
                signs[relay] = Sign.STARVED
            if (word := words.get(relay)) and (word.viewers or sign is Sign.NONE):
                signs[relay], layers = Sign.NONE, min(word.layers, len(self._mesh.layers))
                self._tallies.hear_word(relay, layers, self.frame, is_exact=True)
            elif signs[relay] is Sign.NONE:
                self._tallies.hear_word(
                    relay, 1, self.frame - self._mesh.radio.frames(NEWS_S), is_exact=False
                )
        return signs

    def _count_viewers(self, survey: Survey, words: Mapping[int, Service]) -> None:
        mesh = self._mesh
        self.watching = {
            mesh.access_point_index[name]: counts[: len(mesh.layers)]
            for relay, word in words.items()
            for position, counts in word.viewers.items()
            for name in (word.point_ids or self.world.point_ids_at(relay))[position : position + 1]
            if name in mesh.access_point_index
        }
        if len(survey.asks) != len(mesh.access_points):  # An `apply` has reached only one of us so far.
            return
        heard = zip(mesh.access_points, survey.asks, survey.viewers, strict=True)
        self.watching |= {
            number: (0,) * (asks - 1) + (viewers,)
            for number, (point, asks, viewers) in enumerate(heard)
            if viewers and point.relay not in words
        }
