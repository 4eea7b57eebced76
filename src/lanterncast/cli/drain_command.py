"""`lanterncast drain`: moves everybody off some relays, and waits until they are safe to switch off."""

import argparse
import json
from typing import Any
from urllib.parse import urlencode

from lanterncast.cli.remote import PATIENCE_S, Remote, add_remote_arguments
from lanterncast.model.errors import UserError


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("relays", nargs="+", metavar="ROOF", help="a relay's id in the mesh file")
    parser.add_argument("--anyway", action="store_true", help="even if some access points have no other path")
    add_remote_arguments(parser)


def run(args: argparse.Namespace) -> int:
    cluster, names = Remote(args), ", ".join(args.relays)
    stranded = cluster.get("/drain?" + urlencode({"relay": args.relays}, doseq=True))["stranded"]
    dark = f"no other path leads to {len(stranded):,} of the access points: {', '.join(stranded)}"
    if stranded and not args.anyway:
        raise UserError(f"{dark}. Nothing was drained; --anyway lets them go dark")
    cluster.act({"do": "drain", "relays": args.relays} | ({} if args.anyway else {"may_strand": []}))

    def is_safe(status: dict[str, Any]) -> bool:
        return {each["relay"] for each in status["drained"] if each["safe_to_switch_off"]} >= set(args.relays)

    if not is_safe(status := cluster.wait_until(is_safe)):
        why = status["health"]["text"]
        raise UserError(f"do not switch {names} off yet: not drained after {PATIENCE_S} s ({why}); ask again")
    lines = [dark] * bool(stranded) + [f"{names}: drained, and safe to switch off"]
    result = {"relays": args.relays, "safe_to_switch_off": True, "stranded": stranded}
    print(json.dumps(result) if args.json else "\n".join(lines))
    return 0
