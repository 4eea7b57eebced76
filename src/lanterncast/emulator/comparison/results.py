"""What became of each run, and of a whole comparison, as their files hold it."""

from typing import Literal

from msgspec import Struct

from lanterncast.emulator.comparison.runs import Run, Settings

Verdict = Literal["crashed", "broken", "not shown", "not judged", "kept"]
"""The gravest first. All but the first are the audit's."""
FAILED: tuple[Verdict, ...] = ("crashed", "broken", "not shown")


class Result(Struct, frozen=True, kw_only=True):
    case: str
    mesh: str
    scenario: str
    method: str
    seed: int
    verdict: Verdict
    problem: str = ""
    """Why the verdict is not "kept"."""
    figures: dict[str, int | float | str | None] = {}
    """Every single number of the report, and a few more. A run that crashed has none."""
    cpu_s: float | None = None
    """Of the simulation, without its audit. Nothing else here differs when a run is repeated."""
    inputs: str = ""
    """A digest of the mesh and the scenario with its seed, by which runs are paired."""
    sources: dict[str, str] = {}
    """A digest of each file of the user's own code that the run loaded."""
    record: str = ""
    """Its place in the comparison's folder, if it was kept."""

    @staticmethod
    def of(run: Run, verdict: Verdict, problem: str) -> "Result":
        case = run.case
        return Result(
            case=case.title,
            mesh=case.mesh_name_for(run.seed),
            scenario=case.scenario_name,
            method=run.method.name,
            seed=run.seed,
            verdict=verdict,
            problem=problem,
        )

    @property
    def name(self) -> str:
        return f"{self.mesh}, {self.scenario}, {self.method}, seed {self.seed}"


class Comparison(Struct, frozen=True, kw_only=True):
    release: str
    build: str
    settings: Settings
    cases: list[str]
    methods: list[str]
    """The others are set against the first."""
    runs: int
    results: list[Result]
    """Those of the runs that are over."""
