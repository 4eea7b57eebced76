"""What leases need besides, for radios behind backhaul that is slower than the mesh file says.

Only radios need a lease, so no other relay counts, and nor does a slow link that has a quick way round.
Every repair waits out a lease. So radios do not count whose video is too late to be played, or whose stamps
are later than the standard delay.
"""

import heapq
from collections.abc import Mapping, Set

from lanterncast.model.mesh import Link, Mesh, Way, link
from lanterncast.nodes.controller.cables import unfed_gateways
from lanterncast.nodes.relay.link_delay import QUEUE_HEADROOM
from lanterncast.protocol.messages.leases import CABLE_FRAMES
from lanterncast.video.stream.picture import DELAY_S


class LateStamps:
    def __init__(self) -> None:
        self.frames = 0
        self._seen: tuple[object, ...] = (None, None, None)

    def review(self, mesh: Mesh, slower: Mapping[Way, int], down: Set[Link], delay_frames: int) -> None:
        """`slower` has the ways' real delays in ms. The first three are new objects when they change."""
        if all(new is old for new, old in zip((mesh, slower, down), self._seen, strict=True)):
            return
        self._seen, self.frames = (mesh, slower, down), 0
        on_air = [relay for relay in mesh.backhaul_at if mesh.neighbours[relay]] if slower else []
        if on_air:
            real, filed = _arrivals_ms(mesh, slower, down), _arrivals_ms(mesh, {}, down)
            lateness_s = ((real[relay] - filed[relay]) / 1000 for relay in on_air if relay in real)
            delay_s = delay_frames * mesh.radio.frame_ms / 1000 or DELAY_S
            latest_s = min(DELAY_S, QUEUE_HEADROOM * delay_s)  # Senders overstate a queue by that.
            frames = mesh.radio.frames(max((s for s in lateness_s if s <= latest_s), default=0))
            self.frames = frames + -frames % CABLE_FRAMES


def _arrivals_ms(mesh: Mesh, slower: Mapping[Way, int], down: Set[Link]) -> dict[int, float]:
    """By the quickest way from a gateway, counting only backhaul."""
    arrivals: dict[int, float] = {}
    queue = [(0.0, gateway) for gateway in sorted(set(mesh.gateways) - unfed_gateways(mesh, down))]
    while queue:
        at_ms, sender = heapq.heappop(queue)
        if sender in arrivals:
            continue
        arrivals[sender] = at_ms
        for relay in mesh.neighbours[sender]:
            if link(sender, relay) not in down:
                heapq.heappush(queue, (at_ms, relay))
        for relay, each in mesh.backhaul_at.get(sender, {}).items():
            if each.name not in down:
                heapq.heappush(queue, (at_ms + slower.get((sender, relay), each.delay_ms), relay))
    return arrivals
