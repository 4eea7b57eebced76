"""The head-ends' processes: each production state machine with its source and its cables."""

import random
from collections.abc import Callable, Iterable
from functools import partial

from lanterncast.emulator.simulation import costs
from lanterncast.emulator.simulation.agenda import Agenda, Process
from lanterncast.model.world import Action, World
from lanterncast.nodes.head_end.line_watch import LineWatch
from lanterncast.nodes.head_end.lines import Mail
from lanterncast.nodes.head_end.paired_station import open_station
from lanterncast.nodes.head_end.station import Station
from lanterncast.protocol.messages.cable import CONTROLLER, HEAD_END, Message, Report, is_among
from lanterncast.protocol.messages.cadence import feed_every_frames, has_slow_cables
from lanterncast.record.lines import LineChange
from lanterncast.video.encoding.synthetic import SyntheticSource
from lanterncast.video.stream.packets import PictureRow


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
        """By index and gateway, the tick at which a report first found that cable cut."""
        self._nodes = [
            _Node(LineWatch(self._mesh, head_end_index)) for head_end_index in range(len(world.head_ends))
        ]
        for head_end_index, node in enumerate(self._nodes):
            self._boot(head_end_index, node)

    def __getitem__(self, head_end_index: int) -> Station | None:
        running = self._nodes[head_end_index].running
        return running[0] if running else None

    @property
    def answering(self) -> list[bool]:
        """For each, whether the controllers can reach it."""
        working = self._world.working_head_ends()
        return [
            head_end_index in working and node.running is not None
            for head_end_index, node in enumerate(self._nodes)
        ]

    def tick(self) -> list[PictureRow]:
        rows = []
        for head_end_index, node in enumerate(self._nodes):
            if node.live and node.running:
                station, source = node.running
                for request in station.take_keyframe_requests():
                    source.request_keyframe(request)
                if (ladder := station.ladder) is None:
                    node.awake_frame = self.frame + self._mesh.radio.frames(costs.ENCODER_WAKE_S)
                pictures = (
                    source.pictures(self.frame, ladder) if ladder and self.frame >= node.awake_frame else ()
                )
                self._post(head_end_index, station.tick(self.frame, pictures))
                rows += station.take_rows()
                for change in node.lines.look(self.frame, active=station.head_end is not None):
                    self._on_line(head_end_index, change)
                if station.head_end:
                    if head_end_index != self.active:
                        self._on_takeover(self.frame, head_end_index)
                    self.active = head_end_index
                    self.running_epoch = station.head_end.running_epoch or self.running_epoch
        return rows

    def deliver(self, sender: str, message: Message) -> None:
        """To each head-end that has a cable from `sender`. A report goes round a cut, once it is noticed."""
        for head_end_index, node in enumerate(self._nodes):
            if not node.running or sender == f"{HEAD_END} {head_end_index}":
                continue
            hear = partial(
                node.run, partial(self._hear, head_end_index, node.running[0], message), droppable=True
            )
            if not is_among(sender, self._world.cut_off_from(head_end_index)):
                self._cut_at.pop((head_end_index, sender), None)
                hear()
            elif isinstance(message, Report) and self._has_way_round(sender, head_end_index):
                cut_at = self._cut_at.setdefault((head_end_index, sender), self._agenda.now)
                cut_s = (self._agenda.now - cut_at) * self._mesh.radio.frame_ms / 1000
                is_slow = has_slow_cables(feed_every_frames(self._world.mesh), self._mesh.radio)
                detour_s = costs.SLOW_DETOUR_S if is_slow else costs.DETOUR_S
                self._agenda.after(max(0, detour_s - cut_s) + costs.CABLE_S, hear)

    def carry_out(self, action: Action) -> None:
        """Call after the world has taken the action."""
        for node in self._nodes if action.do == "hand_over" else ():
            if node.running:
                node.run(node.running[0].hand_over)
        for head_end_index in action.head_ends:
            node = self._nodes[head_end_index]
            if action.do == "restart":
                node = self._nodes[head_end_index] = _Node(LineWatch(self._mesh, head_end_index))
                self._agenda.after(
                    costs.HEAD_END_START_S, partial(node.run, partial(self._boot, head_end_index, node))
                )
            elif action.do in ("kill", "pause", "resume"):
                {"kill": node.kill, "pause": node.pause, "resume": node.resume}[action.do]()

    def _has_way_round(self, gateway: str, head_end_index: int) -> bool:
        """For a report, as `net.routes` finds it: through a controller, or through the other head-end."""
        world, cut = self._world, self._world.cut_off_from(head_end_index)
        others = (
            other for other, answers in enumerate(self.answering) if answers and other != head_end_index
        )
        return bool(CONTROLLER not in cut and world.working_controllers()) or (
            HEAD_END not in cut and any(not is_among(gateway, world.cut_off_from(other)) for other in others)
        )

    def _boot(self, head_end_index: int, node: _Node) -> None:
        mesh, frame, nonce = self._mesh, self.frame, self._chance.randrange(1, 1 << 62)
        first_picture = frame and frame + mesh.radio.frames(costs.ENCODER_START_S)
        node.running = (
            open_station(
                mesh,
                nonce,
                frame,
                head_end_index=head_end_index,
                head_end_count=len(self._nodes),
                controllers=len(self._world.controllers),
            ),
            SyntheticSource(mesh.radio, mesh.layers, first_picture, nonce),
        )

    def _hear(self, head_end_index: int, station: Station, message: Message) -> None:
        self._nodes[head_end_index].lines.hear(message)
        self._post(head_end_index, station.hear(message))

    def _post(self, head_end_index: int, mail: Iterable[Mail]) -> None:
        for to, message in mail:
            self._agenda.after(costs.CABLE_S, partial(self._arrive, head_end_index, to, message))

    def _arrive(self, head_end_index: int, to: str, message: Message) -> None:
        cut = self._world.cut_off_from(head_end_index)
        if is_among(to, cut):
            return
        if is_among(to, (CONTROLLER,)):
            self._to_controllers(to, message)
        elif to == HEAD_END:
            self.deliver(f"{HEAD_END} {head_end_index}", message)
        else:
            for gateway in self._world.mesh.gateways_ever:
                if is_among(name := f"gateway {gateway}", (to,)) and name not in cut:
                    self._to_gateway(gateway, message)
