"""One run of a comparison: its simulation, its audit and its figures."""

import time
from collections.abc import Callable
from pathlib import Path
from typing import get_args

from msgspec import structs

from lanterncast.emulator.comparison.hindsight import hindsight_mbps, moments_s
from lanterncast.emulator.comparison.results import Result, Verdict
from lanterncast.emulator.comparison.runs import Run, digest_of
from lanterncast.emulator.simulation.recorded import recorded
from lanterncast.emulator.simulation.simulation import Options
from lanterncast.model.scenario import scenario_jsonl
from lanterncast.model.world import World
from lanterncast.nodes.controller.jobs import PlannerOptions
from lanterncast.tools.audit.report import Report
from lanterncast.tools.audit.run import examine, save_report

_SIMULATION_SHARE = 0.8
"""Of a run's time, roughly. The audit takes the rest."""


def play(run: Run, directory: Path, progress: Callable[[float], None]) -> Result:
    """Leaves the record in `directory`, with the scenario in it. `progress` is told the share done."""
    (mesh, scenario), settings = run.case.draw(run.seed), run.settings
    planner = PlannerOptions(
        method=run.method.planner,
        reserve=settings.reserve,
        whole_layers=settings.whole_layers,
        first_steps=settings.steps,
    )
    due_s, worlds = moments_s(scenario.seconds) if settings.hindsight else [], list[World]()

    def played(seconds: float) -> None:
        progress(_SIMULATION_SHARE * seconds / scenario.seconds)
        if due_s and seconds >= due_s[0]:
            worlds.append(city.world.copy())
            del due_s[0]

    began_s = time.process_time()
    with recorded(
        mesh, scenario, directory, Options(planner=planner, delay_s=settings.delay_s, compiled=True)
    ) as city:
        (directory / "scenario.jsonl").write_bytes(script := scenario_jsonl(scenario))
        city.play(played)
    cpu_s = round(time.process_time() - began_s, 1)
    report = examine(directory, lambda share: progress(1 - (1 - _SIMULATION_SHARE) * (1 - share))).report
    save_report(directory, report)
    figures = _figures(report)
    figures["plans_per_min"] = round((len(city.commits) - 1) * 60 / scenario.seconds, 2)
    figures["rescues"] = len(city.rescues)
    if settings.hindsight:
        best, worst = hindsight_mbps(worlds, whole_layers=settings.whole_layers), report.worst_served_mbps
        figures["hindsight_mbps"] = best
        figures["share_of_hindsight"] = None if best is None or worst is None else round(worst / best, 4)
    result = Result.of(run, *_verdict(report))
    return structs.replace(result, figures=figures, cpu_s=cpu_s, inputs=digest_of(mesh.digest, script))


def _figures(report: Report) -> dict[str, int | float | str | None]:
    """The headline comes first."""
    fields = {"worst_served_mbps": None} | structs.asdict(report)
    del fields["not_shown"]
    return {
        name: value
        for name, value in fields.items()
        if isinstance(value, int | float | str | None) and not isinstance(value, bool)
    }


def _verdict(report: Report) -> tuple[Verdict, str]:
    gravest = next(each for each in get_args(Verdict) if each in report.verdicts.values())
    problems = [*map(str, report.breaches), *filter(None, [report.not_shown]), *map(str, report.not_judged)]
    more = sum(report.breach_counts.values()) - 1
    return gravest, "".join(problems[:1]) + f" (and {more:,} more)" * (more > 0)
