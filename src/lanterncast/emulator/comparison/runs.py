"""What a comparison is to run: each method on each case with each seed."""

import hashlib
from collections.abc import Sequence
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path
from typing import NamedTuple

import msgspec
from msgspec import Struct, structs

from lanterncast.model.errors import UserError
from lanterncast.model.mesh import Mesh
from lanterncast.model.mesh_file import load_mesh, mesh_json
from lanterncast.model.scenario import Scenario, load_scenario, scenario_jsonl
from lanterncast.tools.maps.nights.nights import ORDINARY_RELAYS, ROUGH_RELAYS, Night, generate_night
from lanterncast.tools.maps.scenarios import KINDS, generate_scenario


class Settings(Struct, frozen=True, kw_only=True):
    """What is the same in all runs, and changes their results."""

    delay_s: float
    reserve: bool = True
    whole_layers: bool = False
    steps: int | None = None
    hindsight: bool = False


@dataclass(frozen=True)
class MeshCase:
    """A mesh file with a scenario file, or with a kind of scenario that each seed draws anew."""

    mesh_name: str
    scenario_name: str
    mesh: Mesh
    scenario: Scenario | str
    seconds: float

    @property
    def title(self) -> str:
        return f"{self.mesh_name}, {self.scenario_name}"

    @property
    def relays(self) -> int:
        return len(self.mesh.relays)

    @cached_property
    def digest(self) -> str:
        script = self.scenario if isinstance(self.scenario, str) else scenario_jsonl(self.scenario)
        return digest_of(self.title, mesh_json(self.mesh), script, self.seconds)

    def mesh_name_for(self, seed: int) -> str:
        return self.mesh_name

    def draw(self, seed: int) -> Night:
        if isinstance(self.scenario, str):
            return Night(self.mesh, generate_scenario(self.mesh, self.scenario, self.seconds, seed))
        return Night(self.mesh, structs.replace(self.scenario, seed=seed))


@dataclass(frozen=True)
class NightCase:
    """Each seed draws the city too."""

    scenario_name: str
    size: int | None
    seconds: float

    @property
    def title(self) -> str:
        return f"{self.scenario_name} nights"

    @property
    def relays(self) -> int:
        return self.size or (ROUGH_RELAYS if self.scenario_name == "rough" else max(ORDINARY_RELAYS))

    @property
    def digest(self) -> str:
        return digest_of(self.title, self.size, self.seconds)

    def mesh_name_for(self, seed: int) -> str:
        return f"{self.scenario_name}-{seed}"

    def draw(self, seed: int) -> Night:
        return generate_night(self.scenario_name, seed, self.size, self.seconds)


Case = MeshCase | NightCase


class Method(NamedTuple):
    name: str
    """As the user wrote it."""
    planner: str
    """As the planner takes it: a user's scheduler has its whole path here."""


@dataclass(frozen=True)
class Run:
    case: Case
    method: Method
    seed: int
    settings: Settings

    @cached_property
    def key(self) -> str:
        """It changes with everything that the result depends on, except code."""
        return digest_of(self.case.digest, self.method, self.seed, self.settings)


def mesh_cases(paths: Sequence[Path], scenarios: Sequence[str], seconds: float) -> list[MeshCase]:
    """Each scenario is a file, or else a kind that `generate` knows. Every file must suit every mesh."""
    meshes = {path: load_mesh(path) for path in paths}
    mesh_names = _distinct({path: mesh.name for path, mesh in meshes.items()})
    scenario_names = _distinct({Path(given): Path(given).name.removesuffix(".jsonl") for given in scenarios})
    cases = []
    for path, mesh in meshes.items():
        for file, name in scenario_names.items():
            if file.exists() and not file.is_dir():
                scenario = load_scenario(file, mesh)
                cases.append(MeshCase(mesh_names[path], name, mesh, scenario, scenario.seconds))
            elif str(file) in KINDS:
                cases.append(MeshCase(mesh_names[path], name, mesh, str(file), seconds))
            else:
                raise UserError(f"--scenario {file} is no file, and none of {', '.join(KINDS)}")
    return cases


def digest_of(*parts: object) -> str:
    return hashlib.sha256(msgspec.msgpack.encode(parts)).hexdigest()[:20]


def _distinct(names: dict[Path, str]) -> dict[Path, str]:
    """If two files have one name, all go by their paths."""
    return names if len(set(names.values())) == len(names) else {path: str(path) for path in names}
