"""What the radio's compiled code needs and Python cannot say. `fields` gives each its type and meaning."""

from typing import Any

import numba
from numba.core import cgutils
from numba.cpython.unsafe.numbers import trailing_zeros
from numba.extending import intrinsic

lowest_bit = trailing_zeros


def _place(context: Any, builder: Any, kind: Any, data: Any, at: Any) -> Any:
    return builder.gep(context.make_array(kind)(context, builder, data).data, [at])


@intrinsic
def record_at(context: Any, data: Any, at: Any, kind: Any) -> Any:
    def build(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        place = _place(context, builder, signature.args[0], *arguments[:2])
        return builder.bitcast(place, context.get_value_type(signature.return_type))

    return kind.dtype(data, numba.int64, kind), build


@intrinsic
def copy(context: Any, target: Any, to: Any, source: Any, at: Any, size: Any) -> Any:
    def build(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        into, out_of = (_place(context, builder, signature.args[k], *arguments[k : k + 2]) for k in (0, 2))
        cgutils.raw_memmove(builder, into, out_of, arguments[4], 1)

    return numba.void(target, numba.int64, source, numba.int64, numba.int64), build
