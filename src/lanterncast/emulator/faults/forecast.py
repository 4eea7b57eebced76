"""A scenario's weather and viewers, which need no knowledge of the run, so the air need not wait for them.

The hub is given each frame's changes of loss before it is allowed to begin that frame. The world, the record
and the keepers follow once the conductor has heard of the frame, however late that is.

Invariant: each change holds in the air, and is on record, from exactly the frame in which it is due.
"""

from collections import deque
from collections.abc import Callable, Iterable, Iterator, Sequence
from itertools import groupby

from lanterncast.emulator.air.air_messages import Weather
from lanterncast.emulator.air.losses import bundled
from lanterncast.emulator.faults.faults import Faults
from lanterncast.emulator.faults.roofs import on_the_links
from lanterncast.model.resolving import resolve
from lanterncast.model.scenario import Event
from lanterncast.model.world import Action


def split_foreseeable(events: Sequence[Event]) -> tuple[list[Event], list[Event]]:
    """Returns those for a forecast, and the rest. There are none if any would have to keep its turn."""
    if any(event.do == "apply" or (event.do == "loss" and _names_a_word(event)) for event in events):
        return [], list(events)
    verbs = "loss", "viewers"
    return [e for e in events if e.do in verbs], [e for e in events if e.do not in verbs]


def _names_a_word(event: Event) -> bool:
    """Which links it means then depends on the plan, or on the mesh of the moment."""
    names = *(event.links or ()), *(event.backhaul or ())
    return any(isinstance(name, str) for name in names) if names else event.one_way


class Forecast:
    def __init__(self, faults: Faults, to_hub: Callable[[Weather], None]) -> None:
        self._faults, self._to_hub = faults, to_hub
        self._losses, self._viewers = deque[tuple[int, Event]](), deque[tuple[int, Event]]()
        """Each with the frame in which it is due."""
        self._sent = deque[tuple[int, list[Action]]]()

    def add(self, events: Iterable[tuple[int, Event]]) -> None:
        """The air must not have been allowed to begin the frame of any change of loss."""
        for frame, event in events:
            (self._losses if event.do == "loss" else self._viewers).append((frame, event))

    def cancel(self) -> None:
        """What the hub has been given still comes."""
        self._losses.clear()
        self._viewers.clear()

    def send_through(self, last_frame: int) -> None:
        for frame, due in groupby(_taken(self._losses, last_frame), lambda dated: dated[0]):
            self._sent.append((frame, actions := [resolve(self._faults.world, event) for _, event in due]))
            self._to_hub(Weather(frame, bundled(c for action in actions for c in on_the_links(action))))

    def follow(self, frame: int) -> None:
        """Call as each frame begins. Viewers wait for a new mesh to be on record, since it numbers them."""
        faults = self._faults
        while self._sent and self._sent[0][0] <= frame:
            faults.follow_forecast(*self._sent.popleft())
        if faults.books.orders_are_on_record and (due := list(_taken(self._viewers, frame))):
            faults.follow_forecast(frame, [resolve(faults.world, event) for _, event in due])


def _taken(events: deque[tuple[int, Event]], last_frame: int) -> Iterator[tuple[int, Event]]:
    while events and events[0][0] <= last_frame:
        yield events.popleft()
