"""`lanterncast notice`: shows a running cluster's viewers a text, and says how many access points have it."""

import argparse
import json
import re
import sys
from collections.abc import Sequence
from typing import Any

from lanterncast.cli.arguments import between
from lanterncast.cli.remote import Remote, add_remote_arguments
from lanterncast.model.errors import UserError
from lanterncast.model.notices import MAX_SECONDS


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "texts",
        nargs="*",
        metavar="LANGUAGE=TEXT",
        help="such as en='The east gate is closed'; with none, it lists them",
    )
    parser.add_argument(
        "--seconds", type=between(float, 1, MAX_SECONDS), default=300, help="for how long (default: 300)"
    )
    parser.add_argument(
        "--at",
        action="append",
        metavar="ACCESS_POINT",
        help="only there; may be repeated (default: everywhere)",
    )
    parser.add_argument(
        "--withdraw", action="store_true", help="every notice, or with --at those for that place"
    )
    add_remote_arguments(parser)


def run(args: argparse.Namespace) -> int:
    cluster, text = Remote(args), _by_language(args.texts)
    if text and args.withdraw:
        raise UserError("--withdraw takes no text")
    named = {name for each in cluster.get("/status")["notices"] for name in each["aps"] or ()}
    if text or args.withdraw:
        cluster.act(
            {"do": "notice", "text": text, "seconds": args.seconds} | ({"aps": args.at} if args.at else {})
        )

    places = sorted(set(args.at)) if args.at else None
    counts: list[dict[str, Any]] = []

    def has_spread(status: dict[str, Any]) -> bool:
        """The last count stands for a notice that ends meanwhile."""
        own = [each for each in status["notices"] if (each["text"], each["aps"]) == (text, places)]
        counts[:] = own or counts
        return all(_lacking(each) <= each["dark"] for each in own)

    notices = cluster.wait_until(has_spread)["notices"]
    notices += [each | {"seconds": 0} for each in counts if each not in notices]
    print(json.dumps(notices) if args.json else "\n".join(map(_in_words, notices)) or "no notice is in force")
    if args.withdraw and any(each["aps"] is None for each in notices if places):
        _warn("the notice for everywhere is still shown there; only --withdraw without --at ends it")
        return int(named.isdisjoint(args.at))
    if text and not counts:
        _warn("the notice ended or was replaced before any access point was known to have it")
        return 1
    return int(any(map(_lacking, counts)))


def _lacking(notice: dict[str, Any]) -> int:
    return int(notice["access_points"] - notice["have_it"] - notice.get("unknown", 0))


def _warn(words: str) -> None:
    print(f"lanterncast: {words}", file=sys.stderr)


def _by_language(given: Sequence[str]) -> dict[str, str]:
    text: dict[str, str] = {}
    for each in given:
        if not (found := re.fullmatch(r"([\w-]+)=(.*\S.*)", each, re.DOTALL)):
            raise UserError("give each text after its language, such as en='The east gate is closed'")
        if text.setdefault(found[1], found[2]) != found[2]:
            raise UserError(f"the language {found[1]!r} is given twice")
    return text


def _in_words(notice: dict[str, Any]) -> str:
    dark = f", and {notice['dark']:,} are dark" * bool(notice["dark"])
    unknown = f"; of {notice.get('unknown', 0):,} it is not known" * bool(notice.get("unknown"))
    return (
        f"{next(iter(notice['text'].values()))!r}, for {notice['seconds']:.0f} s more: "
        f"{notice['have_it']:,} of {notice['access_points']:,} access points have it{dark}{unknown}"
    )
