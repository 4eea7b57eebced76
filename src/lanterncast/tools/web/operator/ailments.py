"""What is wrong with nodes that are live, from their own notes: cables, and members out of the store.

Nothing is taken to work until a node has said so. Time counts against a thing only while all that it needs
is live, and is forgiven only once it has worked for a while, so nothing hides by restarting or flapping.
"""

from collections.abc import Container, Iterator
from itertools import combinations
from typing import NamedTuple

from lanterncast.model.world import Action, State, World
from lanterncast.protocol.messages.cable import is_among
from lanterncast.protocol.net.reporting import Cabled, HeadEndWaits, Lined, MemberState, Recording
from lanterncast.record.lines import LINE_WORDS, LineChange
from lanterncast.tools.web.operator.run import Ailment

GRACE_S = 2
"""For a node that has just started to dial, or to rejoin the store."""
STEADY_S = 10


class Node(NamedTuple):
    """A controller or a head-end."""

    kind: str
    number: int


_Thing = tuple[Node, str | None]
"""A node with the name of a peer for a cable, or with None for its member of the store or its recording."""


class Ailments:
    def __init__(self, world: World, member_grace_s: float = GRACE_S) -> None:
        self._world, self._member_grace_s = world, member_grace_s
        self._peers: dict[Node, frozenset[str]] = {}
        self._troubles: dict[Node, str | None] = {}
        self._waits: dict[Node, str | None] = {}
        self._lines: dict[tuple[int, int], LineChange] = {}
        """By head-end and gateway. Only those that have ever been slow."""
        self._ailing_s: dict[_Thing, float] = {}
        self._well_s: dict[_Thing, float] = {}
        self._alone_until: dict[Node, int] = {}
        self._frame = 0

    def hear(
        self, who: tuple[str, int], note: Cabled | HeadEndWaits | Lined | Recording | MemberState
    ) -> None:
        node = Node(*who)
        if isinstance(note, Cabled):
            self._peers[node] = note.peers
        elif isinstance(note, HeadEndWaits):
            self._waits[node] = note.why
        elif isinstance(note, Lined):
            self._lines[node.number, note.change.gateway] = note.change
        else:
            self._troubles[node] = note.trouble

    def has_cable(self, node: Node, peer: str) -> bool:
        """By that node's last word."""
        return peer in self._peers.get(node, ())

    def forget(self, killed: Action) -> None:
        self._lines = {
            line: change for line, change in self._lines.items() if line[0] not in killed.head_ends
        }

    def forget_notes(self, node: Node) -> None:
        """Call before all that a node says now. It may have restarted, and then takes nothing back."""
        self._waits.pop(node, None)
        self._troubles.pop(node, None)
        if node.kind == "head-end":
            self.forget(Action("kill", head_ends=(node.number,)))

    def look(self, frame: int, *, store_waits: bool, overdue: Container[Node] = ()) -> list[Ailment]:
        """Call often. While the store waits for somebody, that says all there is to say of its members.

        Nodes whose word is `overdue` may have died, so nothing counts against their cables.
        """
        passed_s, self._frame = (frame - self._frame) * self._world.mesh.radio.frame_ms / 1000, frame
        found = []
        for thing, ailment in (
            *self._cables(overdue),
            *self._slow_lines(),
            *self._recordings(),
            *self._waiting_head_ends(),
            *(member for member in self._members() if not store_waits),
        ):
            self._well_s[thing] = 0 if ailment else self._well_s.get(thing, 0) + passed_s
            if ailment is None:
                if self._well_s[thing] >= STEADY_S:
                    self._ailing_s.pop(thing, None)
                continue
            for_s = self._ailing_s[thing] = self._ailing_s.get(thing, -passed_s) + passed_s
            if for_s >= (self._member_grace_s if ailment.kind == "store member" else GRACE_S):
                found.append(ailment._replace(for_s=for_s))
        return found

    def _cables(self, overdue: Container[Node]) -> Iterator[tuple[_Thing, Ailment | None]]:
        world, sites = self._world, self._world.mesh.relays
        nodes = [Node("head-end", head_end_index) for head_end_index in world.working_head_ends()]
        nodes += [Node("controller", number) for number in sorted(world.working_controllers())]
        ends = [(node, f"{node.kind} {node.number}") for node in nodes if node not in overdue]
        gateways = [relay for relay in sorted(world.gateways) if world.relays[relay] is State.LIVE]
        cables = [(*end, f"gateway {relay}", relay) for end in ends for relay in gateways]
        for node, name, peer, gateway in (*cables, *((*a, b[1], None) for a, b in combinations(ends, 2))):
            at_head_end = node.kind == "head-end"
            on_record = at_head_end and is_among(peer, world.cut_off_from(node.number))
            if on_record or peer in self._peers.get(node, ()):
                yield (node, peer), None
            else:
                unfed = gateway if at_head_end and not self._has_any_head_end(peer) else None
                near = node.kind if at_head_end and len(world.head_ends) == 1 else name
                far = peer if gateway is None else f"gateway {sites[gateway].id}"
                yield (node, peer), Ailment("cable", f"{near} to {far}", unfed_gateway=unfed)

    def _has_any_head_end(self, gateway: str) -> bool:
        """Whichever of two has a cable to a gateway feeds it."""
        return any(
            self.has_cable(Node("head-end", index), gateway)
            and not is_among(gateway, self._world.cut_off_from(index))
            for index in self._world.working_head_ends()
        )

    def _slow_lines(self) -> Iterator[tuple[_Thing, Ailment | None]]:
        world = self._world
        for (head_end_index, gateway), change in self._lines.items():
            if head_end_index in world.working_head_ends() and world.relays[gateway] is State.LIVE:
                near = "head-end" if len(world.head_ends) == 1 else f"head-end {head_end_index}"
                name, thing = f"{near} to gateway {world.mesh.relays[gateway].id}", f"line {gateway}"
                ailment = None
                if change.state:
                    why = LINE_WORDS[change.state]
                    ailment = Ailment("line", name, why, state=change.state, line=(head_end_index, gateway))
                yield (Node("head-end", head_end_index), thing), ailment

    def _recordings(self) -> Iterator[tuple[_Thing, Ailment | None]]:
        for head_end_index in self._world.working_head_ends():
            trouble = self._troubles.get(node := Node("head-end", head_end_index))
            name = f"at head-end {head_end_index}" * (len(self._world.head_ends) > 1)
            yield (node, None), Ailment("recording", name, trouble) if trouble else None

    def _waiting_head_ends(self) -> Iterator[tuple[_Thing, Ailment | None]]:
        for head_end_index in self._world.working_head_ends():
            why = self._waits.get(node := Node("head-end", head_end_index))
            yield (node, "quorum"), Ailment("head-end", str(head_end_index), why) if why else None

    def _members(self) -> Iterator[tuple[_Thing, Ailment | None]]:
        """One that the loss of the others has left alone is not at fault until the store can be back."""
        has_majority = self._world.has_majority()
        for controller in sorted(self._world.working_controllers()):
            node = Node("controller", controller)
            trouble = self._troubles.get(node, "it has not started")
            if not has_majority and self._ailing_s.get((node, None), 0) < GRACE_S:
                self._alone_until[node] = self._frame + self._world.mesh.radio.frames(STEADY_S)
            if trouble and self._frame < self._alone_until.get(node, 0):
                continue
            yield (node, None), None if trouble is None else Ailment("store member", str(controller), trouble)
