"""Why an epoch was committed: what had changed since the plan before it, as the leader saw it.

Relays and access points go by id, so a reason can be read without the mesh of its time.
"""

from typing import Literal

from msgspec import Struct

Kind = Literal[
    "launch",
    "drain",
    "undrain",
    "guarantee",
    "apply",
    "failure",
    "recovery",
    "more loss",
    "less loss",
    "less capacity",
    "more capacity",
    "darkness",
    "rescue",
    "demand",
    "leader",
    "lease",
    "receipt",
    "search",
]


class Change(Struct, frozen=True, omit_defaults=True):
    kind: Kind
    relays: tuple[str, ...] = ()
    links: tuple[tuple[str, str], ...] = ()
    """A link from a gateway to itself is its cable."""
    aps: tuple[str, ...] = ()
    more: int = 0
    """How many others there are, beyond those named."""
    mbps: float | None = None
    """Of a guarantee. It is 0 for one that was withdrawn."""
    loss: float | None = None
    """What the first of `links` is now believed to lose."""
    after: int | None = None
    """Of a search that lifts the lowest rate, the epoch in which that rate had fallen."""


Reason = tuple[Change, ...]
"""It is empty in a commit of a release before 0.5.0."""
