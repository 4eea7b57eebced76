"""Who sends what in the epoch that is running: from the slot table or, in a rescue, the site configuration.

Invariant: `slots` are the relay's own in `epoch`, or none at all.
"""

from lanterncast.mac.radio import NOBODY, SLOT
from lanterncast.model.plan import Slots
from lanterncast.relay.config import RelayConfig
from lanterncast.wire.cable import is_rescue
from lanterncast.wire.tables import Table, TableRow

FEWEST_HOPS = 22
"""Any city is taken to be this deep, since a failure can lengthen its paths before a table says so."""


class Timetable:
    def __init__(self, config: RelayConfig) -> None:
        site = config.site
        self.table = Table(config.radio, site.relays, len(config.layers), site.relay)
        self.epoch = self.coming = 0
        """The one that is running, and the newest that has been stamped."""
        self.rescuing = False
        self.slots: Slots = ()
        self.parent = NOBODY
        self.packed_slots = b""
        self.kept = 0
        """The most layers that the relay sends now, or soon will."""
        self._rescue_slots: Slots = (site.rescue_slots,) if site.rescue_slots else ()
        self._rescuers = dict(zip(config.neighbours, site.rescuers, strict=False))

    @property
    def lacking(self) -> int:
        """The epoch whose table is wanted, if any. In a rescue it is the one before, to build on."""
        wanted = max(1, self.coming - is_rescue(self.coming))
        return wanted if self.table.whole_epoch < wanted else 0

    @property
    def knows_all(self) -> bool:
        """Whether `layers_of` speaks of the running epoch."""
        return self.rescuing or self.table.whole_epoch == self.epoch

    @property
    def hops(self) -> int:
        """That the time must cross. A rescue's paths may be twice as long as the last plan's."""
        return max(FEWEST_HOPS, self.table.hops) * (2 if self.rescuing else 1)

    def layers_of(self, neighbour: int) -> int:
        return int(self._rescuers[neighbour]) if self.rescuing else self.table.layers_of(neighbour)

    def use(self, epoch: int, coming: int) -> None:
        self.epoch, self.coming, self.rescuing = epoch, coming, is_rescue(epoch)
        row = TableRow(self._rescue_slots) if self.rescuing else self.table.own_row(epoch)
        self.slots, self.parent = row.slots, NOBODY if row.parent is None else row.parent
        self.packed_slots = b"".join(
            SLOT.pack(slot, layer) for layer, held in enumerate(self.slots, 1) for slot in held
        )
        in_rescue = len(self._rescue_slots) if self.rescuing or is_rescue(coming) else 0
        self.kept = max(self.table.most_own_layers(epoch), in_rescue)
