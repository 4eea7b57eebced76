"""What a real head-end's feeds say of a step of the wall clocks, from format 2 on (`net.own_time`).

Running nodes keep the old time through a step, and a gateway with no radio that starts later takes it from
the feed. That is not exact enough for a radio. So where a radio has to go by its wall clock, the feed has
every gateway follow the step instead, which interrupts the show.
"""

from collections.abc import Set

from msgspec.structs import replace

from lanterncast.model.mesh import Mesh
from lanterncast.protocol.messages.cable import GATEWAY, Commit, Feed, Report, kind_of
from lanterncast.protocol.messages.formats import SECOND
from lanterncast.protocol.net.clocks import Clock
from lanterncast.protocol.net.own_time import DOUBT_S, TOLERANCE_S


class WallTime:
    def __init__(self, mesh: Mesh, clock: Clock) -> None:
        self._mesh, self._clock = mesh, clock
        self._waiting: dict[int, int] = {}
        """The gateways that are off the air on the wall clock's time, each with when it last said so."""

    def hear(self, report: Report) -> None:
        """Takes every report, even one from the future."""
        if not report.epoch:
            frame, tolerance_frames = self._clock.frame, max(2, self._mesh.radio.frames(TOLERANCE_S))
            if abs(report.frame - frame - self._clock.wall_ahead_frames) <= tolerance_frames:
                self._waiting[report.gateway] = frame

    def noted_in(self, feed: Feed, commit: Commit | None, reached: Set[str]) -> Feed:
        if not commit or commit.orders.format < SECOND:
            return feed
        mesh, frames = commit.orders.mesh_in(self._mesh), self._clock.wall_ahead_frames
        if _has_mixed_roofs(mesh) or self._has_waiting_radio(mesh, reached):
            return replace(feed, wall_ahead=frames)
        return replace(feed, stepped=frames) if frames else feed

    def _has_waiting_radio(self, mesh: Mesh, reached: Set[str]) -> bool:
        """A gateway that is alone needs to agree with nobody."""
        since = self._clock.frame - mesh.radio.frames(DOUBT_S)
        self._waiting = {gateway: at for gateway, at in self._waiting.items() if at > since}
        has_radio = any(gateway in mesh.gateways and mesh.neighbours[gateway] for gateway in self._waiting)
        return has_radio and sum(kind_of(name) == GATEWAY for name in reached) > 1


def _has_mixed_roofs(mesh: Mesh) -> bool:
    """Those with both radio and backhaul always go by their wall clocks, unless they are gateways."""
    return any(mesh.neighbours[relay] and not mesh.relays[relay].gateway for relay in mesh.backhaul_at)
