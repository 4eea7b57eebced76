"""A hint to the processor for compiled loops. It changes no value, and no address is wrong for it."""

from collections.abc import Callable
from typing import Any, cast

import numba
from llvmlite import ir
from numba.core import cgutils
from numba.extending import intrinsic


@intrinsic
def _prefetch(context: Any, data: Any, at: Any) -> Any:
    def build(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        is_array = isinstance(data, numba.types.Array)
        first = context.make_array(data)(context, builder, arguments[0]).data if is_array else arguments[0]
        place = builder.gep(builder.bitcast(first, cgutils.voidptr_t), [arguments[1]])
        kind = ir.FunctionType(ir.VoidType(), [cgutils.voidptr_t, *[cgutils.int32_t] * 3])
        to_read_data_into_every_cache = map(cgutils.int32_t, (0, 3, 1))
        function = cgutils.get_or_insert_function(builder.module, kind, "llvm.prefetch.p0")
        builder.call(function, [place, *to_read_data_into_every_cache])

    return numba.void(data, numba.int64), build


prefetch = cast(Callable[[Any, int], None], _prefetch)
"""Begins to load the cache line that lies so many bytes into a record or an array."""
