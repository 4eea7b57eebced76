"""The head-ends and controllers of a network, each on its own time."""

from collections.abc import Callable, Sequence
from contextlib import ExitStack, closing
from pathlib import Path

from lanterncast.model.mesh import Mesh
from lanterncast.nodes.controller.turnover import Turnover
from lanterncast.nodes.head_end.airing import Airing
from lanterncast.nodes.head_end.frozen_sources import FrozenSources
from lanterncast.nodes.head_end.kept_orders import KeptOrders
from lanterncast.nodes.hosting.controller_folder import ControllerFolder
from lanterncast.nodes.hosting.roles import Role, with_encoding
from lanterncast.nodes.standalone.keeping import keep, run_watched
from lanterncast.nodes.standalone.network import KEYS_FILE, NETWORK_FILE, Keys, Network, load
from lanterncast.protocol.messages.formats import FIRST
from lanterncast.protocol.net import names
from lanterncast.protocol.net.clocks import CableFilter
from lanterncast.protocol.net.connections import claim
from lanterncast.protocol.net.own_time import OwnTime
from lanterncast.protocol.net.watermark import Watermark, handed_on


class CabledNodes:
    def __init__(self, folder: Path, mesh: Mesh) -> None:
        self._mesh, self._keys = mesh, load(folder / KEYS_FILE, Keys)
        self._network = load(folder / NETWORK_FILE, Network)
        self.cluster = self._network.cluster(mesh, self._keys)
        self._retiring_s, self._checks = 0.0, dict[str, Callable[[], object]]()

    def run(self, roles: Sequence[Role], state_dir: Path) -> None:
        """Until SIGINT or SIGTERM."""
        names.learn(self.cluster.hosts)
        with ExitStack() as held:
            ready = {"head-end": self._head_end, "controller": self._controller}
            mains = {str(role): ready[role.kind](role, state_dir, held) for role in roles}
            keep(mains, retiring_s=self._retiring_s, checks=self._checks)

    def _time(self) -> OwnTime:
        return OwnTime(self._mesh.radio, self._keys.began_s)

    def _head_end(self, role: Role, state_dir: Path, held: ExitStack) -> Callable[[], None]:
        from lanterncast.nodes.head_end.launch import prepare
        from lanterncast.nodes.head_end.process import RETIRING_S, run_head_end

        cluster, mesh, head_end_index, watermark = (
            with_encoding(self.cluster),
            self._network.as_installed(self._mesh),
            role.number,
            Watermark(),
        )
        held.enter_context(claim(cluster.head_ends[head_end_index], cluster.secret, str(role)))
        clip = prepare(cluster, mesh, head_end_index, state_dir)
        held.enter_context(handed_on(watermark, cluster, str(role), leave=True))
        self._retiring_s = RETIRING_S * bool(cluster.standby)
        aired, set_up = state_dir / f"aired-{head_end_index}", f"{cluster.run_id} {self._network.turnovers}"
        frozen = FrozenSources(state_dir / f"frozen-{head_end_index}")
        kept = KeptOrders(state_dir / f"orders-{head_end_index}", self._keys.began_s)
        return lambda: run_watched(
            run_head_end(
                cluster,
                mesh,
                head_end_index,
                watermark,
                clip,
                self._time(),
                CableFilter(),
                frozen,
                airing=Airing(aired, set_up),
                kept=kept,
            )
        )

    def _controller(self, role: Role, state_dir: Path, held: ExitStack) -> Callable[[], None]:
        from lanterncast.nodes.controller.process import preload, run_controller

        cluster, mesh, head_end_index, watermark = self.cluster, self._mesh, role.number, Watermark()
        folder = held.enter_context(closing(ControllerFolder(state_dir / f"controller-{head_end_index}")))
        self._checks[str(role)] = lambda: folder.check("kept")
        preload(mesh)
        former, has_moved = self._network.former_gateways, self._network.has_moved
        turnover = Turnover(cluster.run_id, len(cluster.head_ends), mesh, former, has_moved)
        return lambda: run_watched(
            run_controller(
                *(cluster, mesh, head_end_index, folder.path, watermark, self._time(), CableFilter()),
                turnover=turnover,
                first_format=self._network.first_format or FIRST,
            )
        )
