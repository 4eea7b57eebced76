"""What is known of each access point on real roofs, from one sample of the roofs' `Accounts` to the next.

Under the emulator nothing is sampled here, and everything is known.
"""

from collections.abc import Set
from types import SimpleNamespace

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from lanterncast.model.mesh import Mesh
from lanterncast.model.world import Why
from lanterncast.tools.web.operator.accounts import Accounts
from lanterncast.tools.web.operator.darkness import NO_SERVER, STARTING, WHYS
from lanterncast.tools.web.operator.moves import Moves
from lanterncast.tools.web.operator.tallies import Tally

_OWN_SILENCE = [WHYS.index(why.value) for why in (Why.OUTAGE, Why.CUT_OFF, Why.RELAY_DOWN)]


class UnknownGroup(Struct, frozen=True):
    """The access points that are not known to be either lit or dark."""

    count: int
    longest_s: float
    """For which one of them has not been heard."""
    access_points: list[str]


class Known:
    """Every public array but the two by relay has an entry for each access point."""

    def __init__(self, relays: int, points: int, restart_frames: int) -> None:
        """A roof's account of its restart comes within `restart_frames` of the end of its drain."""
        self.is_dark = self.is_unknown = np.zeros(points, dtype=bool)
        self.has_layers = self.is_rated = np.ones(points, dtype=bool)
        """Whether its layers are known now, and whether they have ever been."""
        self.added_s = self.unknown_s = self.unseen_layer_s = self.presumed_s = np.zeros(points)
        """What the last sample added to its darkness, and to the other three totals of its `Tally`."""
        self.unknown_ap_s = 0.0
        """The time so far that no account has settled."""
        self.has_had_break = np.zeros(relays, dtype=bool)
        """By relay, whether the last sample brought any darkness to light."""
        self.is_unsure = np.zeros(relays, dtype=bool)
        """By relay, whether its layers are not known."""
        self._silent_s = np.zeros(points)
        self._is_planned = self._is_unserved = self._is_doubtful = self._has_no_server = self.is_dark
        self._is_missed = self.is_dark
        self._totals: NDArray[np.int64] = np.zeros((0, 4), dtype=np.int64)
        self._is_counting = False
        self._restart_frames, self._drained_at = restart_frames, dict[int, int]()

    def move(self, move: Moves) -> None:
        self.has_layers, self.is_rated = ~move(~self.has_layers), ~move(~self.is_rated)
        self.is_unknown, self.unseen_layer_s = move(self.is_unknown), move(self.unseen_layer_s)
        self._is_doubtful, self._is_missed = move(self._is_doubtful), move(self._is_missed)

    def sample(
        self,
        accounts: Accounts,
        mesh: Mesh,
        homes: NDArray[np.intp],
        frame: int,
        counted_s: float,
        drained: Set[int],
    ) -> None:
        """Darkness counts only once some time has been, which is `counted_s` since the last sample."""
        frame_s, rows = mesh.radio.frame_ms / 1000, [*accounts.tallies]
        rows += [Tally()] * (len(mesh.relays) - len(rows))
        table = np.array(rows, dtype=np.int64)
        roof = SimpleNamespace(**dict(zip(Tally._fields, table[homes].T, strict=True)))
        added = table[:, -4:] - np.concatenate([self._totals, table[len(self._totals) :, -4:]])
        self._totals, self._is_counting = table[:, -4:], counted_s > 0 or self._is_counting
        self.has_had_break, self.is_unsure = added[:, 0] > 0, np.array([not row.has_layers for row in rows])
        dark_s, self.unknown_s, self.unseen_layer_s, presumed_s = added[homes].T * frame_s * self._is_counting
        self._is_unserved, self._is_doubtful = (
            _among(mesh, names) for names in (accounts.unserved_points, accounts.doubtful_points)
        )
        self.is_dark = (roof.is_known > 0) & (roof.layers == 0) | self._is_unserved
        self.is_unknown = ((roof.is_known == 0) | self._is_doubtful) & ~self.is_dark
        self._is_missed = self.is_dark & (roof.is_missing > 0)
        self.has_layers = self.is_dark | (roof.has_layers > 0) & ~self.is_unknown
        self.is_rated = self.has_layers | (self.is_rated & self.is_unknown & (roof.said_frame > 0))
        self.added_s = np.where(self._is_unserved, counted_s, dark_s)
        self.presumed_s = presumed_s * ~self._is_unserved
        self.unknown_ap_s = max(0.0, self.unknown_ap_s + float(self.unknown_s.sum()))
        self._silent_s = np.where(
            roof.said_frame, (frame - roof.said_frame) * frame_s, roof.unknown_frames * frame_s
        )
        self._drained_at |= dict.fromkeys(drained, frame)
        lately = [relay for relay, at in self._drained_at.items() if frame <= at + self._restart_frames]
        self._is_planned = np.isin(homes, lately) & (roof.is_missing + roof.was_off > 0)
        no_server = [fact.origin for fact in accounts.facts if fact and fact.layers and not fact.has_server]
        self._has_no_server = np.isin(homes, no_server) & (roof.is_missing == 0)

    def explained(self, why: NDArray[np.intp]) -> NDArray[np.intp]:
        """Returns the reasons that the mesh gives, with those that only the roofs' accounts do."""
        is_own = np.isin(why, _OWN_SILENCE)
        return np.select(
            [self._is_unserved, self._is_planned & is_own, self._has_no_server & is_own],
            [WHYS.index(STARTING), WHYS.index(Why.MAINTENANCE.value), WHYS.index(NO_SERVER)],
            why,
        )

    def presumed(self, why: NDArray[np.intp]) -> int:
        """Returns how many count as dark only since their roofs are silent. Video may still reach them."""
        return int((self._is_missed & np.isin(why, _OWN_SILENCE)).sum())

    def unknown_group(self, mesh: Mesh, most_named: int | None) -> UnknownGroup | None:
        if not len(points := np.flatnonzero(self.is_unknown)):
            return None
        names = [mesh.access_points[point].id for point in points[:most_named].tolist()]
        return UnknownGroup(len(points), round(float(self._silent_s[points].max()), 1), names)

    def in_words(self, mesh: Mesh, point: int) -> str:
        """Returns what is not known of an access point, if anything."""
        roof = mesh.relays[mesh.access_points[point].relay].id
        if self.has_layers[point]:
            return ""
        if self._is_doubtful[point]:
            return f"Its roof, {roof}, runs with another site file, and may not serve it."
        if self.is_unknown[point]:
            return f"Its roof, {roof}, has not been heard for {self._silent_s[point]:.0f} s."
        return f"It has video. Its roof, {roof}, gives no account of the layers."


def _among(mesh: Mesh, names: Set[str]) -> NDArray[np.bool_]:
    found = np.zeros(len(mesh.access_points), dtype=bool)
    found[[mesh.access_point_index[name] for name in names if name in mesh.access_point_index]] = True
    return found
