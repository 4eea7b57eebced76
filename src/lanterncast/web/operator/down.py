"""What is out of order in a live run, and the words for it."""

from collections import defaultdict
from collections.abc import Iterable, Iterator
from typing import NamedTuple

from lanterncast.model.world import State
from lanterncast.web.operator.run import RunView

MOST_NAMED = 3
_WORDS = {State.DEAD: "down", State.PAUSED: "paused"}
_REMEDIES = {"cut": "mended", "isolated": "rejoined", "too lossy": "usable"}


class Fault(NamedTuple):
    kind: str
    """head-end, gateway, relay, link, controller, or role: a shard, or the keeper of some nodes."""
    name: str
    state: str

    @property
    def stops_video(self) -> bool:
        """The running plan goes on without a controller."""
        return not f"{self.kind} {self.name}".startswith(("controller", "role controller"))

    def remedied(self) -> "Fault":
        return self._replace(state=_REMEDIES.get(self.state, "back"))


def faults_of(run: RunView) -> Iterator[Fault]:
    """Those that can cost the most come first."""
    world, sites = run.world, run.world.mesh.relays
    if world.head_end is not State.LIVE:
        yield Fault("head-end", "", _WORDS[world.head_end])
    for role in run.out_of_reach:
        yield Fault("role", role, "out of reach")
    for relay in sorted(world.down_relays(), key=lambda relay: (not sites[relay].gateway, relay)):
        yield Fault(
            "gateway" if sites[relay].gateway else "relay", sites[relay].id, _WORDS[world.relays[relay]]
        )
    for controller, state in enumerate(world.controllers):
        if state is not State.LIVE or controller in world.isolated:
            yield Fault("controller", str(controller), _WORDS.get(state, "isolated"))
    for a, b in sorted(world.unusable_links()):
        yield Fault("link", f"{sites[a].id} to {sites[b].id}", "cut" if (a, b) in world.cut else "too lossy")


def grouped(faults: Iterable[Fault]) -> dict[tuple[str, str], list[Fault]]:
    """By kind and state."""
    groups = defaultdict(list)
    for fault in faults:
        groups[fault.kind, fault.state].append(fault)
    return groups


def in_words(faults: Iterable[Fault]) -> list[str]:
    """Such as "relays r1, r7 down" and "12 links cut"."""
    phrases = []
    for (kind, state), some in grouped(faults).items():
        names = ", ".join(fault.name for fault in some)
        if len(some) > MOST_NAMED:
            phrases.append(f"{len(some):,} {kind}s {state}")
        else:
            phrases.append(f"{kind}{'s' * (len(some) > 1)} {names}".rstrip() + f" {state}")
    return phrases


def sentence(phrases: Iterable[str]) -> str:
    text = "; ".join(phrases)
    return text[:1].upper() + text[1:]
