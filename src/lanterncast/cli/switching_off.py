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
    """The access points that had a picture, and that the new path brings none. The order should be undone."""
    awaited: list[str]
    """The roofs that have yet to say that they get the base layer."""

    @property
    def why_not(self) -> str:
        if self.darkened:
            return f"the way round brings no video to {named(self.darkened)}"
        if self.awaited:
            return f"{named(self.awaited)} did not say that the way round works"
        return f"it is not known to be drained ({self.status['health']['text']})"


def after_drain(cluster: Remote, roofs: Collection[str]) -> Outcome:
    """The wait also ends if another order has undrained one of them."""

    def outcome(status: Status) -> Outcome:
        own = [each for each in status["drained"] if each["relay"] in roofs]
        is_safe = len(own) == len(set(roofs)) and all(each["safe_to_switch_off"] for each in own)
        return Outcome(status, is_safe, _all(own, "darkened"), _all(own, "awaited"))

    return _wait(cluster, outcome, lambda status: bool(undrained(status, roofs)))


def after_removal(cluster: Remote) -> Outcome:
    def outcome(status: Status) -> Outcome:
        pending = list(filter(None, [status.get("removal")]))
        return Outcome(status, not pending, _all(pending, "darkened"), _all(pending, "awaited"))

    return _wait(cluster, outcome, lambda status: False)


def undrained(status: Status, roofs: Collection[str]) -> list[str]:
    drained = {each["relay"] for each in status["drained"]}
    return [roof for roof in roofs if roof not in drained]


def _wait(cluster: Remote, outcome: Callable[[Status], Outcome], is_off: Callable[[Status], bool]) -> Outcome:
    def is_over(status: Status) -> bool:
        now = outcome(status)
        return now.is_safe or bool(now.darkened) or is_off(status)

    return outcome(cluster.wait_until(is_over, PATIENCE_S + cluster.get("/status")["delay_s"]))


def _all(entries: list[dict[str, Any]], key: str) -> list[str]:
    """A page of an earlier release has no such key."""
    return sorted({name for entry in entries for name in entry.get(key, ())})
