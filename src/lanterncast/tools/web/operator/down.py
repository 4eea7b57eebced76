"""What is out of order in a live run, and the words for it."""

from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping, Sequence
from typing import NamedTuple

from lanterncast.model.backhaul import is_backhaul
from lanterncast.model.mesh import Link, Mesh, Site
from lanterncast.model.world import Action, State
from lanterncast.protocol.net.bulletins import RELAY
from lanterncast.protocol.net.releases import REFUSED
from lanterncast.record.lines import LINE_WORDS
from lanterncast.tools.web.operator.monitor import Monitor
from lanterncast.tools.web.operator.sources import failed

MOST_NAMED = 3
_WORDS = {State.DEAD: "down", State.PAUSED: "paused"}
_DONE = {"kill": "down", "pause": "paused", "isolate": "isolated", "cut": "cut"}
_REMEDIES = {"cut": "mended", "isolated": "rejoined", "too lossy": "usable", "broken": "mended"}
_REMEDIES |= {
    "not being saved": "being saved again",
    "too thin": "usable",
    "full": "no longer full",
    "waiting": "no longer waiting",
}
_REMEDIES |= dict.fromkeys(LINE_WORDS, "well again")
MISCONFIGURED = "silent, because the site configuration was made for another mesh"
_AILMENTS = {"cable": "broken", "store member": "out", "server": "stopped", "record": "not being saved"}
_AILMENTS |= {"recording": _AILMENTS["record"], "head-end": "waiting"}
SOURCE_WORDS = {
    "held": "viewers see its last picture",
    "slate": "viewers see a slate",
    "none": "the head-end makes no pictures",
}


class Fault(NamedTuple):
    kind: str
    """source, head-end, gateway, relay, link, backhaul link, controller or role, or that of an `Ailment`."""
    name: str
    state: str

    @property
    def stops_video(self) -> bool:
        """The running plan goes on without a controller."""
        return not f"{self.kind} {self.name}".startswith(("controller", "role controller"))

    def remedied(self) -> "Fault":
        return self._replace(state=_REMEDIES.get(self.state, "back"))


def faults_of(monitor: Monitor) -> Iterator[Fault]:
    """Those that can cost the most come first."""
    run, world, sites = monitor.run, monitor.run.world, monitor.mesh.relays
    paired = len(world.head_ends) > 1
    for head_end_index, state in enumerate(world.head_ends):
        if head_end_index not in world.working_head_ends():
            yield Fault("head-end", str(head_end_index) * paired, _WORDS.get(state, "isolated"))
    for head_end_index, to in sorted(world.cut_cables, key=str):
        far = "head-end 1" if to is None else f"gateway {sites[to].id}"
        yield Fault("cable", f"head-end{f' {head_end_index}' * paired} to {far}", "cut")
    for role, why in run.out_of_reach.items():
        yield Fault("role", role, why if why.startswith(REFUSED) else "out of reach")
    for relay in sorted(
        monitor.down_relays - _in_maintenance(monitor) - monitor.installing,
        key=lambda relay: (not sites[relay].gateway, relay),
    ):
        yield _relay_fault(sites[relay], _WORDS.get(world.relays[relay], "misconfigured"))
    for controller, state in enumerate(world.controllers):
        if state is not State.LIVE or controller in world.isolated:
            yield Fault("controller", str(controller), _WORDS.get(state, "isolated"))
    thin = set(world.thin_backhaul())
    # Of a roof that restarts, nodes see only that its links fail.
    restarting = set() if run.is_emulated else _in_maintenance(monitor) | monitor.belief.joining
    for ends in sorted(world.unusable_links() - world.removed_links() - monitor.mesh.links_at(restarting)):
        yield _link_fault(
            sites, ends, "cut" if ends in world.cut else "too thin" if ends in thin else "too lossy"
        )


def doubted_cuts(monitor: Monitor, links: Iterable[Link] | None = None) -> dict[Fault, str]:
    """Returns the cuts that no node can tell from the death of a silent roof at one end, with that roof."""
    if not (accounts := monitor.belief.accounts):
        return {}
    sites, missing = monitor.mesh.relays, {r for r, each in enumerate(accounts.tallies) if each.is_missing}
    return {
        _link_fault(sites, ends, "cut"): sites[max(missing.intersection(ends))].id
        for ends in (monitor.run.world.cut if links is None else links)
        if not missing.isdisjoint(ends)
    }


def faults_in(action: Action, monitor: Monitor) -> Iterator[Fault]:
    """What an event puts out of order among nodes and links, as `faults_of` would name it."""
    if not (state := _DONE.get(action.do)):
        return
    sites, paired = monitor.mesh.relays, len(monitor.run.world.head_ends) > 1
    for head_end_index in action.head_ends:
        yield Fault("head-end", str(head_end_index) * paired, state)
    idle = _in_maintenance(monitor)
    yield from (_relay_fault(sites[relay], state) for relay in action.relays if relay not in idle)
    for controller in action.controllers:
        yield Fault("controller", str(controller), state)
    for ends in (ends for ends in action.links or () if ends not in monitor.mesh.retired_links):
        yield _link_fault(sites, ends, state)


def refused_relays(faults: Iterable[Fault], mesh: Mesh) -> set[int]:
    """Returns the relays that these faults refuse for their releases."""
    roles = (fault.name.partition(" ") for fault in faults if fault.state.startswith(REFUSED))
    return {mesh.relay_index[name] for kind, _, name in roles if kind == RELAY}


def _in_maintenance(monitor: Monitor) -> set[int]:
    """Drained relays that the newest plan does without. Switching one off is no fault."""
    commits = monitor.run.commits
    return {relay for relay in monitor.run.world.drained if commits and commits[-1].rows[relay].drained}


def _relay_fault(site: Site, state: str) -> Fault:
    return Fault("gateway" if site.gateway else "relay", site.id, state)


def _link_fault(sites: Sequence[Site], ends: Link, state: str) -> Fault:
    name = " to ".join(sites[end].id for end in sorted(ends))
    return Fault("backhaul link" if is_backhaul(ends) else "link", name, state)


def is_unfed(monitor: Monitor) -> bool:
    """Whether all that is known is that no gateway gets video. Only a head-end's own word blames a source."""
    return monitor.source.state == "none" and not monitor.run.is_emulated


def ailments_of(monitor: Monitor) -> dict[Fault, tuple[float, str]]:
    """What no event shows, each with how long it has lasted and what more is known of it."""
    run, source, found = monitor.run, monitor.source, {}
    if run.world.head_end is State.LIVE and run.first_frame is not None:
        for kind, number, state in failed(source):
            seen = SOURCE_WORDS.get(source.state, "") if kind == "source" else ""
            found[Fault(kind, number, state)] = monitor.now_s - monitor.source_failed_s[kind, number], seen
        is_listed = source.lineup and len(source.lineup.names) > 1 and source.state != "none"
        if is_unfed(monitor):
            if run.belief.is_cabled and not any(each.kind == "head-end" for each in monitor.ailments):
                found[Fault("head-end", "", "feeding no gateway")] = 0, ""
        elif source.state != "up" and not is_listed and not any(fault.kind == "source" for fault in found):
            found[Fault("source", "", "down")] = source.for_s, SOURCE_WORDS[source.state]
    return found | {
        Fault(a.kind, a.name, a.state or _AILMENTS[a.kind]): (a.for_s, a.why) for a in monitor.ailments
    }


def grouped(faults: Iterable[Fault]) -> dict[tuple[str, str], list[Fault]]:
    """By kind and state."""
    groups = defaultdict(list)
    for fault in faults:
        groups[fault.kind, fault.state].append(fault)
    return groups


def in_words(faults: Iterable[Fault], doubts: Mapping[Fault, str] | None = None) -> list[str]:
    """Such as "relays r1, r7 down" and "12 links cut". `doubts` are as `doubted_cuts` gives them."""
    phrases = []
    for (kind, state), some in grouped(faults).items():
        names = ", ".join(fault.name for fault in some)
        if len(some) > MOST_NAMED:
            phrases.append(f"{len(some):,} {kind}s {state}")
        else:
            phrases.append(f"{kind}{'s' * (len(some) > 1)} {names}".rstrip() + f" {state}")
        if roofs := [*dict.fromkeys(doubts[fault] for fault in some if doubts and fault in doubts)]:
            who = f"{len(roofs):,} relays" if len(roofs) > MOST_NAMED else ", ".join(roofs)
            phrases[-1] += f", or {who} down"
    return phrases


def sentence(phrases: Iterable[str]) -> str:
    text = "; ".join(phrases)
    return text[:1].upper() + text[1:]
