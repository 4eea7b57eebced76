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
from lanterncast.model.mesh import Mesh
from lanterncast.model.resolving import resolve
from lanterncast.model.scenario import MAX_CONTROLLERS, Event, applied_mesh, unknown_names
from lanterncast.model.world import Action


def split_foreseeable(events: Sequence[Event], mesh: Mesh) -> tuple[list[Event], list[Event]]:
    """Returns those for a forecast, and the rest, which keep their turn.

    An `apply` must not be overtaken by an event about a link or access point that it adds or removes. Nor may
    two changes of one link's loss pass each other.
    """
    applied = [applied_mesh(event) for event in events if event.do == "apply"]
    lasting_points = set(mesh.access_point_index).intersection(*(m.access_point_index for m in applied))
    losses = [event for event in events if event.do == "loss"]

    def names_new_link(event: Event) -> bool:
        return bool(applied) and any(unknown_names(event, mesh, MAX_CONTROLLERS))

    def may_mix_old_and_new(event: Event) -> bool:
        count = len(event.links or ()) + len(event.backhaul or ())
        return bool(applied) and (count == 0 or (count > 1 and names_new_link(event)))

    losses_keep_their_turn = any(_names_a_word(event) or may_mix_old_and_new(event) for event in losses)
    foreseeable, others = list[Event](), list[Event]()
    for event in events:
        if event.do == "loss":
            is_foreseeable = not (losses_keep_their_turn or names_new_link(event))
        else:
            is_foreseeable = event.do == "viewers" and event.ap in lasting_points
        (foreseeable if is_foreseeable else others).append(event)
    return foreseeable, others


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
