"""For whom a head-end waits, when it may not safely feed the gateways.

It only listens, and bears on nothing but what the operator is told.
"""

from collections.abc import Set

from lanterncast.model.mesh import Mesh
from lanterncast.nodes.head_end.fallback_rescue import WAIT_S
from lanterncast.nodes.head_end.head_end import HeadEnd
from lanterncast.nodes.head_end.peer import Peer
from lanterncast.protocol.messages.cable import GATEWAY, HEAD_END, Detour, Grant, Message, Word
from lanterncast.protocol.messages.tenure import Arbiters


class WaitWatch:
    def __init__(self, mesh: Mesh, head_end_index: int, controllers: int, *, paired: bool = True) -> None:
        self._paired, self._patience_frames = paired, mesh.radio.frames(2 * WAIT_S)
        self._arbiters, self._head_end_index = Arbiters.of(mesh, controllers), head_end_index
        self._peer, self._frame = Peer(self._arbiters), 0
        self._gateway_ids = {f"{GATEWAY} {relay}": mesh.relays[relay].id for relay in mesh.gateways}

    def hear(self, message: Message) -> None:
        match message:
            case Detour(self._head_end_index, inner):
                self.hear(inner)
            case Grant() if message.head_end_index == self._head_end_index:
                self._peer.hear_grant(message, self._frame)
                if message.legacy and message.legacy.removals.frame > self._arbiters.removals.frame:
                    self._arbiters = self._arbiters._replace(removals=message.legacy.removals)
            case Word():
                self._peer.hear_word(message, self._frame, direct=True)

    def look(self, frame: int, head_end: HeadEnd | None) -> str | None:
        """Call in every frame. `head_end` is None while it stands by."""
        if head_end and not self._paired:
            return self._look_alone(head_end)
        self._frame, arbiters, peer = frame, self._arbiters, self._peer
        answering = {f"{HEAD_END} {self._head_end_index}", *peer.gateways(frame), *peer.controllers(frame)}
        if (
            head_end
            and head_end.may_stop_the_gap
            and head_end.fallback_rescue
            and head_end.fallback_rescue.lessor
        ):
            return None
        if head_end and not (head_end.legacy or arbiters.has_majority(answering)):
            silent = self._named(arbiters.controllers - answering)
            return f"only most controllers can tell it the newest epoch, and it does not hear {silent}"
        if not (head_end or peer.word(frame) or arbiters.is_quorum(answering, self._head_end_index)):
            silent = self._named(
                (arbiters.gateways | arbiters.controllers) - answering - arbiters.removals.gone
            )
            return f"it has no quorum, as it does not hear {HEAD_END} {1 - self._head_end_index}, {silent}"
        return None

    def _look_alone(self, head_end: HeadEnd) -> str | None:
        self._patience_frames -= 1
        if self._patience_frames > 0 or not head_end.fallback_rescue or head_end.fallback_rescue.lessor:
            return None
        unsure = self._named(self._arbiters.gateways - head_end.fallback_rescue.vouched) or "an added gateway"
        return f"only most controllers can tell it the newest epoch, since {unsure} cannot vouch for that"

    def _named(self, arbiters: Set[str]) -> str:
        ids = self._gateway_ids
        return ", ".join(f"{GATEWAY} {ids[name]}" if name in ids else name for name in sorted(arbiters))
