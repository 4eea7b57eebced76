"""The people watching at one relay, and how many layers each one's link is trusted with.

Invariant: nothing here waits for a viewer, and what is queued for one is bounded by the times below.
"""

from collections.abc import Callable, Sequence
from dataclasses import dataclass

from lanterncast.nodes.relay.viewers.news import MAX_WAITING_PICTURES
from lanterncast.nodes.relay.viewers.outlet import Outlet
from lanterncast.nodes.relay.viewers.picture_cache import Picture
from lanterncast.nodes.relay.viewers.showing import Muxer, Place, Showing

BASE_ONLY_AFTER_S = 0.5
SKIP_AFTER_S = 2.0
DROP_AFTER_S = 10.0
"""What happens to a viewer whose socket has not been able to take all that it was sent for so long."""
TRY_HIGHER_AFTER_S, LONGEST_WAIT_S = 10.0, 160.0
"""The wait before a layer more is tried doubles each time that a try fails."""
FRESH_PICTURES = 10
"""A newcomer starts from the last keyframe. If it has missed more pictures, it gets only their base."""
STALE_S = 0.6
"""With no picture for so long, the stream has broken, and a newcomer waits for the next keyframe."""


@dataclass(eq=False, slots=True)
class Viewer:
    outlet: Outlet
    access_point: int
    """Its position among this relay's."""
    wants: int
    place: Place
    ceiling: int
    """The most layers that its link is trusted with."""
    takes_text: bool = False
    """Its page has asked for notices and captions."""
    clear_at_s: float = 0.0
    """When its socket last had nothing queued."""
    stepped_at_s: float = 0.0
    trying: bool = False
    """Its ceiling's last step was up."""
    wait_s: float = TRY_HIGHER_AFTER_S

    def most_layers(self, now_s: float) -> int:
        if not self.outlet.backlog:
            self.clear_at_s = now_s
        elif (behind_s := now_s - self.clear_at_s) > BASE_ONLY_AFTER_S:
            if self.place.layers > 1:
                self.ceiling = self.place.layers - 1
                failed = self.trying and now_s - self.stepped_at_s < LONGEST_WAIT_S
                self.wait_s = min(2 * self.wait_s, LONGEST_WAIT_S) if failed else TRY_HIGHER_AFTER_S
            self.stepped_at_s, self.trying = now_s, False
            return min(self.place.layers, 1) if behind_s < SKIP_AFTER_S else 0
        if self.ceiling >= self.wants:
            return self.wants
        if now_s - self.stepped_at_s > self.wait_s:
            self.wait_s = TRY_HIGHER_AFTER_S if self.trying else self.wait_s
            self.ceiling, self.stepped_at_s, self.trying = self.ceiling + 1, now_s, True
        return self.ceiling

    def send(self, showing: Showing, most: int) -> None:
        self.place, data = showing.after(self.place, most)
        if data:
            self.outlet.write(data)

    def is_skipped(self, now_s: float) -> bool:
        """Whether it is so far behind that it is sent nothing."""
        return bool(self.outlet.backlog) and now_s - self.clear_at_s >= SKIP_AFTER_S

    def is_stalled(self, now_s: float) -> bool:
        if not self.outlet.backlog:
            self.clear_at_s = now_s
        return now_s - self.clear_at_s > DROP_AFTER_S


class Audience:
    def __init__(self, muxer: Muxer, on_viewers: Callable[[int, Sequence[int]], None]) -> None:
        self.viewers: set[Viewer] = set()
        self._muxer, self._layer_count = muxer, muxer.layer_count
        self._on_viewers = on_viewers
        self._counts: dict[int, list[int]] = {}
        self._fresh: list[Picture] = []
        """The last keyframe and the pictures since."""
        self._fresh_until_s = 0.0
        self._welcome: Showing | None = None

    def join(self, viewer: Viewer, now_s: float) -> None:
        self._count(viewer, 1)
        viewer.clear_at_s = now_s
        self.viewers.add(viewer)
        if now_s <= self._fresh_until_s:
            self._welcome = self._welcome or Showing(self._fresh, self._muxer, now_s)
            viewer.send(self._welcome, viewer.wants if len(self._fresh) <= FRESH_PICTURES else 1)

    def since_keyframe(self, now_s: float) -> Sequence[Picture]:
        return self._fresh if now_s <= self._fresh_until_s else ()

    def leave(self, viewer: Viewer) -> None:
        self.viewers.remove(viewer)
        self._count(viewer, -1)

    def change(self, viewer: Viewer, wants: int) -> None:
        """The page asks for more only when it has measured its link, so it is trusted afresh."""
        self._counts[viewer.access_point][viewer.wants - 1] -= 1
        if wants > viewer.wants:
            viewer.ceiling = self._layer_count
        viewer.wants = wants
        self._count(viewer, 1)

    def forget_pictures(self) -> None:
        self._fresh, self._welcome = [], None

    def show(self, pictures: Sequence[Picture], now_s: float) -> None:
        for picture in pictures:
            if picture.keyframe or len(self._fresh) == MAX_WAITING_PICTURES:
                self._fresh = []
            self._fresh.append(picture)
            self._fresh_until_s = now_s + STALE_S
        showing, self._welcome = Showing(pictures, self._muxer, now_s), None
        for viewer in self.viewers:
            viewer.send(showing, viewer.most_layers(now_s))

    def _count(self, viewer: Viewer, change: int) -> None:
        self.count(viewer.access_point, viewer.wants, change)

    def count(self, access_point: int, wants: int, change: int) -> None:
        counts = self._counts.setdefault(access_point, [0] * self._layer_count)
        counts[wants - 1] += change
        self._on_viewers(access_point, tuple(counts))
