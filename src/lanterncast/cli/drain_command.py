"""`lanterncast drain`: moves everybody off some relays, and waits until they are safe to switch off."""

import argparse
import json
from typing import Any
from urllib.parse import urlencode

from lanterncast.cli.remote import PATIENCE_S, Remote, add_remote_arguments, no_room_words
from lanterncast.model.errors import UserError


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("relays", nargs="+", metavar="ROOF", help="a relay's id in the mesh file")
    parser.add_argument("--anyway", action="store_true", help="even if some access points would go dark")
    add_remote_arguments(parser)


def run(args: argparse.Namespace) -> int:
    cluster, names = Remote(args), ", ".join(args.relays)

    def look_for_paths(outcome: str) -> tuple[list[str], str]:
        stranded = cluster.get("/drain?" + urlencode({"relay": args.relays}, doseq=True))["stranded"]
        dark = f"no other path leads to {len(stranded):,} of the access points: {', '.join(stranded)}"
        if stranded and not args.anyway:
            raise UserError(outcome.format(names=names, dark=dark))
        return stranded, dark

    look_for_paths("{dark}. Nothing was drained; --anyway lets them go dark")
    cluster.act({"do": "drain", "relays": args.relays} | ({} if args.anyway else {"may_strand": []}))

    def is_idle(status: dict[str, Any]) -> bool:
        return {each["relay"] for each in status["drained"] if each["sends_nothing"]} >= set(args.relays)

    if not is_idle(status := cluster.wait_until(is_idle)):
        why = status["health"]["text"]
        raise UserError(f"do not switch {names} off yet: not drained after {PATIENCE_S} s ({why}); ask again")
    stranded, dark = look_for_paths("do not switch {names} off: {dark}. `undrain` ends the drain")
    if (left_out := status["left_out"] and cluster.left_out()) and not args.anyway:
        raise UserError(f"do not switch {names} off: {no_room_words(left_out)}. `undrain` ends the drain")
    verdict = f"but {no_room_words(left_out)}" if left_out else "and safe to switch off"
    lines = [dark] * bool(stranded) + [f"{names}: drained, {verdict}"]
    result = {"relays": args.relays, "safe_to_switch_off": not left_out, "stranded": stranded + left_out}
    print(json.dumps(result) if args.json else "\n".join(lines))
    return 0
