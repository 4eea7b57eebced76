"""The wrong site configuration that a scenario can give a relay, and the words for one that is found."""

from collections.abc import Callable

from lanterncast.model.mesh import Mesh
from lanterncast.protocol.messages.site import SiteConfig

_ANOTHER = 0x5DEECE66D2545F49


def misconfigured(mesh: Mesh, relay: int, site_of: Callable[[int], SiteConfig]) -> SiteConfig:
    """Another city's, in which it has a neighbour's turn and rescue slots. If it spoke, it would collide."""
    own, other = site_of(relay), site_of(next(iter(mesh.neighbours[relay]), relay))
    return own._replace(
        fingerprint=own.fingerprint ^ _ANOTHER, turn=other.turn, rescue_slots=other.rescue_slots
    )


def complaint(mesh: Mesh, relay: int) -> str:
    return f"relay {mesh.relays[relay].id} stays silent: its site configuration was made for another mesh"
