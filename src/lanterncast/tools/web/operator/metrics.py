"""A live run for Prometheus, in base units. No label carries text from a user's file."""

from collections import Counter
from collections.abc import Iterable, Iterator, Mapping
from heapq import nlargest
from typing import Any, get_args

from prometheus_client import generate_latest
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric
from prometheus_client.registry import Collector, CollectorRegistry

from lanterncast.model.backhaul import is_backhaul
from lanterncast.model.scenario import Cause
from lanterncast.model.world import State
from lanterncast.tools.web.operator import lossy_links
from lanterncast.tools.web.operator.darkness import WHYS
from lanterncast.tools.web.operator.monitor import Monitor
from lanterncast.tools.web.operator.orders import guaranteed
from lanterncast.tools.web.operator.sources import backup_on_air, is_lossy

CONTENT_TYPE = "text/plain; version=0.0.4; charset=utf-8"
MOST_LINKS = 50
_BYTES_PER_MEGABIT = 125_000
_ROLES = ("shard", "relays", "head-end", "controller")


def metrics_text(monitor: Monitor) -> str:
    registry = CollectorRegistry()
    registry.register(_Run(monitor))
    return generate_latest(registry).decode()


class _Run(Collector):
    def __init__(self, monitor: Monitor) -> None:
        self._monitor = monitor

    def collect(self) -> Iterable[Metric]:
        return [*_cluster(self._monitor), *_audience(self._monitor)]


def _cluster(monitor: Monitor) -> Iterator[Metric]:
    run, world = monitor.run, monitor.run.world
    yield _metric("ready", "1 once the run is counting.", run.first_frame is not None)
    yield _metric(
        "monitor_up", "0 while the other figures are stale.", monitor.follows and not monitor.is_blind
    )
    yield _metric("start_time_seconds", "When this run began, since 1970.", monitor.started_s)
    yield _metric("frames_total", "Frames that the air has played.", run.frame)
    yield _metric("real_time_factor", "Air seconds per wall second, lately.", monitor.real_time_factor)
    newest = run.commits[-1].epoch if run.commits else 0
    yield _metric("committed_epoch", "The newest epoch in the store.", newest)
    yield _metric("running_epoch", "The newest epoch on the air.", run.running_epoch)
    leads = {c: c == monitor.leader for c in range(len(world.controllers))}
    yield _metric("leader", "1 for the controller that leads.", leads, "controller")
    yield _metric("controllers", "Controllers in each state.", _by_state(world.controllers), "state")
    away = len(world.controllers) - len(world.working_controllers())
    yield _metric("controllers_down", "Controllers that are dead, paused or isolated.", away)
    yield _metric(
        "controller_majority", "1 while most controllers are together in the store.", monitor.majority
    )
    ailing = Counter(ailment.kind for ailment in monitor.ailments)
    yield _metric(
        "store_members_out", "Live controllers that take no part in the store.", ailing["store member"]
    )
    yield _metric("cables_broken", "Cables that carry nothing.", ailing["cable"] + len(world.cut_cables))
    yield _metric("lines_slow", "Lines from a head-end to a gateway that are thin or far.", ailing["line"])
    full = sum(ailment.state == "full" for ailment in monitor.ailments)
    yield _metric(
        "servers_stopped", "Viewer servers and front ports that do not run.", ailing["server"] - full
    )
    yield _metric("servers_full", "Viewer servers that have lately had no place for a viewer.", full)
    yield _metric("record_unsaved", "1 while the record cannot be written to its disk.", ailing["record"])
    yield _metric("recordings_unsaved", "Head-ends that cannot write their --record.", ailing["recording"])
    yield _metric("store_waiting", "1 while the store waits for somebody.", run.store_waits is not None)
    yield _metric("head_end_up", "1 while a head-end is live.", bool(world.working_head_ends()))
    out = len(world.head_ends) - len(world.working_head_ends())
    yield _metric("head_ends_down", "Head-ends that are dead, paused or isolated.", out)
    active = {
        head_end_index: head_end_index == run.active_head_end
        for head_end_index in range(len(world.head_ends))
    }
    yield _metric("head_end_active", "1 for the head-end that feeds the gateways.", active, "head_end")
    source = monitor.source
    yield _metric("source_up", "0 while viewers get a slate or a held picture.", source.state == "up")
    yield _metric("source_lossy", "1 while the source on the air arrives with holes.", is_lossy(source))
    on_air = source.lineup.on_air + 1 if source.lineup else None
    yield _metric("source_on_air", "Which source viewers get, counted from 1.", on_air)
    on_backup = backup_on_air(source) is not None
    yield _metric("backup_on_air", "1 while viewers get a backup that nobody chose.", on_backup)
    meaning = "Sources that are down or frozen, where there are several, and those of a standby head-end."
    yield _metric("sources_failed", meaning, len(monitor.source_failed_s))
    yield _metric("new_pictures_per_second", "Pictures sent that are not repeats, lately.", source.new_per_s)
    yield _metric("repeats_per_second", "Pictures repeated for want of CPU, lately.", source.repeats_per_s)
    standing = {relay: state for relay, state in enumerate(world.relays) if relay not in world.mesh.retired}
    yield _metric("relays", "Relays in each state.", _by_state([*standing.values()]), "state")
    yield _metric(
        "relays_misconfigured",
        "Relays whose site configuration keeps them silent.",
        len(monitor.misconfigured),
    )
    yield _metric(
        "relays_drained", "Relays that are ordered to send no video.", len(world.drained & standing.keys())
    )
    unmet = sum(each.is_known and not each.met for each in guaranteed(monitor))
    yield _metric("guarantees_unmet", "Access points that get less than their least_mbps.", unmet)
    yield _metric("rescue_running", "1 while the city has only the base layer.", monitor.rescue is not None)
    gateways = [world.relays[relay] for relay in world.gateways]
    yield _metric("gateways", "Gateways in each state.", _by_state(gateways), "state")
    kinds = Counter(role.partition(":")[0] for role in run.out_of_reach)
    roles = {kind: kinds[kind] for kind in _ROLES}
    yield _metric("roles_out_of_reach", "Shards and keepers of nodes that do not answer.", roles, "kind")
    unasked = {cause: run.unasked.get(cause, 0) for cause in get_args(Cause)}
    yield _metric("node_failures_total", "Nodes and servers that died or hung unasked.", unasked, "cause")
    yield _metric("links_cut", "Links that are cut.", len(world.cut - world.removed_links()))
    lossy = lossy_links.lossy(monitor)
    yield _metric("links_lossy", "Links that the controllers believe to lose 5% or more.", len(lossy))
    meaning = "Lossy links that lose at least twice what the mesh file says."
    yield _metric("links_worsened", meaning, len(lossy_links.worsened(monitor)))
    listed = {relay: position for position, relay in enumerate(standing)}  # A removed roof leaves no gap.
    lossiest = nlargest(MOST_LINKS, lossy, key=lossy.__getitem__)
    worst = {f"{listed[a]}-{listed[b]}{' backhaul' * is_backhaul((a, b))}": lossy[a, b] for a, b in lossiest}
    meaning = "The loss of the lossiest links, each named by its relays' positions in the mesh in force."
    yield _metric("link_loss_ratio", meaning, worst, "link")
    yield _metric("collisions_total", "Collisions that the air has counted.", run.collisions)
    broken = _numbered(promise.state == "broken" for promise in monitor.promises())
    yield _metric("promise_broken", "1 once the live checks have seen a promise broken.", broken, "promise")


def _audience(monitor: Monitor) -> Iterator[Metric]:
    darkness, points = monitor.darkness, len(monitor.homes)
    yield _metric("access_points", "Access points in the mesh.", points)
    yield _metric("access_points_reachable", "Access points with a path.", points - monitor.unreachable_count)
    counts, totals = monitor.dark_now(), dict(zip(WHYS, darkness.rising_total_s, strict=True))
    yield _metric(
        "access_points_dark", "Access points without video, reachable or not.", sum(counts.values())
    )
    meaning = "Access points on real roofs that are not known to be either lit or dark."
    yield _metric("access_points_unknown", meaning, int(darkness.unknown.sum()))
    meaning = "Those of the dark that the mesh itself gives no usable path."
    yield _metric("access_points_without_path", meaning, monitor.without_path)
    yield _metric("access_points_dark_by_reason", "Access points without video now.", counts, "reason")
    yield _metric(
        "dark_seconds_total", "Time known to be without video, summed over access points.", totals, "reason"
    )
    meaning = "Time for which access points were dark or only unheard, before their roofs could say which."
    yield _metric("unheard_seconds_total", meaning, darkness.unheard_total_s)
    longest_s = darkness.spell_s.max(initial=0) + monitor.still_s * monitor.air_has_stopped
    yield _metric("longest_dark_seconds", "The longest that anyone who is dark now has been so.", longest_s)
    short = _numbered(monitor.short())
    meaning = "Reachable access points that ask for a layer and lack it whole."
    yield _metric("access_points_short", meaning, short, "layer")
    yield _metric("viewers", "Viewers, scripted and real.", int(monitor.viewers.sum()))
    rates = _numbered(round(mbps * _BYTES_PER_MEGABIT) for mbps in monitor.rates_mbps[1:])
    yield _metric("layers_bytes_per_second", "The rate of the layers up to this one, now.", rates, "layer")
    yield _metric("fallback_relays", "Relays that a rescue holds on the base layer.", monitor.rescued_relays)
    for name, meaning, mbps in (
        (
            "lowest_rate",
            "The lowest rate of any reachable access point, or 0 with none.",
            monitor.lowest_mbps,
        ),
        ("worst_served", "The lowest average rate so far, each while reachable.", monitor.worst_served_mbps),
    ):
        rate = None if mbps is None else round(mbps * _BYTES_PER_MEGABIT)
        yield _metric(f"{name}_bytes_per_second", meaning, rate)
    meaning = "The longest time so far for which a reachable access point was dark."
    yield _metric("longest_outage_seconds", meaning, monitor.longest_outage_s)
    meaning = (
        "Of the time in which reachable access points asked for more, the part with at most the base layer."
    )
    yield _metric("base_only_share", meaning, monitor.shares.base_only)
    meaning = "The part of its reachable time for which an access point was dark, at the 99th percentile."
    yield _metric("frozen_share_p99", meaning, monitor.shares.frozen_p99)


def _metric(name: str, meaning: str, value: float | Mapping[Any, float] | None, label: str = "") -> Metric:
    kind = CounterMetricFamily if name.endswith("_total") else GaugeMetricFamily
    family = kind(f"lanterncast_{name}", meaning, labels=[label] if label else [])
    if isinstance(value, Mapping):
        for key, number in value.items():
            family.add_metric([str(key)], float(number))
    elif value is not None:
        family.add_metric([], float(value))
    return family


def _by_state(states: list[State]) -> dict[str, float]:
    return {state.value: states.count(state) for state in State}


def _numbered(values: Iterable[float]) -> dict[int, float]:
    return dict(enumerate(values, start=1))
