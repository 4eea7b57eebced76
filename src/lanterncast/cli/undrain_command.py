"""`lanterncast undrain`: lets drained relays carry video again."""

import argparse
import json

from lanterncast.cli.remote import Remote, add_remote_arguments


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("relays", nargs="+", metavar="ROOF", help='a relay\'s id in the mesh file, or "all"')
    add_remote_arguments(parser)


def run(args: argparse.Namespace) -> int:
    relays = Remote(args).act({"do": "undrain", "relays": args.relays})["relays"]
    words = f"{', '.join(relays)} may carry video again" if relays else "none of those was drained"
    print(json.dumps({"relays": relays}) if args.json else words)
    return 0
