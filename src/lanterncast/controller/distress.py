"""When the leader gives up repairing and launches the lifeboat (`planner.lifeboat`), and when it comes back.

A repair routes round the failures that have been reported, but a dark district reports slowly, and a repair
takes a lease to start. When failures come in numbers, one repair only uncovers the need for the next.
The lifeboat needs no reports, and while it runs every relay reports quickly. Its price is the upper layers.

Invariant: this only chooses between two valid plans, so a wrong guess costs time or quality and nothing else.
"""

from collections import deque

from lanterncast.controller.beliefs import Beliefs
from lanterncast.controller.darkness import Darkness
from lanterncast.model.mesh import Mesh
from lanterncast.model.plan import Conditions
from lanterncast.wire.cable import LAUNCH_S, Commit, HeadEndStatus

MASS_S = 1.0
MASS_LINKS, MASS_STRANDED = 40, 20
"""Behind so many breaks, so large a dark district probably hides more."""
BOOTING_RELAYS = 50
"""So many would take longer to fetch an ordinary table, hop by hop, than the lifeboat takes to start."""
HEAVY_LOSS, LASTING_LOSS, POOR_LINKS = 0.11, 0.09, 10
"""An ordinary plan still brings the base layer at 10% loss, and no longer at 15%. The best link reads low."""
NOTABLE_LOSS, PASSED_LOSS = 0.06, 0.035
CLEAR_SHARE, SCARRED_SHARE, SQUALL_S = 0.05, 0.25, 2.0
"""Until so many poor links have proved good again, reports are slow and repairs are large."""
RELIGHT_S = 1.0
"""The head-end is kept waiting no longer than this, in case the lifeboat's job is lost."""
STAY_S, CALM_S, LONGEST_STAY_S = 0.5, 0.3, 8.0


class Distress:
    def __init__(self, mesh: Mesh, beliefs: Beliefs) -> None:
        self._mesh, self._beliefs, self._frames = mesh, beliefs, mesh.radio.frames
        self._darkness = Darkness(mesh, beliefs)
        self._broken = beliefs.broken_links
        self._breaks: deque[int] = deque(maxlen=MASS_LINKS)
        self._broken_moved_at = self._relit_at = self._afloat_at = self._changeable_at = 0
        self.blank = False
        """The gateways have no table, and the head-end no epoch."""
        self._stay_from: int | None = None

    def watch(self, frame: int) -> None:
        if (broken := self._beliefs.broken_links) is not self._broken:
            self._breaks.extend([frame] * len(broken - self._broken))
            self._broken, self._broken_moved_at = broken, frame

    def relights(self, frame: int, newest: Commit, head_end: HeadEndStatus | None) -> bool:
        """Whether the mesh and the head-end have rebooted together, and are waiting for the lifeboat."""
        reports = self._beliefs.gateway_reports()
        blank = (
            bool(reports) and all(report.blank for report in reports) and not (head_end and head_end.epoch)
        )
        if blank and not self.blank:
            self._relit_at, self._stay_from = frame, None
        self.blank = blank
        in_time = self._frames(LAUNCH_S) < frame < self._relit_at + self._frames(RELIGHT_S)
        return blank and in_time and not newest.ashore

    def land(self) -> None:
        self._stay_from = None

    def calls(self, frame: int, newest: Commit) -> bool:
        """Whether to launch the lifeboat."""
        booting = self._beliefs.booted_since(max(frame - self._frames(MASS_S), self._afloat_at))
        if booting >= BOOTING_RELAYS or self._squall(frame) or self._darkness.beyond_repair(frame, newest):
            return True
        mass = len(self._breaks) == MASS_LINKS and frame - self._breaks[0] <= self._frames(MASS_S)
        return mass and len(self._darkness.lately) >= MASS_STRANDED

    def over(self, frame: int, newest: Commit) -> bool:
        """Whether to leave the lifeboat, which `newest` is."""
        if self._stay_from is None or frame - self._afloat_at > self._frames(STAY_S):  # or it was not leading
            self._stay_from = frame + newest.lease_frames
        if self._lossy(LASTING_LOSS):
            self._stay_from = max(self._stay_from, frame)
        self._afloat_at = frame
        self._darkness.forget(frame, newest)
        self._breaks.clear()
        stayed, calm = frame - self._stay_from, frame - self._broken_moved_at >= self._frames(CALM_S)
        if stayed >= self._frames(LONGEST_STAY_S):
            return True
        if stayed < self._frames(STAY_S) or not calm or self._scarred():
            return False
        return self._beliefs.surveyed(self._relit_at)

    def missed(self, frame: int, conditions: Conditions) -> bool:
        """Whether a way back that was planned for these conditions has been overtaken by a failure."""
        overdue = frame - (self._stay_from or frame) >= self._frames(LONGEST_STAY_S)
        return not overdue and not self._broken <= conditions.down_links

    def _squall(self, frame: int) -> bool:
        """Loss is heavy, or a lesser one has just passed that was sudden or that the gateways saw."""
        poor_share = len(self._beliefs.poor_links()) / max(1, len(self._mesh.links))
        if poor_share < CLEAR_SHARE or self._gateway_loss() >= NOTABLE_LOSS:
            self._changeable_at = frame
        lately = self._changeable_at > max(frame - self._frames(SQUALL_S), self._afloat_at)
        return self._lossy(HEAVY_LOSS) or (lately and self._scarred())

    def _gateway_loss(self) -> float:
        """Under heavy loss few reports get through, so the gateways' own counts stand for the mesh."""
        return min((report.loss for report in self._beliefs.gateway_reports()), default=0)

    def _lossy(self, loss: float) -> bool:
        enough = min(POOR_LINKS, len(self._mesh.links) // 2)
        return self._gateway_loss() >= loss and len(self._beliefs.poor_links()) >= enough

    def _scarred(self) -> bool:
        """Loss has passed, but left much of the mesh marked poor, so slow to report and hard to repair."""
        many, poor = max(POOR_LINKS, SCARRED_SHARE * len(self._mesh.links)), self._beliefs.poor_links()
        if self._gateway_loss() > PASSED_LOSS or len(poor) < many:
            return False
        joined = self._mesh.hops(self._broken)  # The others' marks stay until they are heard from.
        return sum(a in joined and b in joined for a, b in poor) >= many
