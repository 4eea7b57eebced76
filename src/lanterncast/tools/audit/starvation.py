"""When a reachable access point's relay went without new base pictures, whatever its buffer hid.

A starvation begins with the last picture before a break, or before a wait of over `GAP_S`. It ends with the
next that begins an unbroken second of them. A second that the relay had no chance to finish, because it
became unreachable or the record ends, counts as unbroken. No record says just when a dropped cable was
pulled, so a starvation that begins while it may still have fed is dated from the epoch that dropped it.
"""

from collections.abc import Iterator

from lanterncast.model.mesh import Mesh
from lanterncast.tools.audit.hearing import PULLING_S
from lanterncast.tools.audit.history import History
from lanterncast.tools.audit.pictures import Footage
from lanterncast.tools.audit.spans import FOREVER, Span, subtract, touches, union
from lanterncast.tools.audit.unrecorded import Unrecorded
from lanterncast.tools.audit.viewing import Meal, Viewed

UNBROKEN_S = 1.0


def pictures_aired(mesh: Mesh, viewed: list[Viewed]) -> list[Span]:
    """When base pictures left the encoder that some relay completed by radio."""
    found: list[Span] = []
    for relay in (relay for relay, site in enumerate(mesh.relays) if not site.gateway):
        meals = (Meal._make(row) for part in viewed for row in part.meals[relay])
        found = union([*found, *((meal.first_left, meal.last_left + 1) for meal in meals)])
    return found


def find_starvations(
    history: History, footage: Footage, unrecorded: Unrecorded, viewed: list[Viewed], checkable: list[Span]
) -> dict[int, list[Span]]:
    """For each relay with an access point, within the frames in which the air's record can tell."""
    second, unknown = history.mesh.radio.frames(UNBROKEN_S), subtract([(0, FOREVER)], checkable)

    def fed(relay: int, no_chance: list[Span]) -> Iterator[Span]:
        end_left = 0
        for meal in (Meal._make(row) for part in viewed for row in reversed(part.meals[relay])):
            end_left = end_left if meal.goes_on else meal.last_left + footage.interval_frames
            if end_left - meal.first_left >= second or touches(
                no_chance, (meal.first_done, meal.first_done + second)
            ):
                yield meal.first_done, max(meal.last_done, meal.first_done + 1)

    found, ending = {}, [(start - second, end) for start, end in unknown]  # Its last pictures may yet come.
    cabled, pulling = history.growth.cabled_spans(), history.mesh.radio.frames(PULLING_S)
    for relay, vacant in history.housing.vacant.items():
        unjudged = union(history.unreachable[relay] + vacant + unknown + unrecorded.may_feed(relay))
        meals = union(fed(relay, union(unjudged + ending)))
        unsure = ((a, b) for _, a in cabled.get(relay, ()) for _, b in meals if a < b <= a + pulling)
        found[relay] = subtract([(0, FOREVER)], union(subtract(meals, union(unsure)) + unjudged))
    return found
