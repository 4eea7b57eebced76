"""The drains and `apply`s that are to be taken back if their way round brings no video. No I/O.

Such an order is stored together with its *watch*, so any page can finish the job, whenever it starts.

Invariant: a watch ends once, by a request of its own or by a later order on the same thing. Nothing is called
safe to switch off while its watch stands, and nothing is taken back that had not failed by then.
"""

from collections.abc import Callable

from msgspec import Struct
from msgspec.structs import replace

from lanterncast.model.alteration import Alteration
from lanterncast.model.scenario import Event
from lanterncast.model.subjects import Subject, each_of

KEPT_TAKEN_BACK = 4
WATCH_OF = "watch of "
"""Begins the kind of a request that only ends a watch."""


class Watch(Struct, frozen=True, omit_defaults=True):
    number: int
    digest: str
    """Of the mesh that was set up, by which relays are numbered here."""
    roofs: tuple[str, ...] = ()
    """Those that its order drained, and that were not drained before. An `apply` has none."""
    may_strand: tuple[str, ...] = ()
    feeders: tuple[tuple[int, int], ...] = ()
    """Relays with their parents before it, each named as for `link_to`: those concerned, and all above."""
    dark: tuple[int, ...] = ()
    """Those concerned that had no video before it."""
    before: Alteration | None = None
    after: Alteration | None = None
    least_mbps: tuple[tuple[str, float], ...] = ()
    """The ordered guarantees that an `apply` found."""

    @property
    def subjects(self) -> tuple[Subject, ...]:
        return each_of("drain", self.roofs) if self.roofs else (Subject("apply"),)


class TakenBack(Struct, frozen=True):
    number: int
    """That of its watch."""
    order: str
    relays: tuple[str, ...]
    """Those that are undrained again. An `apply` has none."""
    darkened: tuple[str, ...]
    left_out: tuple[str, ...]
    """Those for which its plan had no room."""
    mesh_edition: str = ""
    """That of the mesh which an `apply` found, by which its giver knows it from another."""


class Watches(Struct, frozen=True, omit_defaults=True):
    standing: tuple[Watch, ...] = ()
    taken_back: tuple[TakenBack, ...] = ()
    """Both have the oldest first."""

    def after(self, event: Event, repeats: Callable[[Watch], bool], *, names_all: bool) -> "Watches":
        """An undrain ends a watch. So does an order that `repeats` the watched one and may darken anybody."""
        if event.do == "undrain" or (event.do == "drain" and event.may_strand is None):
            named = event.relays or ()
            kept = ((w, tuple(r for r in w.roofs if not names_all and r not in named)) for w in self.standing)
            return replace(
                self, standing=tuple(replace(w, roofs=own) for w, own in kept if own or not w.roofs)
            )
        if event.mesh and event.may_strand is None:
            return replace(
                self, standing=tuple(each for each in self.standing if each.roofs or not repeats(each))
            )
        return self

    def plus(self, watch: Watch | None) -> "Watches":
        return replace(self, standing=(*self.standing, watch)) if watch else self

    def ended(self, watch: Watch, taken_back: TakenBack | None) -> "Watches":
        listed = (*self.taken_back, taken_back) if taken_back else self.taken_back
        others = tuple(each for each in self.standing if each.number != watch.number)
        return Watches(others, listed[-KEPT_TAKEN_BACK:])


NO_WATCHES = Watches()
