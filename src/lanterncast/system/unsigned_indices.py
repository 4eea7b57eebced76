"""A numba pipeline in which an array's index is never negative, unless it is written as a negative number.

Python counts a negative index from the end, so compiled code tests each one and loads the array's shape.
"""
# mypy: allow-untyped-calls

from typing import Any

from numba.core import compiler, compiler_machinery, ir, ir_utils, types, untyped_passes
from numba.extending import intrinsic


@intrinsic
def _not_negative(context: Any, container: Any, index: Any) -> Any:
    """Tells the optimiser so, of each part of an array's index."""

    def build(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        is_tuple = isinstance(index, types.BaseTuple)
        for place, kind in enumerate(index if is_tuple else [index]):
            if isinstance(container, types.Array) and kind in types.signed_domain:
                value = builder.extract_value(arguments[1], place) if is_tuple else arguments[1]
                builder.assume(builder.icmp_signed(">=", value, value.type(0)))
        return context.get_dummy_value()

    return types.none(container, index), build


def _indexing(statement: Any) -> tuple[Any, Any] | None:
    """Returns the container and the index, if the statement has any that is not a constant."""
    if isinstance(statement, ir.SetItem):
        return statement.target, statement.index
    value = getattr(statement, "value", None)
    return (value.value, value.index) if isinstance(value, ir.Expr) and value.op == "getitem" else None


@compiler_machinery.register_pass(mutates_CFG=False, analysis_only=False)
class _Assume(compiler_machinery.FunctionPass):
    _name = "assume_unsigned_indices"

    def __init__(self) -> None:
        super().__init__()

    def run_pass(self, state: Any) -> bool:
        for block in state.func_ir.blocks.values():
            body, block.body = block.body, []
            for statement in body:
                if operands := _indexing(statement):
                    place = statement.loc
                    function, result = (block.scope.redefine("$index", place) for _ in range(2))
                    block.append(ir.Assign(ir.Global("not_negative", _not_negative, place), function, place))
                    block.append(ir.Assign(ir.Expr.call(function, operands, (), place), result, place))
                block.append(statement)
        state.func_ir._definitions = ir_utils.build_definitions(state.func_ir.blocks)
        return True


class Pipeline(compiler.CompilerBase):
    def define_pipelines(self) -> list[Any]:
        passes = compiler.DefaultPassBuilder.define_nopython_pipeline(self.state)
        passes.add_pass_after(_Assume, untyped_passes.LiteralUnroll)
        passes.finalize()
        return [passes]
