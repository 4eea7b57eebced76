"""Which run a page follows, when the nodes that it hears are not all of one.

Invariant: a minority of the controllers can neither end the page, nor draw it away from the majority's run.
A machine that was off during a `setup`, or was restored from a backup, is such a minority.
"""

import logging
from collections import Counter

from lanterncast.model.errors import UserError
from lanterncast.protocol.messages.cable import CONTROLLER
from lanterncast.protocol.net.bulletins import Bulletin
from lanterncast.protocol.net.config import MESH_FILE, Cluster
from lanterncast.tools.web.operator.ailments import Node
from lanterncast.tools.web.operator.reported_view import SILENT_S

log = logging.getLogger(__name__)


class RunChoice:
    def __init__(self, cluster: Cluster, mesh_digest: str) -> None:
        self._cluster, self._mesh_digest = cluster, mesh_digest
        self._heard: dict[Node, tuple[str, float]] = {}
        self._of_other_meshes: set[str] = set()
        self._followed: str | None = None

    def hear(self, node: Node, bulletin: Bulletin, now_s: float) -> str | None:
        """Returns the `run_id` to follow. Raises UserError if most controllers run another mesh."""
        is_other = bulletin.survey and bulletin.survey.mesh_digest != self._mesh_digest
        if is_other and bulletin.run_id not in self._of_other_meshes:
            self._of_other_meshes.add(bulletin.run_id)
            log.warning("controller %d runs another mesh than this page's, and counts as down", node.number)
        self._heard[node] = bulletin.run_id, now_s
        live = {each: run for each, (run, at_s) in self._heard.items() if now_s - at_s <= SILENT_S}
        votes = Counter(run for each, run in live.items() if each.kind == CONTROLLER)
        majority = len(self._cluster.controllers) // 2 + 1
        if any(votes[run] >= majority for run in self._of_other_meshes):
            raise UserError(
                f"most controllers run another mesh than this {MESH_FILE}; copy the folder that `setup` "
                "wrote last to whichever machines lack it"
            )

        def rank(run: str) -> tuple[bool, ...]:
            return votes[run] >= majority, run == self._cluster.run_id, run == self._followed

        runs = [run for run in live.values() if run not in self._of_other_meshes]
        last = None if self._followed in self._of_other_meshes else self._followed
        self._followed = max(runs, key=rank, default=last)
        return self._followed
