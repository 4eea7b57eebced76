"""The file of `setup --addresses`, which says where each relay that has backhaul can be reached."""

import re
from collections.abc import Mapping
from contextlib import suppress
from ipaddress import ip_address
from pathlib import Path

from lanterncast.model.errors import UserError
from lanterncast.model.files import read_text
from lanterncast.model.mesh import Mesh
from lanterncast.protocol.net.config import Address
from lanterncast.system.hosts import EVERY_HOST

_LINE = re.compile(r'"?(?P<relay>.+?)"?[\s,;]+"?(?P<address>[^\s,;"#]+)"?(?:[\s,;]+#.*)?')
_LINE_WITH_PORT = re.compile(r'(?P<line>.+?)"?[\s,;]+"?(?P<port>\d{1,5})"?(?:[\s,;]+#.*)?')
_HEADINGS_WITH_PORT = re.compile(r'(?i)(?:.+[\s,;].+(?:[,;\t]|  )\s*|(?:[^\s,;]+ ){2})"?(udp[ _]?)?port"?')
"""`port` is the whole of the last heading. `Switch port` is something else."""
_LIKE_AN_ADDRESS = re.compile(r"\d\.\d+\.\d|[a-zA-Z\d]\.[a-zA-Z]{2}|\w:[\d:]")
_HOST_AND_PORT = re.compile(r"(?:\[(?P<bracketed>.+)\]|(?P<host>[\w.-]+))(?::(?P<port>\d{1,5}))?", re.ASCII)
_FORM = "a relay's id, and then HOST or HOST:PORT"


def read_addresses(path: Path, mesh: Mesh, usual_port: int) -> dict[str, Address]:
    return parse_addresses(read_text(path), path, mesh, usual_port, {})


def parse_addresses(
    text: str, path: Path | str, mesh: Mesh, usual_port: int, known: Mapping[str, Address]
) -> dict[str, Address]:
    """A title and headings above the first relay are passed over, as are blank lines and comments.

    A third column is read only under the heading `port`, since another number may be anything.
    """
    found: dict[str, Address] = {}
    titles, has_ports = dict[str, str](), False
    for number, line in enumerate(text.splitlines(), 1):
        if not (line := line.strip(" \t,;")) or line.startswith("#"):
            continue
        parts, where = _LINE.fullmatch(line), f"{path}, line {number}"
        port = usual_port
        if has_ports and (longer := _LINE_WITH_PORT.fullmatch(line)):
            parts, port = _LINE.fullmatch(longer["line"]), int(longer["port"])
        if not parts or parts["relay"] not in mesh.relay_index:
            named = [name for name in mesh.relay_index if _names(line, name)]
            if named and (found or _LIKE_AN_ADDRESS.search(line)):
                raise UserError(f"{where}: cannot read {line[:60]!r}; write {_FORM}")
            if found:
                raise UserError(f"{where}: {line[:60]!r} names no relay of the mesh; write {_FORM}")
            titles |= dict.fromkeys(named, f"{where}: cannot read {line[:60]!r}; write {_FORM}")
            has_ports |= bool(_HEADINGS_WITH_PORT.fullmatch(line))
        elif not 0 < port < 1 << 16:
            raise UserError(f"{where}: {port} is no port")
        elif not (address := _address(parts["address"], port)) or address.host in EVERY_HOST:
            raise UserError(f"{where}: {parts['address'][:60]!r} is no address; write {_FORM}")
        elif found.setdefault(parts["relay"], address) != address:
            raise UserError(f"{where}: relay {parts['relay']!r} already has another address")
    owners: dict[Address, str] = {}
    found = {**known, **found}
    linked = {mesh.relays[relay].id: relay in mesh.retired for relay in sorted(mesh.backhaul_at)}
    for name, is_removed in linked.items():
        if name not in found:
            lacking = f"{path} has no address for relay {name!r}; each line is {_FORM}"
            raise UserError(titles.get(name, lacking))
        if not is_removed and (first := owners.setdefault(found[name], name)) != name:
            raise UserError(f"{path} gives {found[name]} to {first!r} and {name!r}; give one another port")
    return {name: found[name] for name in linked}


def _names(line: str, name: str) -> bool:
    return name in line and bool(re.search(rf"(?<![\w.-]){re.escape(name)}(?![\w.-])", line))


def _address(text: str, usual_port: int) -> Address | None:
    with suppress(ValueError):
        return Address(str(ip_address(text)), usual_port)
    if not (parts := _HOST_AND_PORT.fullmatch(text)):
        return None
    host, port = parts["bracketed"] or parts["host"].lower(), int(parts["port"] or usual_port)
    try:
        if parts["bracketed"] or not host.strip("0123456789."):
            host = str(ip_address(host))
    except ValueError:
        return None
    return Address(host, port) if 0 < port < 1 << 16 else None
