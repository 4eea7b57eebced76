"""A simulation from launch to a closed record, as `simulate`, `compare` and the API run one."""

from collections.abc import Iterable, Iterator
from contextlib import closing, contextmanager
from pathlib import Path

from lanterncast.emulator.air.loading import airs_parts, warm_up
from lanterncast.emulator.machines.compilation import Compilation, planners_parts
from lanterncast.emulator.simulation.simulation import Options, Simulation
from lanterncast.emulator.trial.builtin_mesh import village_over_ip
from lanterncast.model.districts import DISTRICT_RELAYS
from lanterncast.model.errors import UserError
from lanterncast.model.mesh import Mesh
from lanterncast.model.plan import ladder_of
from lanterncast.model.rules import broken_rules
from lanterncast.model.scenario import Scenario
from lanterncast.nodes.relay.compiled import COMPILED_RELAY_S, LOADED_RELAY_S, MANY_RELAYS, compiling
from lanterncast.record.record import RecordWriter
from lanterncast.tools.maps.generate import generate_city


def load_native_code(mesh: Mesh, compiled_relays: int) -> None:
    """Compiles on several cores whatever the cache lacks. Call it while no other thread runs Python."""
    parts = planners_parts() | airs_parts(mesh)
    with compiling(compiled_relays), closing(Compilation(parts)) as compilation:
        compilation.load(*parts)


def load_code_for_any_city() -> None:
    """Some of it is needed only with backhaul, with many relays, with borders or with many gateways."""
    from lanterncast.emulator.machines import fan_out

    load_native_code(village_over_ip(), MANY_RELAYS)
    warm_up(generate_city(DISTRICT_RELAYS + 1))
    fan_out.load_code()


def relays_worth_compiling(mesh: Mesh, scenario: Scenario, options: Options) -> int:
    """For `load_native_code`, before a single run. It is 0 if compiling would take longer than it saves."""
    is_shared = options.cores > 1 or options.helpers > 0
    return relays_to_compile_for([(len(mesh.relays), scenario.seconds)]) or len(mesh.relays) * is_shared


def relays_to_compile_for(runs: Iterable[tuple[int, float]]) -> int:
    """The same before several runs, each given by its relays and seconds. Small cities count too."""
    sizes = (relays * seconds for relays, seconds in runs)
    return MANY_RELAYS * (sum(size for size in sizes if size >= LOADED_RELAY_S) >= COMPILED_RELAY_S)


def check_first_plan(mesh: Mesh, options: Options, name: object) -> None:
    if plan := options.first_plan:
        for breach in broken_rules(mesh, plan):
            raise UserError(f"{name}: {breach}")
        if options.planner.whole_layers and ladder_of(mesh, plan) != mesh.whole_ladder:
            raise UserError(f"{name} thins a layer, which --whole-layers forbids")


@contextmanager
def recorded(
    mesh: Mesh, scenario: Scenario, directory: Path, options: Options, cap_bytes: int | None = None
) -> Iterator[Simulation]:
    """Gives a simulation to play. Its record is closed afterwards, and can then be audited."""
    with (
        RecordWriter(
            directory,
            mesh,
            mode="simulate",
            controllers=scenario.controllers,
            seed=scenario.seed,
            cap_bytes=cap_bytes,
        ) as record,
        closing(Simulation(mesh, scenario, record, options)) as simulation,
    ):
        yield simulation
