"""The conductor's `Apply` messages in the hub, each of which comes into force whole, in turn, and once."""

from collections import deque

from lanterncast.emulator.air import air_messages as air
from lanterncast.model.mesh import MAX_RELAYS


class Applies:
    def __init__(self) -> None:
        self.waiting: deque[air.Apply] = deque()
        self.in_force = 0
        self._boot_frames = [0] * MAX_RELAYS

    def take(self, frame: int) -> list[air.Apply]:
        """A radio is not booted while an order of its last process may be on its way."""
        taken: list[air.Apply] = []
        while self.waiting:
            switches = [command for command in self.waiting[0].commands if isinstance(command, air.Switch)]
            if any(s.do == "boot" and frame < self._boot_frames[s.relay] for s in switches):
                break
            for relay in (switch.relay for switch in switches if switch.do == "silence"):
                self._boot_frames[relay] = frame + 1 + air.MAX_LEAD_FRAMES
            taken.append(self.waiting.popleft())
        self.in_force += len(taken)
        return taken

    def take_over(self, recall: air.Recall, newest: air.Resume) -> list[air.Command]:
        """Returns the commands that an earlier hub has called in force, and that reached no replica."""
        self._boot_frames = [newest.frame + 1 + air.MAX_LEAD_FRAMES] * MAX_RELAYS
        if not recall.began:
            return []
        self.in_force = max(played := newest.applied[newest.frame], recall.applied)
        unheard = recall.in_force[len(recall.in_force) - (self.in_force - played) :]
        return [command for apply in unheard for command in apply.commands]
