"""The wait, after a drain or an `apply`, until those behind it get the base layer by their new path.

Invariant: it calls nothing safe on its own account. The page says when a detour works (`operator.detours`).
"""

from collections.abc import Callable, Collection
from typing import Any, NamedTuple

from lanterncast.cli.remote import PATIENCE_S, Remote
from lanterncast.model.alteration import named

Status = dict[str, Any]


class Outcome(NamedTuple):
    status: Status
    is_safe: bool
    darkened: list[str]
    """The access points that had a picture, and that the new path brings none."""
    awaited: list[str]
    """The roofs that have yet to say that they get the base layer."""
    taking_back: dict[str, Any] | None
    """The entry of `taken_back` in `/status`, if the page has begun to undo the order."""

    @property
    def is_taken_back(self) -> bool:
        return bool(self.taking_back and self.taking_back["is_answered"] and not self.taking_back["trouble"])

    @property
    def why_not(self) -> str:
        if self.taking_back:
            trouble = self.taking_back["trouble"]
            words = f"the way round brings no video to {named(self.taking_back['darkened'])}"
            return words + f", and taking the order back met this: {trouble}" * bool(trouble)
        if self.darkened:
            return f"the way round brings no video to {named(self.darkened)}"
        if self.awaited:
            return f"{named(self.awaited)} did not say that the way round works"
        return f"it is not known to be drained ({self.status['health']['text']})"


def guarded(status: Status, may_strand: Collection[str] = ()) -> dict[str, Any]:
    """Returns the fields of an order that may darken nobody else. A page of release 0.5.0 takes none back."""
    return {"may_strand": list(may_strand)} | ({"take_back": True} if "taken_back" in status else {})


def after_drain(cluster: Remote, roofs: Collection[str], earlier: Status, *, is_guarded: bool) -> Outcome:
    """`earlier` is from before the order. The wait also ends if another order has undrained one of them."""

    def outcome(status: Status) -> Outcome:
        own, undoing = (
            [e for e in status["drained"] if e["relay"] in roofs],
            taking_back(status, earlier, roofs),
        )
        is_safe = len(own) == len(set(roofs)) and all(each["safe_to_switch_off"] for each in own)
        return Outcome(status, is_safe and not undoing, _all(own, "darkened"), _all(own, "awaited"), undoing)

    return _wait(cluster, outcome, lambda status: bool(undrained(status, roofs)), is_guarded)


def after_removal(cluster: Remote, earlier: Status, *, is_guarded: bool) -> Outcome:
    def outcome(status: Status) -> Outcome:
        pending, undoing = list(filter(None, [status.get("removal")])), taking_back(status, earlier)
        is_safe = not (pending or undoing)
        return Outcome(status, is_safe, _all(pending, "darkened"), _all(pending, "awaited"), undoing)

    return _wait(cluster, outcome, lambda status: False, is_guarded)


def taking_back(status: Status, earlier: Status, roofs: Collection[str] = ()) -> dict[str, Any] | None:
    """Returns the entry for a drain of one of these roofs or, with none, for an `apply` to `earlier`."""
    new = (each for each in status.get("taken_back", ()) if each["frame"] > earlier["frame"])
    if roofs:
        return next((each for each in new if set(roofs) & set(each["relays"])), None)
    return next((each for each in new if each["mesh_edition"] == earlier["mesh_edition"]), None)


def undrained(status: Status, roofs: Collection[str]) -> list[str]:
    drained = {each["relay"] for each in status["drained"]}
    return [roof for roof in roofs if roof not in drained]


def _wait(
    cluster: Remote, outcome: Callable[[Status], Outcome], is_off: Callable[[Status], bool], is_guarded: bool
) -> Outcome:
    def is_over(status: Status) -> bool:
        if (now := outcome(status)).taking_back:
            return bool(now.taking_back["is_answered"])
        return now.is_safe or (bool(now.darkened) and not is_guarded) or is_off(status)

    return outcome(cluster.wait_until(is_over, PATIENCE_S + cluster.get("/status")["delay_s"]))


def _all(entries: list[dict[str, Any]], key: str) -> list[str]:
    """A page of an earlier release has no such key."""
    return sorted({name for entry in entries for name in entry.get(key, ())})
