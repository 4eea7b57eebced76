"""`lanterncast drain`: moves everybody off some relays, and waits until they are safe to switch off."""

import argparse
import json
from urllib.parse import urlencode

from lanterncast.cli.remote import PATIENCE_S, Remote, add_remote_arguments, no_room_words
from lanterncast.cli.switching_off import after_drain, guarded, undrained
from lanterncast.model.errors import UserError


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("relays", nargs="+", metavar="ROOF", help="a relay's id in the mesh file")
    parser.add_argument("--anyway", action="store_true", help="even if some access points would go dark")
    add_remote_arguments(parser)


def run(args: argparse.Namespace) -> int:
    cluster, names = Remote(args), ", ".join(args.relays)

    def look_for_paths() -> tuple[list[str], str]:
        stranded = cluster.get("/drain?" + urlencode({"relay": args.relays}, doseq=True))["stranded"]
        dark = f"no other path leads to {len(stranded):,} of the access points: {', '.join(stranded)}"
        return stranded, dark * bool(stranded)

    if (dark := look_for_paths()[1]) and not args.anyway:
        raise UserError(f"{dark}. Nothing was drained; --anyway lets them go dark")
    earlier = cluster.get("/status")
    cluster.act({"do": "drain", "relays": args.relays} | ({} if args.anyway else guarded(earlier)))

    is_guarded = bool(undrained(earlier, args.relays)) and not args.anyway
    status = (outcome := after_drain(cluster, args.relays, earlier, is_guarded=is_guarded)).status
    if outcome.taking_back and outcome.is_taken_back:
        left_out = outcome.taking_back["left_out"]
        why = look_for_paths()[1] or (no_room_words(left_out) if left_out else outcome.why_not)
        raise UserError(
            f"do not switch {names} off: {why}. The drain has been taken back; --anyway lets them go dark"
        )
    if ended := undrained(status, args.relays):
        raise UserError(f"do not switch {names} off: another order has undrained {', '.join(ended)}")
    if not all(each["sends_nothing"] for each in status["drained"] if each["relay"] in args.relays):
        why = status["health"]["text"]
        raise UserError(f"do not switch {names} off yet: not drained after {PATIENCE_S} s ({why}); ask again")

    (stranded, dark), left_out = look_for_paths(), status["left_out"]
    trouble = "" if outcome.is_safe else no_room_words(left_out) if left_out else outcome.why_not
    if (dark or trouble) and not args.anyway:
        raise UserError(f"do not switch {names} off: {dark or trouble}. `undrain` ends the drain")
    lines = [dark] * bool(dark) + [
        f"{names}: drained, " + (f"but {trouble}" if trouble else "and safe to switch off")
    ]
    without = list(dict.fromkeys(stranded + left_out + outcome.darkened))
    result = {"relays": args.relays, "safe_to_switch_off": outcome.is_safe, "stranded": without}
    print(json.dumps(result) if args.json else "\n".join(lines))
    return 0
