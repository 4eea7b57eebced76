"""Which code a test can reach, found by following every name that its functions use.

The search goes through helpers and on through the product, and stops at other libraries. It errs on
the side of too much: to name a class is to reach all of its methods.
"""

import dis
import sys
from collections.abc import Iterable
from contextlib import suppress
from functools import cache, cached_property, partial
from importlib import import_module
from types import CellType, CodeType, FunctionType, MethodType, ModuleType

OURS = ("lanterncast.", "tests.", "test_", "benchmarks.", "examples.")
_IMPORT = dis.opmap["IMPORT_NAME"]


class Search:
    def __init__(self, goals: Iterable[str], walls: Iterable[str] = ()) -> None:
        """Both are dotted names, each with all that is under it. The search does not look behind walls."""
        self._goals, self._walls = (tuple(f"{name}." for name in names) for names in (goals, walls))
        self._dead_ends: dict[int, object] = {}

    def chain(self, *roots: object) -> list[str]:
        """The names on the shortest way from one of these to a goal, or none."""
        seen: dict[int, object] = {}
        queue = [(root, []) for root in roots]
        for thing, way in queue:
            if id(thing) in seen or id(thing) in self._dead_ends:
                continue
            seen[id(thing)] = thing
            way = [*way, name] if (name := _name(thing)) else way
            if f"{name}.".startswith(self._goals):
                return way
            if not f"{name}.".startswith(self._walls):
                queue += [(part, way) for part in _parts(thing, name.startswith(OURS))]
        self._dead_ends |= seen
        return []


def _name(thing: object) -> str:
    if isinstance(thing, ModuleType):
        return thing.__name__
    name = getattr(thing, "__qualname__", None) if callable(thing) else None
    return f"{getattr(thing, '__module__', None)}.{name}" if isinstance(name, str) else ""


def _parts(thing: object, is_ours: bool) -> Iterable[object]:
    match thing:
        case ModuleType() | str() | bytes() | int() | float():
            return ()
        case dict():
            return [type(thing), *thing.values()]
        case list() | tuple() | set() | frozenset():
            return [type(thing), *thing]
        case type():
            return [*vars(thing).values(), *thing.__bases__] if is_ours else ()
        case partial():
            return thing.func, thing.args, thing.keywords
        case MethodType():
            return thing.__func__, thing.__self__
        case classmethod() | staticmethod():
            return (thing.__func__,)
        case property():
            return thing.fget, thing.fset
        case cached_property():
            return (thing.func,)
        case FunctionType() if is_ours:
            enclosed = [cell.cell_contents for cell in thing.__closure__ or () if _is_filled(cell)]
            given = thing.__defaults__, thing.__kwdefaults__, vars(thing).get("__wrapped__")
            return [*given, *enclosed, *_used(thing.__code__, thing.__globals__)]
    members = getattr(thing, "__dict__", {})
    return type(thing), members if _name(type(thing)).startswith(OURS) else members.get("__wrapped__")


def _is_filled(cell: CellType) -> bool:
    try:
        cell.cell_contents  # noqa: B018
    except ValueError:
        return False
    return True


def _used(code: CodeType, space: dict[str, object], outer: Iterable[object] = ()) -> list[object]:
    """What its names stand for. Each may also be a member of any module that it uses or imports."""
    imported = [*outer, *_imported(code)]
    found = [*imported, *(space[name] for name in code.co_names if name in space)]
    for each in found:
        if isinstance(each, ModuleType):
            members = (vars(each)[name] for name in code.co_names if name in vars(each))
            found += [member for member in members if not any(member is other for other in found)]
    inner = (part for part in code.co_consts if isinstance(part, CodeType))
    return [*found, *(each for part in inner for each in _used(part, space, imported))]


@cache
def _imported(code: CodeType) -> list[ModuleType]:
    steps = dis.get_instructions(code) if _IMPORT in code.co_code[::2] else ()
    return [_module(step.argval) for step in steps if step.opcode == _IMPORT]


def _module(name: str) -> ModuleType:
    """A library that has not been loaded is known by its name alone."""
    if name.startswith(OURS) and not name.endswith("__main__"):
        with suppress(ImportError):
            return import_module(name)
    return sys.modules.get(name) or ModuleType(name)
