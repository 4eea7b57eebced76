"""Many random runs, each simulated and audited. A seed replays its run exactly."""

import multiprocessing
import tempfile
import traceback
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

from msgspec import Struct, structs

from lanterncast.emulator.simulation.absences import with_absence
from lanterncast.emulator.simulation.backhaul import with_backhaul
from lanterncast.emulator.simulation.growth import with_growth
from lanterncast.emulator.simulation.maintenance import with_maintenance
from lanterncast.emulator.simulation.notices import NoticeJudge, with_notices
from lanterncast.emulator.simulation.random_runs import draw_run
from lanterncast.emulator.simulation.simulation import Options, Simulation
from lanterncast.model.errors import UserError
from lanterncast.model.scenario import scenario_jsonl
from lanterncast.nodes.controller.recovery import worst_recovery_s
from lanterncast.record.record import RecordWriter
from lanterncast.tools.audit import examine
from lanterncast.tools.audit.run import save_report
from lanterncast.video.stream.picture import DELAY_S

MOST_RELAYS = 60


class Outcome(Struct, frozen=True):
    seed: int
    relays: int
    seconds: float
    problems: tuple[str, ...] = ()
    """Promises that were broken or not shown, or a crash."""
    longest_outage_s: float = 0
    """Or starvation, if that was longer."""
    dark_ap_s: float = 0
    """Access-point seconds spent dark, reachable or not."""
    foreseen_s: float = 0
    """The worst recovery that was worked out from the first plan."""
    unplannable: bool = False
    """The planner refused the city, so nothing ran."""
    unjudged_ap_s: float = 0
    """Access-point seconds of a lack that the audit could neither blame on the run nor clear."""


def run_seed(
    seed: int,
    most_relays: int = MOST_RELAYS,
    keep_in: Path | None = None,
    *,
    lossy: bool = False,
    head_ends: int = 1,
    absences: bool = False,
    maintenance: bool = False,
    growth: bool = False,
    backhaul: bool = False,
    notices: bool = False,
    long_naps: bool = False,
) -> Outcome:
    """With `keep_in`, leaves the record there, and in it the scenario that was drawn."""
    mesh, scenario, planner = draw_run(seed, most_relays, lossy=lossy, head_ends=head_ends)
    mesh, scenario = with_backhaul(mesh, scenario, lossy=lossy) if backhaul else (mesh, scenario)
    scenario = with_maintenance(mesh, scenario) if maintenance else scenario
    scenario = with_growth(mesh, scenario) if growth else scenario
    scenario = with_notices(mesh, scenario) if notices else scenario
    scenario, skip = with_absence(mesh, scenario) if absences else (scenario, None)
    scenario = structs.replace(scenario, seconds=scenario.seconds + DELAY_S)  # Viewers see the end too.
    outcome = partial(Outcome, seed, len(mesh.relays), scenario.seconds)
    with tempfile.TemporaryDirectory(prefix="lanterncast-swarm-") as scratch:
        directory = keep_in or Path(scratch)
        with RecordWriter(
            directory, mesh, mode="simulate", controllers=scenario.controllers, seed=seed
        ) as record:
            (directory / "scenario.jsonl").write_bytes(scenario_jsonl(scenario))
            simulation = Simulation(
                mesh, scenario, record, Options(planner=planner, long_naps=long_naps or None)
            )
            judge = NoticeJudge(simulation, DELAY_S)
            try:
                simulation.play(judge.look if notices else lambda _: None, skip)
                judge.check_the_store()
            except Exception as error:
                if isinstance(error, UserError) and not simulation.commits:
                    return outcome(unplannable=True)
                place = traceback.extract_tb(error.__traceback__)[-1]
                where = f"{Path(place.filename).name}:{place.lineno}"
                return outcome(problems=(f"crash in frame {simulation.frame} at {where}: {error!r}",))
        audit = examine(directory)
        save_report(directory, audit.report)
    unshown = [f"not shown: {audit.report.not_shown}"] if audit.report.not_shown else []
    return outcome(
        problems=(*map(str, audit.report.breaches), *unshown, *judge.problems),
        longest_outage_s=max(audit.report.longest_outage_s, audit.report.longest_starvation_s or 0),
        dark_ap_s=audit.report.dark_ap_s,
        unjudged_ap_s=audit.report.unjudged_ap_s,
        foreseen_s=worst_recovery_s(mesh, simulation.commits[1].plan),
    )


def run_seeds(play: Callable[[int], Outcome], seeds: Iterable[int], workers: int) -> Iterator[Outcome]:
    """In the order of `seeds`. `play` is `run_seed` with its options."""
    pool = ProcessPoolExecutor(workers, multiprocessing.get_context("spawn"))
    try:
        yield from pool.map(play, seeds)
    finally:
        pool.shutdown(cancel_futures=True)
