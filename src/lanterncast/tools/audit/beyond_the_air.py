"""What went wrong beyond the air: head-ends' lines, controllers' disks, and viewer servers."""

from collections import defaultdict
from collections.abc import Iterator
from typing import TypeVar

import msgspec
from msgspec import Struct

from lanterncast.model.errors import UserError
from lanterncast.model.mesh import Mesh
from lanterncast.record.lines import LineState
from lanterncast.tools.audit.events import frame_of
from lanterncast.tools.audit.extent import Extent
from lanterncast.tools.audit.history import History
from lanterncast.tools.audit.housing import Housing
from lanterncast.tools.audit.report import SlowLine
from lanterncast.tools.audit.spans import Span, Steps, at_least, intersect, lasting, stacked, subtract, union
from lanterncast.tools.audit.spool import Service

T = TypeVar("T")


class _Unserved(Struct):
    relays: list[str]
    unserved: bool


class _Line(Struct):
    head_end: int
    gateway: str
    state: LineState | None


class _Disk(Struct):
    controller: int
    trouble: str | None


class _Takeover(Struct):
    head_end: int


def takeovers(extent: Extent) -> Steps:
    """The active head-end from each frame on."""
    return sorted((frame, line.head_end) for _, frame, line in _read(extent, "takeovers.jsonl", _Takeover))


def without_disks(extent: Extent, history: History) -> list[Span]:
    """When the controllers had a majority only with those whose disks, by their own word, took no writes."""
    failed, steps, found = frozenset[int](), [], []
    for _, frame, line in _read(extent, "disks.jsonl", _Disk):
        failed = failed | {line.controller} if line.trouble else failed - {line.controller}
        steps.append((frame, failed))
    for since, until, failed in lasting(steps):
        for start, end, now in lasting(history.situations) if failed else ():
            if now.majority and 2 * len(now.controllers - failed) <= history.controllers:
                found += intersect([(since, until)], [(start, end)])
    return union(found)


class Servers:
    """When each relay's viewers had no server, so that they got nothing whatever it received."""

    def __init__(self, extent: Extent, mesh: Mesh) -> None:
        self._mesh, steps = mesh, defaultdict(list)
        for place, frame, line in _read(extent, "unserved.jsonl", _Unserved):
            for name in line.relays:
                if name not in mesh.relay_index:
                    raise UserError(f"{place}: the mesh has no relay {name!r}")
                steps[mesh.relay_index[name]].append((frame, int(line.unserved)))
        self.down: list[list[Span]] = [at_least(steps[relay], 1) for relay in range(len(mesh.relays))]

    def pass_on(self, service: Service) -> Service:
        """What viewers got of what the relays had."""
        if not any(self.down):
            return service
        passed, layers = Service(len(self.down), 2), range(1, len(self._mesh.layers) + 1)
        for relay, (steps, down) in enumerate(zip(service, self.down, strict=True)):
            passed.add(
                relay, stacked([subtract(at_least(steps, k), down) for k in layers]) if down else steps
            )
        return passed

    def cost_ap_s(self, service: Service, counted: Span, housing: Housing) -> float:
        """The darkness at relays that had the base layer."""
        frames = sum(
            (end - start) * len(points)
            for relay, down in enumerate(self.down)
            if down
            for span in intersect(intersect(down, [counted]), at_least(service[relay], 1))
            for start, end, points in housing.divide(relay, span)
        )
        return round(frames * self._mesh.radio.frame_ms / 1000, 3)


class Lines:
    """Those that a head-end called slow. That is only its own word, so it is reported and excuses nothing."""

    def __init__(self, extent: Extent, history: History) -> None:
        self._frame_s = history.mesh.radio.frame_ms / 1000
        steps: dict[tuple[int, str], list[tuple[int, _Line | None]]] = defaultdict(list)
        for _, frame, line in _read(extent, "lines.jsonl", _Line):
            steps[line.head_end, line.gateway].append((frame, line))
        self._spans: dict[tuple[int, str, LineState], list[Span]] = defaultdict(list)
        for (head_end_index, gateway), own in steps.items():
            own += [
                (f, None)
                for f, done in history.besides_loss.values()
                if done.do == "kill" and head_end_index in done.head_ends
            ]
            for start, end, held in lasting(sorted(own, key=lambda step: step[0])):
                if held and held.state:
                    self._spans[head_end_index, gateway, held.state].append((start, end))

    def slow(self, counted: Span) -> list[SlowLine]:
        return [
            SlowLine(*line, spans[0][0], round(sum(end - start for start, end in spans) * self._frame_s, 3))
            for line, all_spans in self._spans.items()
            if (spans := intersect(union(all_spans), [counted]))
        ]


def _read(extent: Extent, name: str, kind: type[T]) -> Iterator[tuple[str, int, T]]:
    for place, fields in extent.lines(name):
        try:
            yield place, frame_of(fields, place), msgspec.convert(fields, kind)
        except msgspec.ValidationError as error:
            raise UserError(f"{place}: {error}") from error
