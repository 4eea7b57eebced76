"""Types and options for `argparse` that several commands share."""

import argparse
import re
from collections.abc import Callable
from pathlib import Path
from typing import TypeVar

from lanterncast.planner.methods import METHODS, OWN_METHOD
from lanterncast.video.stream.picture import DELAY_S, LEAST_DELAY_S, MOST_DELAY_S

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


def add_planning(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "--method",
        type=method_named,
        default="search",
        help=f"how to plan: {', '.join(METHODS)}, or your own MODULE:FUNCTION (default: search)",
    )
    add_restraints(parser)


def add_restraints(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--no-reserve", action="store_true", help="hold back no airtime for failures")
    parser.add_argument("--whole-layers", action="store_true", help="thin no layer")


def method_named(text: str) -> str:
    """A module that is a file here is named by its path, so that any process of a run can find it."""
    if text in METHODS:
        return text
    if not re.fullmatch(OWN_METHOD, text):
        raise argparse.ArgumentTypeError(f"{text!r} is none of {', '.join(METHODS)}, nor MODULE:FUNCTION")
    source, _, function = text.rpartition(":")
    file = Path(source if source.endswith(".py") else f"{source.replace('.', '/')}.py")
    return f"{file.absolute()}:{function}" if file.is_file() else text
