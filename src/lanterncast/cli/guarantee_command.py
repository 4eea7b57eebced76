"""`lanterncast guarantee`: sets an access point's `least_mbps` in a running cluster, and waits for it."""

import argparse
import json
import math
from typing import Any

from lanterncast.cli.remote import PATIENCE_S, Remote, add_remote_arguments
from lanterncast.model.errors import UserError


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("ap", metavar="ACCESS_POINT", help="its id in the mesh file")
    parser.add_argument("mbps", type=float, metavar="MBPS", help="0 withdraws the guarantee")
    add_remote_arguments(parser)


def run(args: argparse.Namespace) -> int:
    if not 0 <= args.mbps < math.inf:
        raise UserError("MBPS must be a number, 0 or more")
    cluster = Remote(args)
    cluster.act({"do": "guarantee", "ap": args.ap, "least_mbps": args.mbps})

    def own(status: dict[str, Any]) -> dict[str, Any]:
        none = {"ap": args.ap, "least_mbps": 0, "met": True}
        return next((each for each in status["guarantees"] if each["ap"] == args.ap), none)

    now = own(cluster.wait_until(lambda status: bool(own(status)["met"])))
    if args.json:
        print(json.dumps(now))
    elif not now["least_mbps"]:
        print(f"{args.ap} has no guarantee")
    elif not now.get("is_known", True):
        why = "its roof is silent, or the network is still in format 1"
        print(f"the guarantee of {now['least_mbps']:g} stands, but what {args.ap} gets is not known: {why}")
    else:
        verdict = "is met" if now["met"] else f"stands, but is not met after {PATIENCE_S} s"
        if now["met"] and now["mbps"] < now["least_mbps"]:
            verdict = "stands, but nobody there asks for more, so whether it fits is not known yet"
        print(f"{args.ap} gets {now['mbps']:g} Mbps: its guarantee of {now['least_mbps']:g} {verdict}")
    return 0 if now["met"] else 1
