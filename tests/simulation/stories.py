"""A running city for a test to do things to. Every story ends with an audit."""

from contextlib import contextmanager
from dataclasses import replace
from itertools import pairwise

from lanterncast.emulator.simulation.simulation import Options, Simulation
from lanterncast.model.mesh import DEFAULT_LAYERS, AccessPoint, Mesh, Radio, Site, link
from lanterncast.model.plan import Plan
from lanterncast.model.row import Row
from lanterncast.model.scenario import Scenario
from lanterncast.nodes.controller.jobs import PlannerOptions
from lanterncast.record.record import RecordWriter
from lanterncast.tools.audit import run_audit


def sketch(*paths, gateways="g", asks=3, radio=None):
    """A mesh from paths of one-letter relays, such as "gab", "gcb". Only links make relays interfere."""
    names = list(dict.fromkeys("".join(paths)))
    sites = tuple(Site(name, 5000 * place, 0, name in gateways) for place, name in enumerate(names))
    pairs = (link(names.index(a), names.index(b)) for path in paths for a, b in pairwise(path))
    points = tuple(AccessPoint(f"at-{name}", relay, asks) for relay, name in enumerate(names))
    return Mesh("sketch", radio or Radio(), DEFAULT_LAYERS[:4], sites, tuple(dict.fromkeys(pairs)), points)


def quick_line(hops, slots=4):
    """A line, and a plan for the base layer that crosses over twenty hops in a frame."""
    line = sketch("g" + "".join(chr(0x100 + hop) for hop in range(hops)), asks=1)

    def row(hop):
        first = 5 * hop % 110
        return Row(hop - 1 if hop else None, (tuple(range(first, first + slots)),), ((hop % 3, 119),))

    return line, Plan(1, 3, tuple(map(row, range(hops + 1))))


def two_ways_round(slow_hops, quick_hops):
    """A ring with viewers only at relay `slow_hops`, and two plans in which all send the base layer.

    In the first, the second layer comes the slow way, at a hop a frame. In the other it comes the quick way.
    """
    size = slow_hops + quick_hops
    names = "".join(chr(0x100 + place) for place in range(size))
    ring = sketch(names + names[0], gateways=names[0], asks=2)
    ring = replace(ring, layers=ring.layers[:2], access_points=(ring.access_points[slow_hops],))

    def first_slot(place):
        """Each relay has three slots. They fall along the slow way, and rise along the quick one."""
        if place == 0:
            return 0
        return 3 * (38 - place if place <= slow_hops else (size - place - 1) % 12 + 1)

    def row(place, slowly):
        first = first_slot(place)
        parent = place - 1 if 0 < place < slow_hops + slowly else (place + 1) % size if place else None
        carries = place < slow_hops if slowly else not 0 < place <= slow_hops
        turn = place % 4, 119 - (place >= size - size % 4)
        return Row(parent, ((first,), (first + 1, first + 2))[: 1 + carries], (turn,))

    return ring, *(Plan(1, 4, tuple(row(place, slowly) for place in range(size))) for slowly in (True, False))


@contextmanager
def unaudited(mesh, directory, *, seed=1, controllers=3, head_ends=1, drift_ppm=20, reserve=True, **options):
    """Yields a simulation in which everyone has the base layer."""
    with RecordWriter(directory, mesh, mode="simulate", controllers=controllers) as record:
        planner = PlannerOptions(reserve=reserve)
        scenario = Scenario(60, seed, controllers=controllers, head_ends=head_ends, drift_ppm=drift_ppm)
        city = Simulation(mesh, scenario, record, Options(planner=planner, **options))
        city.warm_up()
        city.wait(1)
        yield city
        city.finish()


@contextmanager
def running(mesh, directory, *, clean=True, **options):
    """The same, and afterwards its `report` is the audit's."""
    with unaudited(mesh, directory, **options) as city:
        yield city
    city.report = run_audit(directory)
    assert not clean or city.report.all_kept, [*map(str, city.report.breaches), city.report.verdicts]


def flap(city, way, *, lost_s, back_s, times):
    """Whichever head-end is active is lost, again and again."""
    for _ in range(times):
        city.do(way, head_end=True)
        city.wait(lost_s)
        city.do({"isolate": "rejoin", "pause": "resume"}[way], head_end=True)
        city.wait(back_s)
    city.wait(2)


def parent_of(city, name):
    return city.mesh.relays[city.plan.rows[city.mesh.relay_index[name]].parent].id
