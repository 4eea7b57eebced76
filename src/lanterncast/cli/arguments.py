"""Types for `argparse`."""

import argparse
from collections.abc import Callable
from typing import TypeVar

from lanterncast.stream.picture import DELAY_S, LEAST_DELAY_S, MOST_DELAY_S

N = TypeVar("N", int, float)


def between(kind: type[N], low: N, high: N) -> Callable[[str], N]:
    def number(text: str) -> N:
        if not low <= (value := kind(text)) <= high:
            raise argparse.ArgumentTypeError(f"{text} is not between {low} and {high}")
        return value

    return number


def add_delay(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "--delay",
        type=between(float, LEAST_DELAY_S, MOST_DELAY_S),
        default=DELAY_S,
        metavar="S",
        help=f"from the encoder to the viewers, which is the time to mend losses in (default: {DELAY_S})",
    )
