"""Writes the machine code of a module's entries (`linked`) to standard output.

Each entry gets a wrapper with C's calling convention, which reads the state from an array of words.
"""
# mypy: allow-untyped-calls

import shutil
import subprocess
import sys
from collections.abc import Iterator
from contextlib import suppress
from importlib import import_module
from itertools import count
from pathlib import Path
from tempfile import TemporaryDirectory
from types import ModuleType
from typing import Any

import llvmlite.binding as llvm
import numba
from llvmlite import ir
from numba.core import types
from numba.core.registry import cpu_target
from numba.np.arrayobj import populate_array

from lanterncast.system.linked import RAISED, parameters, target_machine, version_of

_WORD = ir.IntType(64)
_BYTES = types.Array(types.uint8, 1, "C")
_OF_ANY_C_LIBRARY = {"memcpy", "memmove", "memset", "sqrt"}


def object_code(module: ModuleType) -> bytes:
    context, state = cpu_target.target_context, numba.typeof(module.example())
    wrappers = context.create_module("entries")
    symbols = {f"{entry.__name__}_{version_of(module)}": entry for entry in module.ENTRIES}
    libraries = [_wrap(context, wrappers, symbol, entry, state) for symbol, entry in symbols.items()]
    whole = llvm.parse_assembly(str(wrappers))
    for library in libraries:  # Each is optimised already.
        whole.link_in(library._get_module_for_linking(), preserve=True)
    for value in (*whole.functions, *whole.global_variables):
        if not value.is_declaration and value.name not in symbols:
            value.linkage = "internal"
    machine, passes = target_machine(is_for_llvm=True), llvm.create_new_module_pass_manager()
    passes.add_global_dead_code_eliminate_pass()
    passes.run(whole, llvm.create_pass_builder(machine, llvm.create_pipeline_tuning_options()))
    needed = {value.name for value in (*whole.functions, *whole.global_variables) if value.is_declaration}
    if lacking := {name for name in needed - _OF_ANY_C_LIBRARY if not name.startswith("llvm.")}:
        raise TypeError(f"the entries need {sorted(lacking)}, which only numba or Python has")
    return _shared_library(whole) or bytes(machine.emit_object(whole))


def _shared_library(whole: Any) -> bytes | None:
    if not (linker := shutil.which("ld")):
        return None
    with suppress(OSError, subprocess.CalledProcessError), TemporaryDirectory() as folder:
        Path(folder, "in.o").write_bytes(target_machine(is_for_llvm=False).emit_object(whole.clone()))
        subprocess.run(
            [linker, "-shared", "-o", "out.so", "in.o"], cwd=folder, capture_output=True, check=True
        )
        return Path(folder, "out.so").read_bytes()
    return None


def _wrap(context: Any, wrappers: Any, symbol: str, entry: Any, state: Any) -> Any:
    """Adds an entry's wrapper, and returns the library that has the entry itself."""
    takes_data, numbers = parameters(entry)
    kinds = state, *[_BYTES] * takes_data, *[types.int64] * numbers
    entry.compile(kinds)
    compiled = entry.overloads[kinds]
    shape = ir.FunctionType(_WORD, [_WORD.as_pointer(), *[_WORD] * (2 * takes_data + numbers)])
    wrapper = ir.Function(wrappers, shape, symbol)
    builder, (first, *rest) = ir.IRBuilder(wrapper.append_basic_block()), wrapper.args
    words, given = (builder.load(builder.gep(first, [_WORD(at)])) for at in count()), iter(rest)
    arguments = [_value(context, builder, kind, given if at else words) for at, kind in enumerate(kinds)]
    callee, returned = context.declare_function(wrappers, compiled.fndesc), compiled.signature.return_type
    status, result = context.call_conv.call_function(builder, callee, returned, kinds, arguments)
    result = _WORD(0) if returned == types.none else context.cast(builder, result, returned, types.int64)
    builder.ret(builder.select(status.is_error, _WORD(RAISED), result))
    return compiled.library


def _value(context: Any, builder: Any, kind: Any, words: Iterator[Any]) -> Any:
    """Reads what `linked` has laid out."""
    if isinstance(kind, types.NamedTuple | types.NamedUniTuple):
        return context.make_tuple(
            builder, kind, [_value(context, builder, part, words) for part in kind.types]
        )
    if not isinstance(kind, types.Array):
        return context.cast(builder, next(words), types.int64, kind)
    array, item = context.make_array(kind)(context, builder), context.get_data_type(kind.dtype)
    data, shape = builder.inttoptr(next(words), item.as_pointer()), [next(words) for _ in range(kind.ndim)]
    strides = [_WORD(context.get_abi_sizeof(item))]
    for length in shape[:0:-1]:
        strides.insert(0, builder.mul(strides[0], length))
    populate_array(array, data, shape, strides, strides[-1], None)
    return array._getvalue()


if __name__ == "__main__":
    sys.stdout.buffer.write(object_code(import_module(sys.argv[1])))
