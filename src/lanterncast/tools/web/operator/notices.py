"""The notices in force, and how many access points have each.

No relay reports that. The head-end repeats them in the base layer, so a relay has them once it has played
through one round that began after they were stored. It keeps them until it dies. The swarm checks this.
"""

import math

import numpy as np
from msgspec import Struct

from lanterncast.model.notices import Notice, in_force
from lanterncast.model.world import State
from lanterncast.nodes.head_end.announcer import round_s
from lanterncast.tools.web.operator.run import RunState

MARGIN_S = 0.2


class Spread(Struct, frozen=True):
    text: dict[str, str]
    aps: tuple[str, ...] | None
    seconds: float
    """That it has left."""
    access_points: int
    have_it: int
    dark: int
    """Of those that lack it."""


class NoticeWatch:
    def __init__(self) -> None:
        self._watched: dict[Notice, tuple[int, np.ndarray]] = {}
        """For each, the epoch that has it, and for each relay the frame by which that will have it."""

    def sample(self, run: RunState, *, is_in_touch: bool) -> None:
        """Unless it `is_in_touch` with the controllers, a restarted head-end may not know of them."""
        standing, mesh = in_force(run.notices, run.world.clock()), run.world.mesh
        epoch = run.commits[-1].epoch if run.commits else 0
        self._watched = {each: self._watched.get(each, (epoch, np.empty(0))) for each in standing}
        if not standing:
            return
        wait_frames = mesh.radio.frames(run.delay_s + round_s(run.notices, mesh) + MARGIN_S)
        is_dead = np.array([state is State.DEAD for state in run.world.relays])
        is_lit = np.array(run.served) > 0
        for notice, (epoch, due) in self._watched.items():
            due = np.append(due, [math.inf] * (len(is_lit) - len(due)))
            is_hearing = is_lit & (is_in_touch and run.running_epoch >= epoch)
            due = np.where(
                is_hearing | (due <= run.frame), np.minimum(due, run.frame + wait_frames), math.inf
            )
            self._watched[notice] = epoch, np.where(is_dead, math.inf, due)

    def spreads(self, run: RunState) -> list[Spread]:
        mesh, found = run.world.mesh, []
        for notice in in_force(run.notices, run.world.clock()):
            due, named = self._watched.get(notice, (0, ()))[1], set(notice.aps or ())
            homes = [point.relay for point in mesh.access_points if not named or point.id in named]
            lacking = [relay for relay in homes if relay >= len(due) or due[relay] > run.frame]
            dark, left_s = sum(not run.served[relay] for relay in lacking), notice.ends_s - run.world.clock()
            found.append(
                Spread(
                    dict(notice.text),
                    notice.aps,
                    round(left_s, 1),
                    len(homes),
                    len(homes) - len(lacking),
                    dark,
                )
            )
        return found
