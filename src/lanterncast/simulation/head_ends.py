"""The head-ends' processes: each production state machine with its source and its cables."""

import random
from collections.abc import Callable, Iterable
from functools import partial

from lanterncast.encoding.synthetic import SyntheticSource
from lanterncast.head_end.line_watch import LineWatch
from lanterncast.head_end.lines import Mail
from lanterncast.head_end.station import Station, open_station
from lanterncast.model.world import Action, World
from lanterncast.record.lines import LineChange
from lanterncast.simulation import costs
from lanterncast.simulation.agenda import Agenda, Process
from lanterncast.stream.packets import PictureRow
from lanterncast.wire.cable import CONTROLLER, HEAD_END, Message, Report, is_among


class _Node(Process):
    running: tuple[Station, SyntheticSource] | None = None
    """None while the process starts."""
    awake_frame = 0

    def __init__(self, lines: LineWatch) -> None:
        super().__init__()
        self.lines = lines


class HeadEnds:
    def __init__(
        self,
        world: World,
        agenda: Agenda,
        chance: random.Random,
        *,
        to_controllers: Callable[[str, Message], None],
        to_gateway: Callable[[int, Message], None],
        on_line: Callable[[int, LineChange], None],
        on_takeover: Callable[[int, int], None],
    ) -> None:
        self.frame = 0
        self.active = 0
        """The last to have been so, even if it has since died."""
        self.running_epoch, self._on_takeover = 0, on_takeover
        self._world, self._mesh, self._agenda, self._chance = world, world.mesh, agenda, chance
        self._to_controllers, self._to_gateway, self._on_line = to_controllers, to_gateway, on_line
        self._cut_at: dict[tuple[int, str], int] = {}
        """By seat and gateway, the tick at which a report first found that cable cut."""
        self._nodes = [_Node(LineWatch(self._mesh, seat)) for seat in range(len(world.head_ends))]
        for seat, node in enumerate(self._nodes):
            self._boot(seat, node)

    def __getitem__(self, seat: int) -> Station | None:
        running = self._nodes[seat].running
        return running[0] if running else None

    @property
    def answering(self) -> list[bool]:
        """For each, whether the controllers can reach it."""
        working = self._world.working_head_ends()
        return [seat in working and node.running is not None for seat, node in enumerate(self._nodes)]

    def tick(self) -> list[PictureRow]:
        rows = []
        for seat, node in enumerate(self._nodes):
            if node.live and node.running:
                station, source = node.running
                for request in station.take_keyframe_requests():
                    source.request_keyframe(request)
                if (ladder := station.ladder) is None:
                    node.awake_frame = self.frame + self._mesh.radio.frames(costs.ENCODER_WAKE_S)
                pictures = (
                    source.pictures(self.frame, ladder) if ladder and self.frame >= node.awake_frame else ()
                )
                self._post(seat, station.tick(self.frame, pictures))
                rows += station.take_rows()
                for change in node.lines.look(self.frame, active=station.head_end is not None):
                    self._on_line(seat, change)
                if station.head_end:
                    if seat != self.active:
                        self._on_takeover(self.frame, seat)
                    self.active = seat
                    self.running_epoch = station.head_end.running_epoch or self.running_epoch
        return rows

    def deliver(self, sender: str, message: Message) -> None:
        """To each head-end that has a cable from `sender`. A report goes round a cut, once it is noticed."""
        for seat, node in enumerate(self._nodes):
            if not node.running or sender == f"{HEAD_END} {seat}":
                continue
            hear = partial(node.run, partial(self._hear, seat, node.running[0], message), droppable=True)
            if not is_among(sender, self._world.cut_off_from(seat)):
                self._cut_at.pop((seat, sender), None)
                hear()
            elif isinstance(message, Report) and self._has_way_round(sender, seat):
                cut_at = self._cut_at.setdefault((seat, sender), self._agenda.now)
                cut_s = (self._agenda.now - cut_at) * self._mesh.radio.frame_ms / 1000
                self._agenda.after(max(0, costs.DETOUR_S - cut_s) + costs.CABLE_S, hear)

    def carry_out(self, action: Action) -> None:
        """Call after the world has taken the action."""
        for node in self._nodes if action.do == "hand_over" else ():
            if node.running:
                node.run(node.running[0].hand_over)
        for seat in action.head_ends:
            node = self._nodes[seat]
            if action.do == "restart":
                node = self._nodes[seat] = _Node(LineWatch(self._mesh, seat))
                self._agenda.after(costs.HEAD_END_START_S, partial(node.run, partial(self._boot, seat, node)))
            elif action.do in ("kill", "pause", "resume"):
                {"kill": node.kill, "pause": node.pause, "resume": node.resume}[action.do]()

    def _has_way_round(self, gateway: str, seat: int) -> bool:
        """For a report, as `net.routes` finds it: through a controller, or through the other head-end."""
        world, cut = self._world, self._world.cut_off_from(seat)
        others = (other for other, answers in enumerate(self.answering) if answers and other != seat)
        return bool(CONTROLLER not in cut and world.working_controllers()) or (
            HEAD_END not in cut and any(not is_among(gateway, world.cut_off_from(other)) for other in others)
        )

    def _boot(self, seat: int, node: _Node) -> None:
        mesh, frame, nonce = self._mesh, self.frame, self._chance.randrange(1, 1 << 62)
        first_picture = frame and frame + mesh.radio.frames(costs.ENCODER_START_S)
        node.running = (
            open_station(
                mesh,
                nonce,
                frame,
                seat=seat,
                seats=len(self._nodes),
                controllers=len(self._world.controllers),
            ),
            SyntheticSource(mesh.radio, mesh.layers, first_picture, nonce),
        )

    def _hear(self, seat: int, station: Station, message: Message) -> None:
        self._nodes[seat].lines.hear(message)
        self._post(seat, station.hear(message))

    def _post(self, seat: int, mail: Iterable[Mail]) -> None:
        for to, message in mail:
            self._agenda.after(costs.CABLE_S, partial(self._arrive, seat, to, message))

    def _arrive(self, seat: int, to: str, message: Message) -> None:
        cut = self._world.cut_off_from(seat)
        if is_among(to, cut):
            return
        if is_among(to, (CONTROLLER,)):
            self._to_controllers(to, message)
        elif to == HEAD_END:
            self.deliver(f"{HEAD_END} {seat}", message)
        else:
            for gateway in self._world.mesh.gateways_ever:
                if is_among(name := f"gateway {gateway}", (to,)) and name not in cut:
                    self._to_gateway(gateway, message)
