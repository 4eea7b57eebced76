"""What each relay's viewers get: what the relay has, while a viewer server passes it on.

Two witnesses speak for a server. Its launcher says whether it runs, and each relay whether it reaches it.
"""

from collections import defaultdict, deque
from collections.abc import Callable, Iterable, Sequence

from lanterncast.emulator.faults.bookkeeping import Bookkeeping
from lanterncast.emulator.machines.keeper_messages import Trouble
from lanterncast.protocol.messages.accounts import BOARDS
from lanterncast.protocol.net.reporting import Serving
from lanterncast.record.record import RecordWriter
from lanterncast.tools.audit.outages import MAX_OUTAGE_S


class Service:
    def __init__(self, books: Bookkeeping, record: Callable[[], RecordWriter]) -> None:
        self._books, self._mesh, self._record = books, books.world.mesh, record
        self.received = [0] * len(self._mesh.relays)
        """The layers that each relay last said that it has."""
        self.served, self.served_since = list(self.received), list(self.received)
        self.unserved: set[int] = set()
        """The relays whose viewers have no server."""
        self.boards: dict[int, int] = {}
        """As `Boards.held`."""
        self._unconnected: set[int] = set()
        self._announced: dict[int, deque[tuple[int, int]]] = {}
        self._changed_at = list(self.received)
        """When each last joined or left `unserved`."""
        self._long_dark_until = 0

    def take_mesh(self) -> None:
        for each in (self.received, self.served, self.served_since, self._changed_at):
            each += [0] * (len(self._books.relays) - len(each))

    def hear_layers(self, relay: int, changes: Sequence[tuple[int, int, int]], now: int) -> None:
        """A relay tells of a change as it hands the picture over, which is a little before that is due."""
        self._record().serve([(frame, relay, *change) for frame, *change in changes])
        self._announced.setdefault(relay, deque()).extend((frame, layers) for frame, layers, _ in changes)
        self._take_due(relay, now)

    def _take_due(self, relay: int, now: int) -> None:
        announced = self._announced[relay]
        while announced and announced[0][0] <= now:
            frame, self.received[relay] = announced.popleft()
            if relay not in self.unserved:
                self._serve(relay, max(frame, self._changed_at[relay]), self.received[relay])
        if not announced:
            del self._announced[relay]

    def hear_line(self, note: Serving) -> None:
        (self._unconnected.discard if note.works else self._unconnected.add)(note.relay)
        if note.board:
            self.boards[note.relay] = note.board % BOARDS
        else:
            self.boards.pop(note.relay, None)

    def forget(self, frame: int, killed: int) -> None:
        self._unconnected.discard(killed)
        self._announced.pop(killed, None)
        self.boards.pop(killed, None)
        self.received[killed] = 0
        if self.served[killed]:
            self.served_since[killed], self.served[killed] = frame, 0

    def begin_frame(self, frame: int, troubles: Iterable[Trouble]) -> None:
        """A silence is noticed late, so it is dated back."""
        for relay in list(self._announced):
            self._take_due(relay, frame)
        since = dict.fromkeys(self._unconnected, frame)
        for trouble in troubles:
            if trouble.state == "stopped":
                since |= dict.fromkeys(trouble.relays, frame - self._mesh.radio.frames(trouble.for_s))
        changes: dict[tuple[int, bool], list[int]] = defaultdict(list)
        for relay in sorted(self.unserved ^ since.keys()):
            at = self._changed_at[relay] = max(since.get(relay, frame), self._changed_at[relay])
            changes[at, relay not in since].append(relay)
            if self.received[relay]:
                self._serve(relay, at, 0 if relay in since else self.received[relay])
        for (at, is_over), relays in changes.items():
            (self.unserved.difference_update if is_over else self.unserved.update)(relays)
            self._record().unserved(at, relays, is_over=is_over)

    def long_dark_after(self, frame: int, now: int) -> bool:
        """Whether a reachable relay may have been dark for longer than is promised, at some later frame."""
        reachable = self._books.world.reachable()
        return self._long_dark_until > frame or any(self._is_long_dark(relay, now) for relay in reachable)

    def _serve(self, relay: int, frame: int, layers: int) -> None:
        if self._is_long_dark(relay, frame):
            self._long_dark_until = max(self._long_dark_until, frame)
        self.served_since[relay], self.served[relay] = frame, layers

    def _is_long_dark(self, relay: int, frame: int) -> bool:
        """One that has never had video has been dark since the count began."""
        since = self.served_since[relay]
        dark_s = (frame - since) * self._mesh.radio.frame_ms / 1000 if since else self._books.at
        return not self.served[relay] and dark_s >= MAX_OUTAGE_S
