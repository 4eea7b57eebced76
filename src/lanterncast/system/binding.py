"""A module's functions, rewritten so that mypyc binds when it compiles what it would look up at every call.

A process that wakes with cold caches pays for each page that it touches. One look-up by name touches four or
five, and writes to some that were shared with its parent (journal/a-cold-wake.md).

Invariant: the new text computes just what the old one does, so long as nobody rebinds a module's names.
"""

import ast
import builtins
import inspect
import math
from collections.abc import Container
from enum import Enum
from types import FunctionType, ModuleType
from typing import Any

_OF_A_WHOLE = "max", "min", "sum"
"""mypyc makes machine code of these only for some kinds of arguments."""


def bind(tree: ast.Module, module: ModuleType, compiled: Container[str]) -> ast.Module:
    """`module` is what the text made when it was imported, and `compiled` names all that are compiled."""
    binder, body = _Binder(module, compiled), list[ast.stmt]()
    statements = [binder.visit(statement) for statement in tree.body]
    for statement in statements:
        body.append(statement)
        for name in _names_bound_by(statement):
            body += binder.aliases.pop(name, {}).values()
    of_builtins = [alias for aliases in binder.aliases.values() for alias in aliases.values()]
    return ast.Module([*ast.parse("import math, typing").body, *of_builtins, *body], [])


def _names_bound_by(statement: ast.stmt) -> list[str]:
    match statement:
        case ast.Import(names) | ast.ImportFrom(_, names):
            return [each.asname or each.name for each in names]
        case ast.ClassDef(name) | ast.FunctionDef(name):
            return [name]
        case ast.Assign() | ast.AnnAssign():
            return _stored_in(statement)
    return []


def _stored_in(tree: ast.AST) -> list[str]:
    names = (node for node in ast.walk(tree) if isinstance(node, ast.Name | ast.arg))
    return [
        node.arg if isinstance(node, ast.arg) else node.id
        for node in names
        if isinstance(node, ast.arg) or isinstance(node.ctx, ast.Store)
    ]


def _expression(template: str, *parts: ast.expr) -> ast.expr:
    return ast.parse(template.format(*(f"({ast.unparse(part)})" for part in parts)), mode="eval").body


def _log(value: ast.expr) -> ast.expr:
    """The C compiler would work out a constant's, and might round it otherwise."""
    if isinstance(value, ast.Constant) and isinstance(value.value, float):
        return _expression(repr(math.log(value.value)))
    return _expression("math.log(float({}))", value)


class _Binder(ast.NodeTransformer):
    def __init__(self, module: ModuleType, compiled: Container[str]) -> None:
        self.aliases: dict[str, dict[str, ast.stmt]] = {}
        """By the global name after whose binding they belong, and then by their own."""
        self._names, self._compiled = vars(module), compiled
        self._locals: set[str] | None = None

    def visit_FunctionDef(self, node: ast.FunctionDef) -> ast.AST:
        outer, self._locals = self._locals, {*(self._locals or ()), *_stored_in(node)}
        node.body = [new for old in node.body for new in self._as_list(self.visit(old))]
        self._locals = outer
        return node

    def visit_Assign(self, node: ast.Assign) -> ast.AST | list[ast.AST]:
        """Takes nested pairs apart in two steps, where one would box them and iterate."""
        self.generic_visit(node)
        match node.targets, node.value:
            case [ast.Tuple(targets)], ast.Tuple(values) if self._locals and len(targets) == len(values):
                if all(isinstance(target, ast.Tuple) for target in targets):
                    names = [f"_part_{node.lineno}_{place}" for place in range(len(values))]
                    lines = [f"{n} = {ast.unparse(value)}" for n, value in zip(names, values, strict=True)]
                    lines += [f"{ast.unparse(to)} = {n}" for n, to in zip(names, targets, strict=True)]
                    return list(ast.parse("\n".join(lines)).body)
        return node

    def visit_BinOp(self, node: ast.BinOp) -> ast.AST:
        self.generic_visit(node)
        match node:
            case ast.BinOp(ast.Constant(float()), ast.Pow(), _):
                return _expression("math.pow({}, float({}))", node.left, node.right)
        return node

    def visit_Attribute(self, node: ast.Attribute) -> ast.AST:
        """A member of an enumeration."""
        kind = self._global(node.value)
        if isinstance(kind, type) and issubclass(kind, Enum) and node.attr in kind.__members__:
            return self._alias(node, ast.unparse(node.value), f"[{ast.unparse(node.value)}]")
        return self.generic_visit(node)

    def visit_match_case(self, node: ast.match_case) -> ast.AST:
        """A bare name in a pattern would capture."""
        node.body = [new for old in node.body for new in self._as_list(self.visit(old))]
        return node

    def visit_Call(self, node: ast.Call) -> ast.AST:
        if self._locals is None:
            return self.generic_visit(node)
        if isinstance(choice := node.func, ast.IfExp):
            one, other = (ast.Call(each, node.args, node.keywords) for each in (choice.body, choice.orelse))
            return self.generic_visit(_expression("{} if {} else {}", one, choice.test, other))
        self.generic_visit(node)
        is_plain = not node.keywords and not any(isinstance(each, ast.Starred) for each in node.args)
        return (is_plain and self._with_primitives(node)) or self._with_alias(node)

    def _with_primitives(self, node: ast.Call) -> ast.expr | None:
        match ast.unparse(node.func), node.args:
            case "math.log", [value, base]:
                return _expression("{} / {}", _log(value), _log(base))
            case "math.sqrt", [value]:
                return _expression("math.sqrt(float({}))", value)
            case "math.pow", [base, power]:
                return _expression("math.pow(float({}), float({}))", base, power)
            case ("max" | "min") as name, [first, second, third]:
                return _expression(f"{name}({name}({{}}, {{}}), {{}})", first, second, third)
        return None

    def _with_alias(self, node: ast.Call) -> ast.expr:
        name, callee = ast.unparse(node.func), self._global(node.func)
        if name == "math.log2":
            node.func = self._alias(node.func, "math")
        elif name in _OF_A_WHOLE and callee is vars(builtins)[name]:
            if len(node.args) == 1 and not (name == "sum" and isinstance(node.args[0], ast.GeneratorExp)):
                node.func = self._alias(node.func, name)
        elif name in self._names and self._is_interpreted(callee):
            node.func = self._copy(callee) if _stands_alone(callee) else self._alias(node.func, name)
        return node

    def _is_interpreted(self, callee: Any) -> bool:
        """Whether it is a function or a class from a plain module of the same package."""
        home = getattr(callee, "__module__", None) or ""
        is_near = home.partition(".")[0] == self._names["__name__"].partition(".")[0]
        return isinstance(callee, type | FunctionType) and is_near and home not in self._compiled

    def _global(self, node: ast.expr) -> object:
        if not isinstance(node, ast.Name) or self._locals is None or node.id in self._locals:
            return None
        return self._names.get(node.id, vars(builtins).get(node.id))

    def _alias(self, node: ast.expr, root: str, kind: str = "") -> ast.Name:
        """mypyc keeps a final name's value in a variable of C's."""
        name = "_bound_" + (text := ast.unparse(node)).replace(".", "_")
        self.aliases.setdefault(root, {})[name] = ast.parse(f"{name}: typing.Final{kind} = {text}").body[0]
        return ast.Name(name, ast.Load())

    def _copy(self, function: Any) -> ast.Name:
        (copy,) = ast.parse(inspect.getsource(function)).body
        assert isinstance(copy, ast.FunctionDef)
        copy.name = f"_copy_of_{function.__name__}"
        self.aliases.setdefault(copy.name, {})[copy.name] = copy
        return ast.Name(copy.name, ast.Load())

    @staticmethod
    def _as_list(found: ast.stmt | list[ast.stmt]) -> list[ast.stmt]:
        return found if isinstance(found, list) else [found]


def _stands_alone(callee: object) -> bool:
    """Whether it is a function of bare numbers that names nothing else, so that a copy is as good."""
    return (
        isinstance(callee, FunctionType)
        and not (callee.__code__.co_names or callee.__closure__ or callee.__defaults__)
        and set(callee.__annotations__.values()) <= {int, float, bool}
        and len(callee.__annotations__) == callee.__code__.co_argcount + 1
    )
