"""All that a relay knows when it boots."""

from dataclasses import dataclass, field
from typing import ClassVar

from lanterncast.model.backhaul import ACROSS
from lanterncast.model.lineage import installed_gateways, installed_neighbours
from lanterncast.model.mesh import Layer, Mesh, Radio
from lanterncast.protocol.messages.site import SiteConfig
from lanterncast.video.stream.picture import DELAY_S


@dataclass(frozen=True)
class RelayConfig:
    site: SiteConfig
    radio: Radio
    layers: tuple[Layer, ...]
    gateway: bool
    """As it was installed. Its radio says if that has changed."""
    asks: tuple[int, ...]
    """What each of its access points asks for while it has no viewers."""
    neighbours: tuple[int, ...]
    """Those that it was installed with. Its rows name any later ones. Backhaul adds `ACROSS` to them."""
    delay_s: float = DELAY_S
    discipline: bool = True
    """False leaves the clock uncorrected, to show that it then collides."""
    lateness_ns: int = 0
    """How long after its time a packet may leave. Only a radio in software needs any."""
    salt: int = 0
    """Where no conductor hands out access points, this puts them under the seal (`messages.stamps`)."""
    plan_key: bytes | None = None
    """The public half (`messages.signing`). Without it, as in the emulator, no signature is checked."""
    waited_s: float = field(default=0, compare=False)
    """For how long its start was held up, as by other relays'. Its viewers have been dark meanwhile."""
    long_naps: ClassVar[bool] = False
    """It is no field, since every field is in a real roof's site file."""

    @property
    def index(self) -> int:
        return self.site.relay

    @property
    def has_radio(self) -> bool:
        """Whether it was installed with any link on the air."""
        return any(neighbour < ACROSS for neighbour in self.neighbours)

    @property
    def has_true_time(self) -> bool:
        """A gateway has, and so has a relay that was installed with links of both kinds."""
        return self.gateway or (self.has_radio and any(far >= ACROSS for far in self.neighbours))

    @staticmethod
    def of(
        mesh: Mesh,
        site: SiteConfig,
        *,
        delay_s: float = DELAY_S,
        discipline: bool = True,
        long_naps: bool = False,
        waited_s: float = 0,
    ) -> "RelayConfig":
        asks = tuple(mesh.access_points[position].asks for position in mesh.access_points_at[site.relay])
        gateway, near = site.relay in installed_gateways(mesh), installed_neighbours(mesh, site.relay)
        installed = site, mesh.radio, mesh.layers, gateway, asks, near
        kind = _WithLongNaps if long_naps else RelayConfig
        return kind(*installed, delay_s, discipline, waited_s=waited_s)


class _WithLongNaps(RelayConfig):
    """For one of thousands on a machine (`long_stands`)."""

    long_naps = True
