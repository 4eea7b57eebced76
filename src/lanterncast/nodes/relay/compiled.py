"""The relay as machine code, from the same source, for a machine that holds many (journal/cheaper-relays.md).

Invariant: the compiled relay answers every inbox exactly as the plain one does.
"""

import os
from contextlib import AbstractContextManager, nullcontext
from functools import cache
from importlib import import_module
from types import ModuleType
from typing import TYPE_CHECKING, cast

from lanterncast.system.translation import Translation

if TYPE_CHECKING:
    from lanterncast.nodes.relay.relay import Relay
    from lanterncast.nodes.relay.shell import Shell

MANY_RELAYS = 250
"""Compiling fewer would save less than half a core."""
LOADED_RELAY_S, COMPILED_RELAY_S = 1000, 25_000
"""A simulation on one core gains about 2.5 ms for each relay and second. From the first figure it uses a
compiled relay that is there. From the second it gains more than compiling one takes."""
_MODULES = {
    "nodes.relay": "access_points account backoff clock clock_rate collector feed_timing inflow link_delay "
    "link_loss long_stands neighbours observer outlets pieces raises relay reports shedding shell stands "
    "steadiness streams table_sync timekeeping timetable viewers.line",
    "video.stream": "playout reassembly records",
    "protocol.messages": "facts leases stamps tables",
    "protocol.mac": "radio",
}


def translation() -> Translation:
    return Translation(
        [f"lanterncast.{package}.{name}" for package in _MODULES for name in _MODULES[package].split()]
    )


def compiling(relays: int) -> AbstractContextManager[None]:
    """Compiles it meanwhile, if that is worth it for so many relays and has not been done before."""
    return translation().making() if _is_wanted(relays) else nullcontext()


def relay_class(relays: int) -> "type[Relay]":
    """The compiled one, if there is one and there are so many relays that it is worth it."""
    return cast("type[Relay]", _module("lanterncast.nodes.relay.relay", relays).Relay)


def simulations_relay(relays: int, seconds: float) -> "type[Relay]":
    """As `relay_class`, for a simulation on one core, where a long run of a small city gains too."""
    return relay_class(MANY_RELAYS if relays * seconds >= LOADED_RELAY_S else relays)


def shell_class(relays: int) -> "type[Shell]":
    """Likewise."""
    return cast("type[Shell]", _module("lanterncast.nodes.relay.shell", relays).Shell)


def _module(name: str, relays: int) -> ModuleType:
    modules = _load() if _is_wanted(relays) else None
    return modules[name] if modules else import_module(name)


@cache
def _load() -> dict[str, ModuleType] | None:
    return translation().load()


def _is_wanted(relays: int) -> bool:
    return relays >= MANY_RELAYS and not os.environ.get("LANTERNCAST_PLAIN_RELAYS")
