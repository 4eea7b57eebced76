"""Writing a network's folder, or bringing one up to date.

Invariant: no file is replaced until all are on the disk, earlier `seals` are saved first, and keys are saved
before any site file has them. So if `setup` fails it can be run again, with either mesh.
"""

import fcntl
import hashlib
import logging
import math
import os
import re
import secrets
import time
from collections.abc import Iterator, Mapping, Sequence
from contextlib import contextmanager, suppress
from dataclasses import replace
from datetime import UTC, datetime
from pathlib import Path

import msgspec

from lanterncast.model.alteration import altered
from lanterncast.model.errors import UserError
from lanterncast.model.lineage import founding, revised, revisions_until
from lanterncast.model.mesh import Mesh, Radio
from lanterncast.model.mesh_file import mesh_json
from lanterncast.nodes.controller.installation import install
from lanterncast.nodes.relay.config import RelayConfig
from lanterncast.nodes.standalone.allowance import LEAST_LATENESS_NS
from lanterncast.nodes.standalone.backhaul_socket import MOST_PACKET_BYTES, PATH_BYTES
from lanterncast.nodes.standalone.key_serials import key_after, newest_serial
from lanterncast.nodes.standalone.network import (
    KEYS_FILE,
    NETWORK_FILE,
    FarEnd,
    Keys,
    Network,
    SiteFile,
    applied_in,
    is_network,
    load,
    load_site,
)
from lanterncast.nodes.standalone.seals import SEALS_FILE, Seal
from lanterncast.protocol.mac.keyring import key_frame
from lanterncast.protocol.messages.signing import public_key, signing_key
from lanterncast.protocol.messages.wards import assign_wards
from lanterncast.protocol.net.config import MESH_FILE, new_secret
from lanterncast.protocol.net.own_time import lifetime_s
from lanterncast.system.durable import write_together

SITES_FOLDER = "sites"

log = logging.getLogger(__name__)


def network_in(folder: Path) -> Network | None:
    """None if the folder is yet to be written."""
    if is_network(folder):
        return load(folder / NETWORK_FILE, Network)
    found = folder.glob("[!.]*")  # A `setup` that found no room leaves folders with nothing finished.
    if folder.is_file() or any(not path.is_dir() or any(path.glob("[!.]*")) for path in found):
        raise UserError(f"{folder} already exists, and is not the folder of a network with real radios")
    return None


def keys_for(folder: Path, radio: Radio, new_key_s: float | None) -> Keys:
    """`new_key_s` is the Unix time from which radios are to use a new key.

    Any key that is due by then stays, since roofs may have it. One that is due later goes, since a thief may.
    """
    if (folder / KEYS_FILE).exists() or any((folder / SITES_FOLDER).glob("[!.]*")):
        keys = load(folder / KEYS_FILE, Keys)
    else:
        keys = Keys(int(time.time()) - 1, new_secret(), {0: secrets.token_bytes(32)}, secrets.token_bytes(32))
    if new_key_s is None:
        return keys
    if not time.time() < new_key_s < keys.began_s + lifetime_s(radio):
        raise UserError("--new-key-at must lie ahead, and before this folder's frame numbers run out")
    now, first = (radio.frames(at_s - keys.began_s) for at_s in (time.time(), new_key_s))
    if first in keys.radio:
        log.warning("this key was drawn before, and stays; if it may be stolen too, give another time")
        return keys
    if first < (pending := max(keys.radio)):
        due = datetime.fromtimestamp(keys.began_s + pending * radio.frame_ms / 1000, UTC)
        words = "warning: this withdraws the key of %s UTC, so a roof that has that needs its new file too"
        log.warning(words, f"{due:%F %T}")
    kept = {at: key for at, key in keys.radio.items() if key_frame(keys.radio, now) <= at < first}
    new = key_after(newest_serial(keys.radio, keys.began_s, radio))
    return msgspec.structs.replace(keys, radio=kept | {first: new})


def lateness_ns(mesh: Mesh) -> int:
    """Each hop may add half of it to a clock's error. This lets time cross twice the mesh's depth."""
    if not mesh.links:
        return 0
    return _lateness_for(mesh.radio, max(_on_the_air(mesh).hops(cabled=mesh.backhaul_at).values()))


def _lateness_for(radio: Radio, depth: int) -> int:
    shares = 2 * depth + 4
    if (allowed_ns := int(radio.guard_us * 1000 / shares)) < LEAST_LATENESS_NS:
        raise UserError(
            f"software cannot keep to a guard of {radio.guard_us:g} microseconds; this mesh needs "
            f"longer slots, and a guard_us of at least {math.ceil(shares * LEAST_LATENESS_NS / 1000)}"
        )
    return allowed_ns


def with_radios(mesh: Mesh) -> set[int]:
    """Returns the relays whose commands take an interface: all but those whose links are all backhaul."""
    return {relay for relay, near in enumerate(mesh.neighbours) if near or relay not in mesh.backhaul_at}


def site_name(relay_id: str) -> str:
    """For its files. No two relays have the same, whatever the file system."""
    plain = re.sub(r"[^a-z0-9-]", "_", relay_id.lower())[:64]
    return plain if plain == relay_id else f"{plain}.{hashlib.sha256(relay_id.encode()).hexdigest()[:12]}"


def site_path(folder: Path, relay_id: str) -> Path:
    return folder / SITES_FOLDER / f"{site_name(relay_id)}.json"


def issued_sites(folder: Path, network: Network) -> Iterator[SiteFile]:
    """What the last `setup` wrote. The folder's mesh file cannot say, since it may have been edited.

    A roof that `apply` has removed got no file then, and may still have an older one.
    """
    change = applied_in(folder).alteration
    for relay_id in network.viewers:
        with suppress(UserError):
            site = load_site(site_path(folder, relay_id))
            if not (change and site.config.index in change.retired):
                yield site


def gateways_sites(folder: Path, mesh: Mesh) -> Iterator[SiteFile]:
    """Yields the files that the folder has for the gateways of this mesh, as `apply` has left it."""
    now = altered(mesh, applied_in(folder).alteration)
    for relay in now.gateways:
        with suppress(UserError):
            yield load_site(site_path(folder, now.relays[relay].id))


def site_files(network: Network, mesh: Mesh, keys: Keys, births: Sequence[int] = ()) -> Iterator[SiteFile]:
    """Yields that of each standing roof. A mesh that `apply` has altered needs its `Applied.births`."""
    if mesh.backhaul and mesh.radio.slot_bytes > MOST_PACKET_BYTES:
        raise UserError(
            f"packets on backhaul must fit a path of {PATH_BYTES:,} bytes, so this mesh needs a slot_bytes "
            f"of at most {MOST_PACKET_BYTES}"
        )
    founders = founding(mesh)
    late_ns, installation = lateness_ns(founders), install(mesh, spares_masts=network.spares_masts)
    plan_key = public_key(signing_key(keys.plans, founders))
    wards = assign_wards(network.as_installed(mesh))
    for relay, site in ((r, site) for r, site in enumerate(mesh.relays) if r not in mesh.retired):
        own = installation.site(relay, (0, *births)[len(revisions_until(mesh, relay))])
        config = RelayConfig.of(
            mesh, own._replace(ward=wards[relay]), delay_s=float(network.settings.delay_s)
        )
        config = replace(config, gateway=site.gateway)
        own_late_ns = late_ns or (_lateness_for(mesh.radio, 1) if mesh.neighbours[relay] else 0)
        points = tuple(mesh.access_points[point].id for point in mesh.access_points_at[relay])
        yield SiteFile(
            id=site.id,
            viewers=network.viewers[site.id],
            access_points=points,
            signage=network.settings.signage.only_at(points),
            config=replace(config, lateness_ns=own_late_ns, salt=network.salt, plan_key=plan_key),
            began_s=keys.began_s,
            keys=keys.radio,
            cables=network.cables(founders, keys) if site.gateway else None,
            peers=_peers(mesh, relay) if site.gateway else {},
            far_ends=tuple(
                FarEnd(far, network.addresses[mesh.relays[far].id], link)
                for far, link in mesh.backhaul_at.get(relay, {}).items()
            ),
            backhaul_port=network.addresses[site.id].port if relay in mesh.backhaul_at else 0,
        ).summed()


def _on_the_air(mesh: Mesh) -> Mesh:
    """Only the air passes on time that is good enough for a slot."""
    return replace(mesh, backhaul=()) if mesh.backhaul else mesh


def _peers(mesh: Mesh, gateway: int) -> dict[int, int]:
    """Returns them as they were when it last gained one, so that no other `apply` changes its file.

    One that has been taken down stays, and counts for nothing while it is not on the cables.
    """
    peers = _hops_to_peers(revised(mesh, mesh.revisions), gateway)
    for count in reversed(range(len(revisions_until(mesh, gateway)), len(mesh.revisions))):
        if (earlier := _hops_to_peers(revised(mesh, mesh.revisions[:count]), gateway)).keys() != peers.keys():
            break
        peers = earlier
    return peers


def _hops_to_peers(mesh: Mesh, gateway: int) -> dict[int, int]:
    alone = (msgspec.structs.replace(site, gateway=at == gateway) for at, site in enumerate(mesh.relays))
    hops = replace(_on_the_air(mesh), relays=tuple(alone)).hops()
    return {peer: hops[peer] for peer in mesh.gateways if hops.get(peer)}


def write_folder(
    folder: Path, network: Network, mesh: Mesh, keys: Keys, units: Mapping[Path, str], seals: dict[str, Seal]
) -> None:
    """`seals` are those of the folder's other set-ups."""
    files = {folder / SEALS_FILE: file_text(seals)} if seals else {}
    files |= {folder / NETWORK_FILE: file_text(network), folder / KEYS_FILE: file_text(keys)}
    files[folder / MESH_FILE] = mesh_json(mesh)
    applied = applied_in(folder)
    now = altered(mesh, applied.alteration)  # What was applied stands for as long as the mesh is the same.
    sites = site_files(network.grown(now, applied.addresses), now, keys, applied.births)
    files |= {site_path(folder, site.id): file_text(site) for site in sites}
    folder.mkdir(mode=0o700, parents=True, exist_ok=True)
    with locked(folder):
        write_private(files | {path: text.encode() for path, text in units.items()})


@contextmanager
def locked(folder: Path) -> Iterator[None]:
    """`setup` and any pages that share a folder take turns to write it."""
    descriptor = os.open(folder, os.O_RDONLY)
    try:
        with suppress(OSError):  # Not every file system has locks.
            fcntl.flock(descriptor, fcntl.LOCK_EX)
        yield
    finally:
        os.close(descriptor)


def write_private(files: Mapping[Path, bytes]) -> None:
    """Writes them together, for only this user to read."""
    mask = os.umask(0o077)
    try:
        for folder in {path.parent for path in files}:
            folder.mkdir(parents=True, exist_ok=True)
        write_together(files)
    finally:
        os.umask(mask)


def file_text(value: object) -> bytes:
    return msgspec.json.format(msgspec.json.encode(value)) + b"\n"
