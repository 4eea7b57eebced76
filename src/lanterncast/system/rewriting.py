"""A module's text, rewritten so that mypyc makes machine code where it would have called on the interpreter.

Invariant: the new text computes just what the old one does. Only the errors for a number that does not fit
its field, or for bytes that end too soon, are of another kind. An object of a class with no base is
never freed if it is part of a cycle.
"""

import ast
import math
import re
from collections.abc import Container
from struct import Struct, calcsize
from types import ModuleType
from typing import NamedTuple

from lanterncast.system.binding import bind

_KINDS = {"B": "u8", "b": "i8", "H": "u16", "h": "i16", "I": "u32", "i": "i32", "q": "i64", "d": "f64"}
_ENDS = {"<": "_le", ">": "_be", "!": "_be"}


def rewritten(text: bytes, module: ModuleType, compiled: Container[str] = ()) -> str:
    """`module` is what the text made when it was imported. `compiled` names those that go with it."""
    rewriter = _Rewriter(module)
    body = ast.unparse(bind(rewriter.visit(ast.parse(text)), module, compiled))
    return "\n".join(["import librt.strings", "import mypy_extensions", *rewriter.helpers.values(), body])


class _Field(NamedTuple):
    type: str
    read: str
    write: str


def _fields(layout: Struct) -> list[_Field] | None:
    """None for a layout that is better left to `struct`."""
    order, fields, at = layout.format[0], list[_Field](), 0
    for count, code in re.findall(r"(\d*)(\S)", layout.format[1:]):
        if order not in _ENDS or code not in (*_KINDS, "s"):
            return None
        for each in [count + code] if code == "s" else [code] * int(count or 1):
            size, value = calcsize(order + each), f"v{len(fields)}"
            if code == "s":
                whole = f"{value} if len({value}) == {size} else {value}[:{size}].ljust({size}, bytes(1))"
                fields.append(_Field("bytes", f"data[at + {at} : at + {at + size}]", f"out.write({whole})"))
            else:
                kind, name = "float" if code == "d" else "int", _KINDS[code] + _ENDS[order] * (size > 1)
                read = f"data[at + {at}]" if code == "B" else f"librt.strings.read_{name}(data, at + {at})"
                write = f"out.append({value})" if code == "B" else f"librt.strings.write_{name}(out, {value})"
                fields.append(_Field(kind, f"{kind}({read})", write))
            at += size
    return fields


class _Rewriter(ast.NodeTransformer):
    def __init__(self, module: ModuleType) -> None:
        self.helpers: dict[str, str] = {}
        self._names = vars(module)

    def visit_Name(self, node: ast.Name | ast.Attribute) -> ast.AST:
        """A constant number in place of its name, which would be looked up at every use."""
        value = self._constant(node)
        if isinstance(node.ctx, ast.Load) and isinstance(value, int | float) and type(value) in (int, float):
            return ast.parse(repr(value), mode="eval").body if math.isfinite(value) else node
        return self.generic_visit(node)

    visit_Attribute = visit_Name

    def visit_ClassDef(self, node: ast.ClassDef) -> ast.AST:
        """Its objects stay off the collector's list, where each birth and death touches two others."""
        if not (node.bases or node.decorator_list):
            node.decorator_list = [ast.parse("mypy_extensions.mypyc_attr(acyclic=True)", mode="eval").body]
        return self.generic_visit(node)

    def visit_Call(self, node: ast.Call) -> ast.AST:
        """A constant `Struct` reads and writes bare numbers, where it would make an object of each."""
        if layout := self._layout(node, "unpack_from"):
            node.func = self._reader(layout)
        elif (layout := self._layout(node, "pack")) and (values := self._spelt_out(node.args)):
            node.func, node.args = self._writer(layout), values
        return self.generic_visit(node)

    def visit_For(self, node: ast.For) -> ast.AST:
        if isinstance(call := node.iter, ast.Call) and (layout := self._layout(call, "iter_unpack")):
            data, at = ast.unparse(call.args[0]), f"at_{node.lineno}"
            if data.isidentifier():
                node.body[:0] = ast.parse(
                    f"{ast.unparse(node.target)} = {self._reader(layout).id}({data}, {at})"
                ).body
                node.target = ast.Name(at, ast.Store())
                node.iter = ast.parse(f"range(0, len({data}), {layout.size})", mode="eval").body
        return self.generic_visit(node)

    def _constant(self, node: ast.expr) -> object:
        if isinstance(node, ast.Name):
            return self._names.get(node.id) if node.id.isupper() else None
        if not isinstance(node, ast.Attribute):
            return None
        owner = (
            self._names.get(node.value.id) if isinstance(node.value, ast.Name) else self._constant(node.value)
        )
        is_constant = isinstance(owner, Struct) or (isinstance(owner, ModuleType) and node.attr.isupper())
        return getattr(owner, node.attr) if is_constant else None

    def _layout(self, call: ast.Call, method: str) -> Struct | None:
        if isinstance(call.func, ast.Attribute) and call.func.attr == method and not call.keywords:
            layout = self._constant(call.func.value)
            return layout if isinstance(layout, Struct) and _fields(layout) else None
        return None

    def _spelt_out(self, values: list[ast.expr]) -> list[ast.expr] | None:
        """With `*Kind(a=1)` as all the fields of that `NamedTuple`. None if any other star is left."""
        match values:
            case [ast.Starred(ast.Call(ast.Name(name), [], keywords))] if hasattr(
                self._names.get(name), "_fields"
            ):
                kind = self._names[name]
                if tuple(keyword.arg for keyword in keywords) == kind._fields:
                    return [keyword.value for keyword in keywords]
        return None if any(isinstance(value, ast.Starred) for value in values) else values

    def _reader(self, layout: Struct) -> ast.Name:
        name, fields = f"_read_{layout.format.encode().hex()}", _fields(layout) or []
        kinds, values = ", ".join(each.type for each in fields), ", ".join(each.read for each in fields)
        self.helpers[name] = (
            f"def {name}(data: bytes, start: int = 0) -> tuple[{kinds}]:"
            f" at = mypy_extensions.i64(start); return ({values},)"
        )
        return ast.Name(name, ast.Load())

    def _writer(self, layout: Struct) -> ast.Name:
        name, fields = f"_write_{layout.format.encode().hex()}", _fields(layout) or []
        values = ", ".join(f"v{place}: {each.type}" for place, each in enumerate(fields))
        writes = "; ".join(each.write for each in fields)
        self.helpers[name] = (
            f"def {name}({values}) -> bytes: out = librt.strings.BytesWriter();"
            f" {writes}; return out.getvalue()"
        )
        return ast.Name(name, ast.Load())
