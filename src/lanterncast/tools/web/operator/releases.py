"""Which releases the nodes have stated that they run, as the operator sees them."""

from collections import defaultdict
from collections.abc import Iterator
from typing import Any

from lanterncast.model.mesh import Mesh
from lanterncast.protocol.net.bulletins import RELAY, Stated
from lanterncast.protocol.net.releases import OLD_SITE_FILE, REFUSED, Release
from lanterncast.tools.web.operator.believed import Belief


def described(belief: Belief, mesh: Mesh, frame: int, most_named: int | None) -> dict[str, Any]:
    """Returns the part of `/status` that tells of them. `frame` is the page's, as is each in `joined`."""
    groups, joined = defaultdict[Release, list[str]](list), {}
    for name, word in _standing(belief, mesh):
        groups[word.release].append(name)
        if word.joined_frame is not None and most_named is None:
            joined[name.removeprefix(f"{RELAY} ")] = frame + word.joined_frame - belief.stated_frame
    releases = [
        {
            "release": release.version,
            "formats": [release.oldest_format, release.newest_format],
            "refused": not release.speaks(belief.format),
            "count": len(names),
            "nodes": sorted(names)[:most_named],
        }
        for release, names in sorted(groups.items())
    ]
    return {"format": belief.format, "releases": releases, "joined": joined}


def refusals(belief: Belief, mesh: Mesh) -> dict[str, str]:
    """Returns why each node that cannot work with the others is refused."""
    return {
        name: f"{REFUSED} it {_lack(word.release)}, which cannot read format {belief.format}"
        for name, word in _standing(belief, mesh)
        if not word.release.speaks(belief.format)
    }


def _lack(release: Release) -> str:
    return f"has {OLD_SITE_FILE}" if release.has_old_site_file else f"runs {release.version}"


def _standing(belief: Belief, mesh: Mesh) -> Iterator[tuple[str, Stated]]:
    """Yields each word after its node's name, in which a relay has its id."""
    for word in belief.releases:
        if (relay := word.relay) is None:
            yield word.node, word
        elif relay < len(mesh.relays) and relay not in mesh.retired:
            yield f"{RELAY} {mesh.relays[relay].id}", word
