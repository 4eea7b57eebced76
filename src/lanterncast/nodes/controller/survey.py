"""A controller's beliefs, as it tells them to observers such as the operator's page."""

import math

from lanterncast.model.mesh import USABLE_LOSS, Mesh, Way
from lanterncast.nodes.controller.cables import radio_links, unfed_gateways
from lanterncast.nodes.controller.controller import Controller
from lanterncast.nodes.controller.for_old_pages import ForOldPages
from lanterncast.protocol.messages.cable import KeyFact, ReleaseFact, Report, SpellFact
from lanterncast.protocol.messages.formats import FIRST
from lanterncast.protocol.net.bulletins import EVERY_S, LOSS_STEPS, Survey, Verdicts, backhaul_ways

JUDGING_S = EVERY_S / 2
DIALLING_S = 3
"""A controller that has just started or woken may take so long to hear a gateway."""


class Surveyor:
    def __init__(self, mesh: Mesh, controller: Controller) -> None:
        self._mesh, self._controller = mesh, controller
        self._last: Survey | None = None
        self._steps: dict[Way, int] = {}
        self._steps_for: tuple[Mesh, float] | None = None
        self._epoch = 0
        self._reported_at = dict.fromkeys(mesh.gateways, 0)
        self._judged_at, self._for_old_pages = -math.inf, ForOldPages(mesh.radio)
        self._asked_at = self._listening_since = 0

    def hear(self, frame: int, *reports: Report) -> None:
        for report in reports:
            self._epoch, self._reported_at[report.gateway] = max(self._epoch, report.epoch), frame
            self._for_old_pages.hear_line(report)
            for fact in report.facts:
                if isinstance(fact, ReleaseFact) and fact.frame <= report.frame:
                    self._controller.releases.hear_fact(fact)
                elif isinstance(fact, KeyFact) and fact.frame <= report.frame:
                    self._controller.releases.hear_key(fact)
                elif isinstance(fact, SpellFact) and fact.frame <= report.frame:
                    self._for_old_pages.hear_spell(fact)
        self._judge(frame)

    def _judge(self, frame: int) -> None:
        """A follower judges the mesh too, since a page may hear no leader. It does so whoever observes."""
        beliefs, is_due = (
            self._controller.beliefs,
            frame >= self._judged_at + self._mesh.radio.frames(JUDGING_S),
        )
        if is_due and not self._controller.leading and beliefs.cabled(frame):
            self._judged_at = frame
            beliefs.update(frame)

    def answer(self, frame: int) -> Survey | None:
        """Returns none while it hears no gateway, until it has listened for long enough to say so."""
        frames = self._mesh.radio.frames
        if not self._asked_at or frame > self._asked_at + frames(DIALLING_S):
            self._listening_since = frame
        self._asked_at = frame
        survey = self.survey(frame)
        return survey if survey.is_cabled or frame >= self._listening_since + frames(DIALLING_S) else None

    def survey(self, frame: int) -> Survey:
        """Observers that ask at about the same time share one."""
        frames, beliefs = self._mesh.radio.frames, self._controller.beliefs
        if not (self._last and frame - self._last.frame < frames(EVERY_S * 0.8)):
            releases, commit = self._controller.releases, self._controller.commit
            is_judging = frame <= self._judged_at + frames(EVERY_S)
            is_first = commit is not None and commit.orders.format == FIRST
            self._last = Survey(
                self._mesh.digest,
                frame,
                self._epoch,
                beliefs.is_fed(frame),
                frozenset(beliefs.lights),
                beliefs.asks,
                beliefs.conditions().viewers,
                self._verdicts(frame) if self._controller.leading or is_judging else None,
                is_cabled=len(self._silent(frame)) < len(beliefs.mesh.gateways),
                releases=tuple(releases.stated(frame)),
                spells=self._for_old_pages.spells(frame),
                thin_lines=self._for_old_pages.thin_lines() if is_first else (),
                last_digests=() if is_first else tuple(releases.last_digests(frame)),
                key_serial=releases.key_serial(frame, beliefs.mesh),
                served=tuple(beliefs.accounts.served.values()),
                holding=tuple(beliefs.accounts.holding.values()),
            )
        return self._last

    def _silent(self, frame: int) -> set[int]:
        mesh = self._controller.beliefs.mesh
        return {g for g in mesh.gateways if frame - self._reported_at.get(g, 0) > mesh.radio.frames(EVERY_S)}

    def _verdicts(self, frame: int) -> Verdicts:
        """Plans may take a silent gateway to be on the air because no neighbour has missed it. The operator
        is told that only its cable is cut once it has spoken itself."""
        beliefs = self._controller.beliefs
        mesh, links = beliefs.mesh, beliefs.links
        silent = beliefs.silent_gateways(frame).intersection(mesh.gateways)
        dead = {gateway for gateway in silent if not beliefs.has_spoken_by_air(gateway)}
        unfed = unfed_gateways(mesh, links.reported) - dead
        across = {
            way: round(links.poor_backhaul.latest_rate(way) * LOSS_STEPS) for way in backhaul_ways(mesh)
        }
        bursty = dict(beliefs.accounts.bursty_losses(mesh, frame))
        return Verdicts(
            frozenset(links.presumed_dead).union(dead),
            radio_links(links.reported),
            unfed,
            _as_measured(self._losses(), bursty),
            _as_measured(across, bursty),
        )

    def _losses(self) -> dict[Way, int]:
        """Going through all of a large city's links would keep the leader from its work for 0.1 s."""
        mesh, losses = self._controller.beliefs.mesh, self._controller.beliefs.links.losses
        if self._steps_for != (mesh, losses.weather):
            self._steps_for = mesh, losses.weather
            self._steps = {way: 0 for ends in sorted(mesh.links) for way in (ends, ends[::-1])}
            losses.remeasured.update(self._steps)
        rates = dict(losses.latest_rates(ways := losses.remeasured & self._steps.keys()))
        self._steps |= {way: round(rates.get(way, 0) * LOSS_STEPS) for way in ways}
        losses.remeasured.clear()
        return self._steps


def _as_measured(steps: dict[Way, int], bursty: dict[Way, float]) -> list[int]:
    """Plans take bursts for more loss than they are. The operator is told what a usable link really loses."""
    most = USABLE_LOSS * LOSS_STEPS
    real = {way: round(loss * LOSS_STEPS) for way, loss in bursty.items() if 0 < steps.get(way, 0) <= most}
    return list((steps | real).values())
