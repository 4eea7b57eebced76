"""The operator's list of what has happened, made by comparing each look at a run with the one before."""

from collections import deque
from collections.abc import Iterator, Sequence
from typing import Literal

from msgspec import Struct

from lanterncast.model.plan import Plan
from lanterncast.model.world import State
from lanterncast.web.operator.run import RunView

MAX_ENTRIES = 60

Tone = Literal["fault", "recovery", "control"]

_BECAME: dict[State, tuple[Tone, str]] = {
    State.DEAD: ("fault", "down"),
    State.PAUSED: ("fault", "paused"),
    State.LIVE: ("recovery", "back"),
}


class Entry(Struct, frozen=True):
    seconds: float
    tone: Tone
    text: str


class Log:
    def __init__(self, run: RunView) -> None:
        self.entries: deque[Entry] = deque(maxlen=MAX_ENTRIES)
        self._run = run
        self._ids = [site.id for site in run.world.mesh.relays]
        self._plan: Plan | None = None
        self._leader: int | None = None
        self._ready = False
        self._remember_world()

    def sample(self) -> None:
        seconds = self._run.frame * self._run.world.mesh.radio.frame_ms / 1000
        for tone, text in (*self._faults(), *self._control()):
            self.entries.append(Entry(seconds, tone, text))
        self._remember_world()

    def _remember_world(self) -> None:
        world = self._run.world
        self._states = list(world.relays), list(world.controllers), [world.head_end]
        self._cut, self._isolated, self._loss = set(world.cut), set(world.isolated), dict(world.loss)

    def _faults(self) -> Iterator[tuple[Tone, str]]:
        world, ids = self._run.world, self._ids
        kinds: tuple[tuple[str, Sequence[object], list[State]], ...] = (
            ("relay", ids, world.relays),
            ("controller", range(len(world.controllers)), world.controllers),
            ("head-end", [""], [world.head_end]),
        )
        for (kind, names, now), before in zip(kinds, self._states, strict=True):
            for state, (tone, word) in _BECAME.items() if now != before else ():
                moved = [name for name, a, b in zip(names, before, now, strict=True) if a is not b is state]
                yield from _told(tone, kind, moved, word)
        yield from _told("fault", "link", [f"{ids[a]} to {ids[b]}" for a, b in world.cut - self._cut], "cut")
        mended = [f"{ids[a]} to {ids[b]}" for a, b in self._cut - world.cut]
        yield from _told("recovery", "link", mended, "mended")
        yield from _told("fault", "controller", sorted(world.isolated - self._isolated), "isolated")
        yield from _told("recovery", "controller", sorted(self._isolated - world.isolated), "rejoined")
        if world.loss and world.loss != self._loss:
            yield "fault", f"Up to {max(world.loss.values()):.1%} loss on {len(world.loss):,} of the links"
        elif self._loss and not world.loss:
            yield "recovery", "Loss ended"

    def _control(self) -> Iterator[tuple[Tone, str]]:
        run = self._run
        if run.leader is not None and run.leader != self._leader:
            yield "control", f"Controller {run.leader} leads"
        self._leader = run.leader
        for plan in run.commits:
            if self._plan is None:
                yield "control", f"Epoch {plan.epoch}: the first plan"
            elif plan.epoch > self._plan.epoch and plan.epoch in run.lifeboats:
                yield "control", f"Epoch {plan.epoch}: the lifeboat, base layer only"
            elif plan.epoch > self._plan.epoch:
                changed = sum(old != new for old, new in zip(self._plan.rows, plan.rows, strict=True))
                yield (
                    "control",
                    f"Epoch {plan.epoch}: {changed:,} {'row' if changed == 1 else 'rows'} changed",
                )
            else:
                continue
            self._plan = plan
        if run.first_frame is not None and not self._ready:
            self._ready = True
            yield "recovery", "Video reaches all with a path"


def _told(tone: Tone, kind: str, names: Sequence[object], word: str) -> Iterator[tuple[Tone, str]]:
    if len(names) == 1:
        yield tone, f"{kind.capitalize()} {names[0]}".rstrip() + f" {word}"
    elif names:
        yield tone, f"{len(names):,} {kind}s {word}"
