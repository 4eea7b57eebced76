"""A scheduler that the user wrote.

Invariant: nothing that it returns is used until it has passed the rules that every plan must keep.
"""

import importlib
import importlib.util
import sys
import traceback
from collections.abc import Callable, Iterator
from contextlib import contextmanager, redirect_stdout
from functools import cache
from pathlib import Path
from types import ModuleType

import msgspec
from msgspec import structs

from lanterncast.model.checks import check_shape
from lanterncast.model.errors import UserError
from lanterncast.model.mesh import Mesh
from lanterncast.model.plan import Conditions, Plan, ladder_of
from lanterncast.model.row import Row
from lanterncast.model.rules import broken_rules
from lanterncast.planner.backhaul.planning import as_real, with_safe_taps
from lanterncast.planner.room import roomy_turns
from lanterncast.planner.turns import Turns

Scheduler = Callable[[Mesh, Conditions, Plan], Plan]
"""The plan that it is given has each relay's control turn, and no parents or stream slots."""


class BrokenRule(UserError):
    """A user's scheduler returned a plan that may not run."""

    exit_code = 1


def own_plan(
    method: str | Scheduler,
    mesh: Mesh,
    conditions: Conditions,
    running: Plan | None = None,
    *,
    whole_layers: bool = False,
    turns: Turns | None = None,
) -> Plan:
    """Its plan for these conditions, which is `running` itself if that is the same.

    It is shown backhaul as the searches are, as relays that interfere with nobody (`planner.backhaul`).
    """
    if mesh.backhaul:
        view, turns = with_safe_taps(mesh, conditions), Turns.of(running) if running else turns
        shown = view.mesh.turns(turns or roomy_turns(mesh))
        found = own_plan(method, view.mesh, view.conditions(), whole_layers=whole_layers, turns=shown)
        plan = structs.replace(as_real(view, found, whole_layers), epoch=running.epoch if running else 1)
        return running if running and plan == running else plan
    name = name_of(method)
    scheduler = load_scheduler(method) if isinstance(method, str) else method
    turns = Turns.of(running) if running else turns or roomy_turns(mesh)
    blank = Plan(
        running.epoch if running else 1, turns.cycle_frames, tuple(Row(turns=t) for t in turns.of_relay)
    )
    with _users_code(name):
        plan = scheduler(mesh, conditions, blank)
    if not isinstance(plan, Plan):
        raise UserError(f"scheduler {name} returned {plan!r:.60}, not an api.Plan")
    check_shape(plan)
    # It may hold lists and numpy's integers, which neither compare nor encode as a plan's parts must.
    plan = structs.replace(msgspec.convert(msgspec.to_builtins(plan, enc_hook=int), Plan), epoch=blank.epoch)
    broken = broken_rules(mesh, plan)
    if Turns.of(plan) != turns:
        broken.append("its control turns are not those that it was given, which relays are installed with")
    if whole_layers and ladder_of(mesh, plan) != mesh.whole_ladder:
        broken.append("it thins a layer, and whole layers were asked for")
    if broken:
        more = f" (and {len(broken) - 1:,} more)" if broken[1:] else ""
        raise BrokenRule(f"the plan of scheduler {name} breaks a rule: {broken[0]}{more}")
    return running if running and plan == running else plan


def name_of(method: str | Scheduler) -> str:
    return method if isinstance(method, str) else getattr(method, "__name__", repr(method))


class _Helpers:
    """The modules beside schedulers' files. Only one folder's can be imported at a time."""

    def __init__(self) -> None:
        self._folder, self._before, self._is_added = "", set[str](), False
        self._set_aside: dict[str, dict[str, ModuleType]] = {}

    def use(self, folder: str) -> None:
        if folder != self._folder:
            own = list(filter(self._is_beside, sys.modules.keys() - self._before if self._folder else ()))
            self._set_aside[self._folder] = {name: sys.modules.pop(name) for name in own}
            if self._is_added and self._folder in sys.path:
                sys.path.remove(self._folder)
            self._folder, self._before, self._is_added = folder, set(sys.modules), folder not in sys.path
            sys.modules.update(self._set_aside.pop(folder, {}))
        if folder not in sys.path:
            sys.path.append(folder)

    def _is_beside(self, name: str) -> bool:
        module, place = sys.modules[name], Path(self._folder, *name.split("."))
        found = getattr(module, "__dict__", {})
        return found.get("__file__") == f"{place}.py" or str(place) in (found.get("__path__") or ())


_HELPERS = _Helpers()


def load_scheduler(method: str) -> Scheduler:
    if (source := method.rpartition(":")[0]).endswith(".py"):
        _HELPERS.use(str(Path(source).absolute().parent))
    return _loaded(method)


@cache
def _loaded(method: str) -> Scheduler:
    source, _, function = method.rpartition(":")
    with _users_code(method):
        if source.endswith(".py"):
            # Under a name of its own, the file cannot hide a library's module, or be hidden by one.
            spec = importlib.util.spec_from_file_location(f"scheduler_{Path(source).stem}", source)
            assert spec and spec.loader
            module = sys.modules[spec.name] = importlib.util.module_from_spec(spec)
            spec.loader.exec_module(module)
        else:
            module = importlib.import_module(source)
        scheduler: Scheduler = getattr(module, function)
    return scheduler


@contextmanager
def _users_code(name: str) -> Iterator[None]:
    """What it prints goes to stderr, since stdout may be for JSON."""
    try:
        with redirect_stdout(sys.stderr):
            yield
    except (Exception, SystemExit) as error:
        frames = traceback.extract_tb(error.__traceback__)
        own = [frame for frame in frames if frame.filename != __file__ and "importlib" not in frame.filename]
        place = f" at {own[0].filename}, line {own[0].lineno}" if own else ""
        raise UserError(f"scheduler {name} failed{place}: {type(error).__name__}: {error}") from error
