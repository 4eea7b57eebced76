"""A live run in Prometheus's text format, in base units. No label carries text from a user's file."""

from collections.abc import Mapping

from lanterncast.model.world import State
from lanterncast.web.operator.monitor import Monitor

CONTENT_TYPE = "text/plain; version=0.0.4; charset=utf-8"
_BYTES_PER_MEGABIT = 125_000


def metrics_text(monitor: Monitor) -> str:
    run, world = monitor.run, monitor.run.world
    lines: list[str] = []

    def add(name: str, meaning: str, value: float | Mapping[object, float] | None, label: str = "") -> None:
        kind = "counter" if name.endswith("_total") else "gauge"
        lines.extend([f"# HELP lanterncast_{name} {meaning}", f"# TYPE lanterncast_{name} {kind}"])
        if isinstance(value, Mapping):
            lines.extend(f'lanterncast_{name}{{{label}="{key}"}} {float(v)!r}' for key, v in value.items())
        elif value is not None:
            lines.append(f"lanterncast_{name} {float(value)!r}")

    def in_bytes(mbps: float | None) -> float | None:
        return None if mbps is None else round(mbps * _BYTES_PER_MEGABIT)

    def by_state(states: list[State]) -> dict[object, float]:
        return {state.value: states.count(state) for state in State}

    add("ready", "1 once the run is counting.", run.first_frame is not None)
    add("frames_total", "Frames that the air has played.", run.frame)
    add("real_time_factor", "Air seconds per wall second, lately.", run.real_time_factor)
    add("committed_epoch", "The newest epoch in the store.", run.commits[-1].epoch if run.commits else 0)
    add("running_epoch", "The newest epoch on the air.", run.running_epoch)
    leads: dict[object, float] = {c: c == run.leader for c in range(len(world.controllers))}
    add("leader", "1 for the controller that leads.", leads, "controller")
    add("controllers", "Controllers in each state.", by_state(world.controllers), "state")
    add("head_end_up", "1 while the head-end is live.", world.head_end is State.LIVE)
    add("relays", "Relays in each state.", by_state(world.relays), "state")
    add("links_cut", "Links that are cut.", len(world.cut))
    add("collisions_total", "Collisions that the air has counted.", run.collisions)
    add("access_points_reachable", "Access points with a path.", int(monitor.reachable[monitor.homes].sum()))
    short: dict[object, float] = dict(enumerate(monitor.short(), start=1))
    add("access_points_short", "Reachable access points that ask for a layer and lack it.", short, "layer")
    add("viewers", "Viewers, scripted and real.", int(monitor.viewers.sum()))
    add("lowest_rate_bytes_per_second", "The lowest rate of any access point.", in_bytes(monitor.lowest_mbps))
    worst = in_bytes(monitor.worst_served_mbps)
    add("worst_served_bytes_per_second", "The lowest average rate of any access point so far.", worst)
    add("longest_outage_seconds", "The longest time without a base layer so far.", monitor.longest_outage_s)
    broken: dict[object, float] = {n: p.state == "broken" for n, p in enumerate(monitor.promises(), start=1)}
    add("promise_broken", "1 once the live checks have seen a promise broken.", broken, "promise")
    return "\n".join(lines) + "\n"
