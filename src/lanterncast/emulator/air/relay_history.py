"""What a shard's relays have lived through, which they take with them into any air that they join.

Each side of a split may play an air of its own, and only one goes on afterwards. A relay's process knows
nothing of that. So for as long as it runs, three things hold, whichever airs and shards it passes through:

- Its time never goes back.
- Its oscillator never steps.
- It uses no lease from another air, whose head-end this one's may know nothing of.

A shard that has a machine of its own loses all this in a reboot. Those processes then join no air again.
"""

from pathlib import Path

import numpy as np
from msgspec.structs import replace

from lanterncast.emulator.air.air import Air
from lanterncast.emulator.air.air_messages import MAX_LEAD_FRAMES, AskSnapshot, Carry, Grow, Physics, Remains
from lanterncast.emulator.air.clocks import OSCILLATOR
from lanterncast.model.mesh import MAX_RELAYS
from lanterncast.protocol.messages.leases import SLACK_FRAMES
from lanterncast.protocol.net.restart_memory import RestartMemory


class RelayHistory:
    def __init__(self, file: Path | None = None) -> None:
        """Make it before the fork. `file` keeps enough for an air to begin again after a reboot."""
        self._kept = RestartMemory[AskSnapshot](AskSnapshot)
        self._kept_run = RestartMemory[tuple[Physics, Grow]](tuple[Physics, Grow], file)
        self._physics: Physics | None = None
        self._last, self._growth = AskSnapshot(), Grow((), ())
        self._lives = np.zeros(MAX_RELAYS, np.int64)

    def recall(self) -> None:
        """Call as a shard's process starts."""
        self._last = self._kept.load() or self._last
        self._physics, self._growth = self._kept_run.load() or (None, self._growth)
        if self._last.clocks:
            rows = np.frombuffer(self._last.clocks.oscillators, OSCILLATOR)
            self._lives[rows["relay"]] = rows["life"]

    @property
    def remains(self) -> Remains | None:
        return Remains(self._physics, self._last.not_before) if self._physics else None

    def enter(self, physics: Physics) -> AskSnapshot:
        """What to join that air with. Any other run is forgotten."""
        if not self._physics or self._physics.run_id != physics.run_id:
            self._physics, self._last, self._growth = physics, AskSnapshot(), Grow((), ())
            self._lives.fill(0)
            self._kept.save(self._last)
            self._kept_run.save((physics, self._growth))
        return replace(self._last, growth=self._growth)

    def knows(self, relay: int, life: int) -> bool:
        return bool(self._lives[relay] == life)

    def note_life(self, relay: int, life: int) -> None:
        self._lives[relay] = life

    def note_frame(self, air: Air, term: int) -> None:
        """Call before any relay is woken in it."""
        now, known = air.growth, self._growth
        if self._physics and (len(now.births), now.recabling.epoch) > (
            len(known.births),
            known.recabling.epoch,
        ):
            self._growth = now
            self._kept_run.save((self._physics, self._growth))
        self._last = AskSnapshot(
            not_before=air.frame + 1 + MAX_LEAD_FRAMES,
            term=term,
            leased_until=max(self._last.leased_until, air.horizon + SLACK_FRAMES),  # Gateways know of later.
            clocks=Carry(air.frame, air.oscillators(self._lives).tobytes()),
        )
        self._kept.save(self._last)
