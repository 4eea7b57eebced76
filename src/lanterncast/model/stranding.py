"""Whom an order would leave without a path.

Invariant: a failure never excuses an order. What is down is no way round, and whoever is down or cut off for
the moment must still have a path once that is over.
"""

import dataclasses
from collections.abc import Collection
from typing import NamedTuple

from msgspec import Struct, structs

from lanterncast.model.mesh import USABLE_LOSS, WEAK_LOSS, Link, Mesh
from lanterncast.model.score import is_thin
from lanterncast.model.world import World


class Failures(NamedTuple):
    relays: frozenset[int] = frozenset()
    cut: frozenset[Link] = frozenset()
    losses: frozenset[tuple[Link, float]] = frozenset()
    """Of the links that are not usable."""
    unfed: frozenset[int] = frozenset()


class Hindrances(Struct, frozen=True):
    """All that stands in the way of video, besides what the mesh itself says."""

    drained: frozenset[int]
    failures: Failures
    lingering_relays: frozenset[int] = frozenset()
    lingering_links: frozenset[Link] = frozenset()
    lingering_cables: frozenset[int] = frozenset()
    """What the mesh has lost, and yet carries video until its replacement does."""

    @staticmethod
    def of(world: World) -> "Hindrances":
        mesh = world.mesh
        failures = Failures(
            frozenset(world.down_relays() - mesh.retired),
            frozenset(world.cut - mesh.retired_links),
            frozenset(each for each in world.loss.items() if each[1] > USABLE_LOSS).difference(
                mesh.link_loss, ((each.name, each.worse_loss) for each in mesh.backhaul)
            ),
            frozenset(world.unfed_gateways() if world.working_head_ends() else ()),
        )
        lingering = mesh.retired - world.down_relays() - world.drained, mesh.retired_links - world.cut
        cables = world.gateways.difference(mesh.gateways)
        return Hindrances(frozenset(world.drained_by_order), failures, *lingering, cables)

    def stranded_by_drain(self, mesh: Mesh, relays: Collection[int]) -> list[str]:
        """The access points whose every path leads through these relays, drained yet or not."""
        before = structs.replace(self, drained=self.drained.difference(relays))
        meshes = [mesh] if relays else []
        if relays and (self.lingering_relays or self.lingering_links or self.lingering_cables):
            retired, links = mesh.retired - self.lingering_relays, mesh.retired_links - self.lingering_links
            cabled = mesh.with_gateways(self.lingering_cables.union(mesh.gateways))
            meshes.append(standing := dataclasses.replace(cabled, retired=retired, retired_links=links))
            vars(standing)["neighbours"] = mesh.neighbours
        lost = {name for each in meshes for name in before._stranded(each, each, self.drained.union(relays))}
        return [point.id for point in mesh.access_points if point.id in lost]

    def _outlooks(self, mesh: Mesh) -> set[Failures]:
        now = self.failures
        return {Failures(), now._replace(relays=now.relays.difference(mesh.gateways), unfed=frozenset()), now}

    def stranded_by_apply(self, before: Mesh, after: Mesh) -> list[str]:
        """With those that it adds where the mesh has no path."""
        return self._stranded(before, after, self.drained)

    def _stranded(self, before: Mesh, after: Mesh, drained: frozenset[int]) -> list[str]:
        lost = set[str]()
        for failures in self._outlooks(before):
            has_weak_links = failures.losses or after.link_loss or after.backhaul
            for most_loss in (USABLE_LOSS, WEAK_LOSS) if has_weak_links else (USABLE_LOSS,):
                had = _with_a_path(before, self.drained, failures, most_loss)
                lost |= had - _with_a_path(after, drained, failures, most_loss)
        if added := after.access_point_index.keys() - before.access_point_index.keys():
            lost |= added - _with_a_path(after, drained, Failures(), USABLE_LOSS)
        return [point.id for point in after.access_points if point.id in lost]


def _with_a_path(mesh: Mesh, drained: frozenset[int], failures: Failures, most_loss: float) -> set[str]:
    joined = _joined(mesh, drained, failures, most_loss)
    return {point.id for point in mesh.access_points if point.relay in joined}


def _joined(mesh: Mesh, drained: frozenset[int], failures: Failures, most_loss: float) -> set[int]:
    lossy = {ends for ends, loss in (*mesh.link_loss, *failures.losses) if loss > most_loss}
    lossy.update(each.name for each in mesh.backhaul if each.worse_loss > most_loss or is_thin(mesh, each))
    down = lossy | failures.cut | mesh.retired_links
    return set(mesh.hops(down, mesh.retired, failures.unfed, drained | failures.relays))
