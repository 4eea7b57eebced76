"""The table of what was done to a run, and what each event cost."""

from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field
from heapq import nlargest

from lanterncast.model.mesh import Link
from lanterncast.record.blame import NOBODY
from lanterncast.tools.audit import Audit
from lanterncast.tools.web.report.epochs import PLANNER, WINDFALL
from lanterncast.tools.web.report.losses import Lost
from lanterncast.tools.web.report.page import Html, counted, section, table

MAX_ROWS = 200
TOGETHER_S = 1
"""Changes of loss that cost nothing share a row, if each follows the last within this time."""
_HEADINGS = ("Mark", "At", "Event", "Dark", "Lost layers", "Outage", "Floor", "Rows changed", "Bystanders")


@dataclass
class _Row:
    numbers: list[int]
    what: str
    cells: tuple[object, ...]
    weight: tuple[float, ...]
    """Where there is no room for all, the heaviest stay."""
    links: set[Link] = field(default_factory=set)
    """Of changes of loss that cost nothing."""


def events_section(audit: Audit, lost: dict[int, Lost]) -> Html:
    ordered_s, faults = audit.darkness.seconds_by_order(), audit.history.faults
    every = list(_merged(audit, _rows(audit, lost, ordered_s)))
    kept = sorted(nlargest(MAX_ROWS, every, key=lambda row: row.weight), key=lambda row: row.numbers[0])
    frame_s, start = audit.mesh.radio.frame_ms / 1000, audit.counted[0]
    rows: list[tuple[object, ...]] = [
        (
            str(row.numbers[0] + 1) + f" to {row.numbers[-1] + 1}" * (len(row.numbers) > 1),
            f"{round((faults[row.numbers[0]][0] - start) * frame_s, 3):g} s",
            row.what,
            *row.cells,
        )
        for row in kept
    ]
    if PLANNER in lost:
        rows.append(
            ("", "", "plans made for demand, or by a search", "", lost[PLANNER].in_words(), *[""] * 4)
        )
    if (dark_s := ordered_s.get(NOBODY)) or NOBODY in lost:
        dark = f"{dark_s:,.10g} access-point seconds" if dark_s else ""
        what = "no event" + ", such as the mesh's own lossy links" * bool(audit.mesh.link_loss)
        rows.append(("", "", what, dark, lost[NOBODY].in_words() if NOBODY in lost else "", *[""] * 4))
    note = "Each second of darkness is charged to one event, or to none, and so is each lost layer."
    note += " The outage, the floor and the bystanders are about those that were still reachable."
    note += f" These are the {MAX_ROWS} of {len(every):,} that cost most." * (len(every) > MAX_ROWS)
    if WINDFALL in lost:
        gainers = counted(lost[WINDFALL].access_points, "access point")
        note += f" Plans made for the end of an order or a fault took from {gainers}, which is not charged."
    return section("Failures and repairs", note, table(_HEADINGS, rows))


def _rows(audit: Audit, lost: dict[int, Lost], ordered_s: dict[int, float]) -> Iterator[_Row]:
    history, report, repairs = audit.history, audit.report, defaultdict(list)
    for failure in reversed(report.failures):  # two events of one frame can read the same
        repairs[failure.frame, failure.failure].append(failure)
    for number, (frame, action) in enumerate(history.faults):
        what, dark, dark_s = history.in_words(frame, action), "", ordered_s.get(number, 0)
        is_failure = bool(action.rate or repairs[frame, what])
        layers = lost[number].in_words() if number in lost else "none" * is_failure
        cost: tuple[object, ...] = ("",) * 4
        if repairs[frame, what]:
            repair = repairs[frame, what].pop()
            dark, dark_s = repair.dark_words, dark_s + repair.dark_ap_s
            cost = (
                f"{repair.outage_s:g} s" if repair.reachable_aps or repair.outage_s else "",
                report.floor_words(repair),
                repair.relays_changed,
                repair.bystanders,
            )
        if number in ordered_s:
            dark = "; ".join(filter(None, (dark, f"{ordered_s[number]:,.10g} access-point seconds")))
        mbit = lost[number].mbit if number in lost else 0
        row = _Row([number], what, (dark, layers, *cost), (action.do != "loss" or dark_s > 0, dark_s, mbit))
        if action.do == "loss" and not (dark_s or mbit or cost[1]):
            row.links = set(action.links or ())
        yield row


def _merged(audit: Audit, rows: Iterator[_Row]) -> Iterator[_Row]:
    """Restoring a city's links takes an event for each of their rates, and a squall takes thousands."""
    faults, together = audit.history.faults, audit.mesh.radio.frames(TOGETHER_S)
    last = None
    for row in rows:
        if (
            last
            and last.links
            and row.links
            and faults[row.numbers[0]][0] <= faults[last.numbers[-1]][0] + together
        ):
            last.numbers += row.numbers
            last.links |= row.links
            last.what = f"{len(last.numbers):,} changes of loss on {counted(len(last.links), 'link')}"
            last.cells = ("", "none", *[""] * 4)
        else:
            yield (last := row)
