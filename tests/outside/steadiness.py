"""With a delay, the limit on layer changes does not bind a minute in which a path's loss was uneven."""

import numpy as np

from .airtime import running_epoch
from .record import Record, World, stretches


def even_minutes(record: Record, world: World, relay: int) -> list[np.ndarray]:
    """Stretches of a minute, or else the whole run, with no bursts or change of loss on a relay's path."""
    uneven, running = np.zeros(record.frames, bool), running_epoch(record)
    for epoch in set(running.tolist()) & record.plans.keys():
        relays = record.path_up(epoch, relay)
        path = record.joining(relays[:-1], relays[1:])
        loss, bursts = world.way_loss[:, path], world.way_burst_frames[:, path]
        changed = np.diff(loss, prepend=loss[..., :1]) != 0
        changed |= np.diff(bursts, prepend=bursts[..., :1]) != 0
        uneven |= (running == epoch) & (changed | (bursts > 0)).any((0, 1))
    even = stretches(~uneven[record.first + 1 : record.last + 1]) + record.first + 1
    return [span for span in even if span[1] - span[0] >= min(60 * record.second, record.last - record.first)]
