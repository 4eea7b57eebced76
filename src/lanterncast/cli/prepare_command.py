"""`lanterncast prepare`: compiling and fetching beforehand, so that no node does while the city waits."""

import argparse
import compileall
import json
from pathlib import Path

import lanterncast
from lanterncast.protocol.mac.one_radio import load_code
from lanterncast.system.cache import insisting


def add_arguments(parser: argparse.ArgumentParser) -> None:
    only = parser.add_mutually_exclusive_group()
    only.add_argument(
        "folder",
        type=Path,
        nargs="?",
        metavar="FOLDER",
        help="on a head-end's machine: also encode its replay",
    )
    only.add_argument("--relay", action="store_true", help="only what `lanterncast relay` needs")


def run(args: argparse.Namespace) -> int:
    with insisting():
        if args.folder:
            _encode_the_replay(args.folder)
        compileall.compile_dir(Path(lanterncast.__file__).parent, quiet=2)
        load_code()
        if not args.relay:
            _prepare_the_rest()
    print(json.dumps({"prepared": True}) if args.json else "This installation is prepared.")
    return 0


def _encode_the_replay(folder: Path) -> None:
    """A clip is kept for one release, mesh and file. A live source is left alone, as it may be on the air."""
    from lanterncast.model.mesh_file import load_mesh
    from lanterncast.nodes.hosting.roles import with_encoding
    from lanterncast.nodes.standalone.cabled import CabledNodes
    from lanterncast.nodes.standalone.network import is_network
    from lanterncast.protocol.net.config import MESH_FILE, load_cluster
    from lanterncast.video.encoding.studio import can_be_replayed, prepare_studio

    mesh = load_mesh(folder / MESH_FILE)
    cluster = CabledNodes(folder, mesh).cluster if is_network(folder) else load_cluster(folder)
    settings = with_encoding(cluster).settings
    if settings.encoding == "replay" and can_be_replayed(settings.video):
        prepare_studio(mesh.radio, mesh.layers, settings.video, replay=True)


def _prepare_the_rest() -> None:
    from lanterncast.emulator.simulation.recorded import load_code_for_any_city
    from lanterncast.nodes.controller.store.binary import find_etcd

    load_code_for_any_city()
    find_etcd()
