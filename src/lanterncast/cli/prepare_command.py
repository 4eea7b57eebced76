"""`lanterncast prepare`: compiling and fetching beforehand, so that no node does while the city waits."""

import argparse
import compileall
import json
from pathlib import Path

import lanterncast
from lanterncast.protocol.mac.one_radio import load_code


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--relay", action="store_true", help="only what `lanterncast relay` needs")


def run(args: argparse.Namespace) -> int:
    compileall.compile_dir(Path(lanterncast.__file__).parent, quiet=2)
    load_code()
    if not args.relay:
        _prepare_the_rest()
    print(json.dumps({"prepared": True}) if args.json else "This installation is prepared.")
    return 0


def _prepare_the_rest() -> None:
    """The compiled code is the same for any mesh."""
    from lanterncast.emulator.simulation.recorded import load_native_code
    from lanterncast.emulator.trial.builtin_mesh import village_over_ip
    from lanterncast.nodes.controller.store.binary import find_etcd

    load_native_code(village_over_ip(), compiled_relays=0)
    find_etcd()
