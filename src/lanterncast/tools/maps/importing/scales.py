"""The scale of a file's qualities or costs. One value seldom shows it, so each is read with all the others.

Where two scales fit and would give different meshes, the import stops and asks.
"""

import math
from collections.abc import Callable
from statistics import median_high, median_low

from lanterncast.model.errors import UserError
from lanterncast.tools.maps.importing.survey import Survey

OLSR_UNIT, BABEL_UNIT = 1024, 256
"""What each writes for an ETX of 1, when it writes whole numbers."""
BABEL_CABLE, OLSR_CABLE = 96, 102
"""Their costs for a cable."""
TOP_TQ = 255
INVERSE_TQ = "255/tq"
TOP_RATING = 10
"""Qualities that go no higher may be marks, or costs."""
DEAD_SHARE = 0.05
"""No running mesh has most of its links below this."""


def quality_scale(
    survey: Survey, values: list[float], where: str, *, is_tq: bool
) -> Callable[[float], float]:
    """From a value to the share that arrives. `is_tq` says that the file calls them batman-adv's TQ."""
    if survey.scale == INVERSE_TQ or (not survey.scale and _are_inverse(values, is_tq=is_tq)):
        survey.note("assumed", "Qualities from 1 upward are 255 / TQ, as batman-adv writes them (--scale)")
        return lambda value: 1 / value if value else 0
    top = float(survey.scale) if survey.scale else _top(survey, values, where, is_tq=is_tq)
    return lambda value: value / top


def _are_inverse(values: list[float], *, is_tq: bool) -> bool:
    """A TQ itself is a whole number, and a mesh whose best is 10 does not run."""
    if not values or min(values) < 1 or max(values) == 1:
        return False
    if not any(value % 1 for value in values):
        return is_tq and max(values) <= TOP_RATING and len(set(values)) > 1
    if median_low(values) <= (TOP_RATING if is_tq else math.nextafter(2, 0)):
        return True
    return is_tq and all(abs(TOP_TQ / round(TOP_TQ / value) - value) < 0.01 for value in values)


def _top(survey: Survey, values: list[float], where: str, *, is_tq: bool) -> float:
    if not values or max(values) <= 1 or (min(values) < 1 and median_low(values) <= 1):
        return 1
    if max(values) <= TOP_RATING and len(set(values)) == 1:
        return 1  # It tells no link from another.
    top = 100 if max(values) <= 100 else TOP_TQ
    if max(values) <= TOP_RATING or median_high(values) < DEAD_SHARE * top or (is_tq and max(values) < 100):
        raise _doubt(where, "qualities", values, f"such as 5, 100 or 255, or --scale {INVERSE_TQ}")
    survey.note("assumed", f"Qualities run from 0 to {top} (--scale)")
    return top


def etx_unit(survey: Survey, costs: list[float], where: str, usual: int | None) -> float:
    """The cost of a perfect radio link. `usual` is that of the file's protocol, in whole numbers."""
    if survey.scale not in ("", INVERSE_TQ):
        return float(survey.scale)
    if not costs:
        return 1
    if usual == BABEL_UNIT:  # Its cables may be given any cost.
        is_scaled = max(costs) >= BABEL_CABLE and not any(cost % 1 for cost in costs)
    else:
        is_scaled = min(costs) >= BABEL_CABLE
    if not is_scaled:
        return 1
    best = min((cost for cost in costs if cost not in (BABEL_CABLE, OLSR_CABLE)), default=OLSR_UNIT)
    if (
        not usual
        and BABEL_CABLE not in costs
        and best < OLSR_UNIT
        and not BABEL_UNIT <= best < 2 * BABEL_UNIT
    ):
        raise _doubt(where, "costs", costs, f"such as {BABEL_UNIT} for Babel or {OLSR_UNIT} for OLSR")
    unit = usual or (BABEL_UNIT if BABEL_CABLE in costs or best < OLSR_UNIT else OLSR_UNIT)
    survey.note("assumed", f"A cost of {unit} is an ETX of 1 (--scale)")
    return unit


def _doubt(where: str, measure: str, values: list[float], examples: str) -> UserError:
    return UserError(
        f"{where}: {measure} from {min(values):g} to {max(values):g} could be on several scales;"
        f" give --scale N with a perfect link's figure, {examples};"
        " --column ignore=HEADING leaves them unread"
    )
