"""Who sends what in the epoch that is running: from the slot table or, in a rescue, the site configuration.

Invariant: `turn`, `slots` and `backhaul` are the relay's own in `epoch`, or none at all.
"""

from itertools import compress

from lanterncast.model.backhaul import ACROSS
from lanterncast.model.row import Slots, Turn
from lanterncast.nodes.relay.config import RelayConfig
from lanterncast.protocol.mac.radio import NOBODY, SLOT
from lanterncast.protocol.messages.amendments import Amendment
from lanterncast.protocol.messages.cable import is_rescue
from lanterncast.protocol.messages.tables import Table, TableRow, table_epoch

FEWEST_HOPS = 22
"""Any city is taken to be this deep, since a failure can lengthen its paths before a table says so."""


class Timetable:
    def __init__(self, config: RelayConfig) -> None:
        site = config.site
        self.table = Table(
            config.radio, len(config.layers), site.ward, site.relay, config.neighbours, config.plan_key
        )
        self.epoch = self.coming = 0
        """The one that is running, and the newest that has been stamped."""
        self.rescuing = False
        self.cleared = 0
        """The last rescue in which a stamp has shown that the relay is not drained."""
        self.slots: Slots = ()
        self.backhaul: dict[int, int] = {}
        """The layers that it sends to each neighbour across backhaul."""
        self.parent = NOBODY
        self.packed_slots = b""
        self.kept = 0
        """The most layers that the relay sends now, or soon will."""
        self.keeps_row = False
        """Whether the coming epoch is known to give it the row that it has."""
        self.turn: Turn | None = None
        self._birth_epoch, self._turn = site.birth_epoch or 1, site.turn
        self.amendment: Amendment | None = None
        """The one in force."""
        self._rescue_slots: Slots = (site.rescue_slots,) if site.rescue_slots else ()
        self._rescuers = frozenset(compress(config.neighbours, site.rescuers))

    @property
    def lacking(self) -> int:
        """The epoch whose table is wanted, if any."""
        wanted = table_epoch(self.coming)
        return wanted if self.table.whole_epoch < wanted else 0

    @property
    def is_born(self) -> bool:
        """Whether the running epoch is one whose mesh has this relay."""
        return self.epoch >= self._birth_epoch

    @property
    def may_be_drained(self) -> bool:
        """Whether it is in a rescue, and neither a stamp nor its row of the plan beneath has said."""
        return self.rescuing and self.cleared != self.epoch and not self.table.has_own_row(self.epoch - 1)

    @property
    def hops(self) -> int:
        """That the time must cross. A rescue's paths may be twice as long as the last plan's."""
        return max(FEWEST_HOPS, self.table.hops) * (2 if self.rescuing else 1)

    def layers_of(self, neighbour: int) -> int:
        if self.rescuing:
            return int(neighbour in self._rescuers and neighbour % ACROSS not in self.table.drained)
        return self.table.layers_of(neighbour)

    def use(self, epoch: int, coming: int) -> None:
        self.epoch, self.coming, self.rescuing = epoch, coming, is_rescue(epoch)
        new = self.table.amendment
        if new is not None and new is not self.amendment and epoch >= self.table.amended_epoch:
            self.amendment, self._turn = new, self._turn or new.turn
            self._rescue_slots = self._rescue_slots or ((new.slots,) if new.slots else ())
            self._rescuers |= frozenset(new.rescuers)
        self.turn = self._turn if self.is_born else None
        is_drained = self.table.is_drained or (self.rescuing and self.table.own_row(epoch - 1).drained)
        rescue_slots = () if is_drained else self._rescue_slots
        rescued = () if is_drained else tuple((n - ACROSS, 1) for n in self._rescuers if n >= ACROSS)
        row = TableRow(rescue_slots, backhaul=rescued) if self.rescuing else self.table.own_row(epoch)
        self.backhaul = {far + ACROSS: layers for far, layers in row.backhaul}
        self.slots, self.parent = row.slots, NOBODY if row.parent is None else row.parent
        self.packed_slots = b"".join(
            SLOT.pack(slot, layer) for layer, held in enumerate(self.slots, 1) for slot in held
        )
        is_planned = coming > epoch and not (self.rescuing or is_rescue(coming))
        self.keeps_row = is_planned and self.table.has_own_row(coming) and self.table.own_row(coming) == row
        in_rescue = len(rescue_slots) if self.rescuing or is_rescue(coming) else 0
        self.kept = max(self.table.most_own_layers(epoch), in_rescue)
