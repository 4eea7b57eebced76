"""What a relay says about itself, and when: its links, its want of video, and its access points' asks.

Radios acknowledge facts hop by hop, but one that dies takes some with it. So each subject is said when it
changes, again after longer and longer gaps, and then afresh every `REFRESH_S`.
"""

from collections.abc import Sequence
from dataclasses import dataclass

from lanterncast.model.mesh import Radio
from lanterncast.model.world import asks_of
from lanterncast.nodes.relay.neighbours import Neighbours
from lanterncast.protocol.mac.radio import ALERT, FACT, NOBODY
from lanterncast.protocol.messages.cable import (
    DARK_S,
    OVERDUE_S,
    Light,
    LinkState,
    ReleaseFact,
)
from lanterncast.protocol.messages.facts import (
    CAPACITY_BODY,
    CAPACITY_PAGES,
    DELAYED_BODY,
    KEY_BODY,
    KEY_PAGE,
    PAGE_LINKS,
    RELEASE_PAGE,
    ask_summary,
    head,
    link_byte,
    release_summary,
)
from lanterncast.protocol.messages.notes import ASKS, FINDING, LINKS, RELEASE

FIRST_REPEAT_FRAMES, REPEAT_GROWTH = 12, 4
"""Only urgent news is repeated so soon."""
REFRESH_S = 10
STRAIN_EVERY_S, STRAIN_ALERTS = 1.0, 2
"""A strained relay says so afresh this often, and so many times as an alert."""

_NEVER = 1 << 60


@dataclass(slots=True)
class _Subject:
    due_frame: int = 0
    alerts: int = 0
    """For how many more times it is urgent."""
    turned: bool = False
    """One of its links has gone down or come back since it was last said. Every plan rests on such news."""
    gap_frames: int = 0
    """Since it was last said, or 0 if it is news."""
    frame: int = 0
    repeats: int = 0
    finding: bytes = b""
    """The body, if it is one."""


class Reports:
    def __init__(
        self, radio: Radio, relay: int, neighbours: Neighbours, asks: Sequence[int], layer_count: int
    ) -> None:
        self.asks = list(asks)
        self._relay, self._neighbours, self._layer_count = relay, neighbours, layer_count
        self._default_asks = tuple(asks)
        self._viewers = [0] * len(asks)
        self._refresh_frames = radio.frames(REFRESH_S)
        self._pages = max(1, -(-len(neighbours.relays) // PAGE_LINKS))
        self._subjects = [_Subject() for _ in range(self._pages + bool(asks))]
        """Each page of links, then the asks."""
        self._dark_frames, self._overdue_frames = radio.frames(DARK_S), radio.frames(OVERDUE_S)
        self._light = self._said_light = Light.LIT
        self._strained, self._feeder = False, NOBODY
        self._strain_frames, self._strain_due, self._strain_words = radio.frames(STRAIN_EVERY_S), 0, 0
        self._unserved_from = 0
        """The earliest that its viewers can have been waiting, while it was in touch."""
        self.due_frame = 0
        self.release: ReleaseFact | None = None
        """What it states that it runs, on a real roof."""
        self._release_subject, self._joined_frame, self._frame_s = _Subject(), 0, radio.frame_ms / 1000
        self._is_refused = False
        self._findings: dict[int, _Subject] = {}
        """By page."""
        self._thin_ends: list[int] = []
        """The far end of each backhaul link that has ever been found thin or slow."""

    @property
    def is_overdue(self) -> bool:
        return self._light is Light.OVERDUE

    @property
    def alert_frame(self) -> int:
        """When something urgent is next due. The rest can wait for a wake."""
        frame = _NEVER
        for subject in self._subjects:
            frame = min(frame, subject.due_frame) if subject.alerts else frame
        for subject in self._findings.values():
            frame = min(frame, subject.due_frame) if subject.alerts else frame
        return frame

    def set_access_points(self, asks: Sequence[int]) -> None:
        self.asks[:], self._default_asks, self._viewers = asks, tuple(asks), [0] * len(asks)
        self._subjects = [*self._subjects, _Subject()][: self._pages + bool(asks)]
        if asks:
            self._mark(self._pages, 0, alerts=0)

    def note_neighbours(self) -> None:
        """Call when there are more. The asks' subject follows the last page."""
        while self._pages * PAGE_LINKS < len(self._neighbours.relays):
            self._subjects.insert(self._pages, _Subject())
            self._pages += 1
            for page in range(self._pages - 1, len(self._subjects)):
                self._mark(page, 0, alerts=0)

    def set_viewers(self, access_point: int, counts: Sequence[int]) -> bool:
        """Says whether the access point's ask has changed."""
        ask = min(asks_of(counts, self._default_asks[access_point]), self._layer_count)
        changed = ask != self.asks[access_point]
        self.asks[access_point], self._viewers[access_point] = ask, sum(counts)
        if changed:
            self._mark(self._pages, 0, alerts=0)
        return changed

    def start_afresh(self, frame: int) -> None:
        """Call while out of touch."""
        self._unserved_from = frame
        for subject in range(len(self._subjects)):
            self._mark(subject, 0, alerts=subject == 0)

    def note_refusal(self, frame: int, is_refused: bool) -> None:
        """While it cannot read the format in use it calls its links down, so that no plan leans on it."""
        if is_refused != self._is_refused:
            self._is_refused = is_refused
            for page in range(self._pages):
                self._mark(page, frame, alerts=2)

    def note_strain(self, frame: int, strained: bool, feeder: int) -> None:
        """Call while in touch. If a `feeder` is the cause, news of its link is urgent."""
        self._strained, self._feeder = strained, feeder
        if strained and frame >= self._strain_due:
            words = self._strain_words * (frame < self._strain_due + self._strain_frames)
            self._strain_due, self._strain_words = frame + self._strain_frames, words + 1
            place = self._neighbours.relays.index(feeder) if feeder in self._neighbours.relays else 0
            self._mark(place // PAGE_LINKS, frame, alerts=words < STRAIN_ALERTS)

    def note_capacity(self, frame: int, far: int, layers: int, delay_ms: int = 0) -> None:
        """Takes the fields of a `CapacityFact`."""
        self._thin_ends += [far] * (far not in self._thin_ends)
        page = CAPACITY_PAGES[self._thin_ends.index(far) % len(CAPACITY_PAGES)]
        body = DELAYED_BODY.pack(far, layers, delay_ms) if delay_ms else CAPACITY_BODY.pack(far, layers)
        self._find(page, frame, body, alerts=1)

    def note_key(self, frame: int, serial: int) -> None:
        """It states that `KeyFact.serial` from now on, or with 0, none."""
        if not serial:
            self._findings.pop(KEY_PAGE, None)
        elif KEY_PAGE not in self._findings:
            self._find(KEY_PAGE, frame, KEY_BODY.pack(serial), alerts=0)

    def _find(self, page: int, frame: int, body: bytes, *, alerts: int) -> None:
        self._findings[page] = _Subject(due_frame=frame, alerts=alerts, finding=body)
        self.due_frame = min(self.due_frame, frame)

    def look(self, frame: int, *, dark: bool, serving: bool, blank: bool) -> None:
        """Call while in touch. `serving`: it has pictures to play."""
        if serving and not dark:
            self._unserved_from = frame - self._dark_frames
        if dark and frame - self._unserved_from >= self._overdue_frames:
            self._light = Light.OVERDUE
        else:
            self._light = Light.BLANK if blank else Light.DARK if dark else Light.LIT

    def take(self, frame: int) -> list[tuple[int, int, bytes]]:
        """The route, kind and body of each fact that is due. An overdue relay keeps saying so afresh."""
        insists = self._light is Light.OVERDUE and frame - self._subjects[0].frame >= self._dark_frames
        if insists or self._light is not self._said_light:
            self._mark(0, frame, alerts=self._light is not self._said_light)
            self._said_light = self._light
        while self._neighbours.changes:
            place, urgent = self._neighbours.changes.popitem()
            self._subjects[place // PAGE_LINKS].turned |= urgent
            alerts = 2 if urgent else int(self._neighbours.relays[place] == self._feeder)
            self._mark(place // PAGE_LINKS, frame + 2 * FIRST_REPEAT_FRAMES * (not alerts), alerts=alerts)
        if frame < self.due_frame:
            return []
        due = [
            self._say(page, subject, frame)
            for page, subject in enumerate(self._subjects)
            if subject.due_frame <= frame
        ]
        self.due_frame = min(subject.due_frame for subject in self._subjects)
        for page, subject in self._findings.items():
            if subject.due_frame <= frame:
                due.append(self._say(page, subject, frame))
            self.due_frame = min(self.due_frame, subject.due_frame)
        if self.release:
            self._joined_frame = self._joined_frame or frame
            if self._release_subject.due_frame <= frame:
                due.append(self._say(RELEASE_PAGE, self._release_subject, frame))
            self.due_frame = min(self.due_frame, self._release_subject.due_frame)
        return due

    def _mark(self, page: int, frame: int, *, alerts: int) -> None:
        subject = self._subjects[page]
        subject.due_frame, subject.gap_frames = min(subject.due_frame, frame), 0
        subject.alerts = max(subject.alerts, alerts)
        self.due_frame = min(self.due_frame, frame)

    def _say(self, page: int, subject: _Subject, frame: int) -> tuple[int, int, bytes]:
        route, gap_frames = ALERT if subject.alerts else FACT, subject.gap_frames
        if not 0 < gap_frames < self._refresh_frames:
            subject.frame = frame
        first_frames = FIRST_REPEAT_FRAMES * (1 if subject.alerts else REPEAT_GROWTH**2)
        subject.gap_frames = min(gap_frames * REPEAT_GROWTH or first_frames, self._refresh_frames)
        subject.alerts = max(0, subject.alerts - 1)
        subject.repeats += 1
        # The spread keeps relays that booted together from repeating together.
        subject.due_frame = frame + subject.gap_frames - self._relay * 37 % (subject.gap_frames // 2 + 1)
        light, turned, subject.turned = self._said_light, subject.turned, False
        opening = head(self._relay, subject.frame, page, light, subject.repeats, self._strained, turned)
        if subject.finding:
            return route, FINDING, opening + subject.finding
        if self.release and page == RELEASE_PAGE:
            up_s = (subject.frame - self._joined_frame) * self._frame_s
            return route, RELEASE, opening + release_summary(self.release, up_s)
        if page == self._pages:
            return route, ASKS, opening + ask_summary(self.asks, sum(self._viewers), self._layer_count)
        states = self._neighbours.states(page * PAGE_LINKS, (page + 1) * PAGE_LINKS, self._feeder)
        if self._is_refused:
            states = [LinkState(1, 0) for _ in states]
        return route, LINKS, opening + bytes(map(link_byte, states or [None]))
