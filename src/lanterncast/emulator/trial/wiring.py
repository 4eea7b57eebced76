"""The virtual links of a trial, which must be inside its `enclosure`.

Each relay's interface leads to one bridge, the air. That passes a frame only along the mesh's links, and
loses each link's share. It knows nothing of slots or time. The cables are a second bridge. A third passes IP
along the backhaul links, loses their shares, and drops what passes their rates.
"""

import json
import subprocess

from lanterncast.model.errors import UserError
from lanterncast.model.mesh import Mesh
from lanterncast.nodes.standalone.gate import HEAD, INGRESS, open_gate
from lanterncast.nodes.standalone.setup import with_radios

AIR, CABLES, INTERFACE = "air", "cables", "radio0"
MOST_RELAYS = 200
_PARTS = 1_000_000
_BACKHAUL = "backhaul"


def ethernet_address(relay: int) -> bytes:
    return b"\x02lc\0" + relay.to_bytes(2)


def backhaul_address(relay: int) -> str:
    return f"10.1.0.{relay + 1}"


class Wiring:
    def __init__(self, mesh: Mesh) -> None:
        self._cabled = 1
        _ip("link set lo up", f"link add {AIR} up type bridge", f"link add {CABLES} up type bridge")
        _ip(f"address add 10.0.0.1/24 dev {CABLES}", f"link add {_BACKHAUL} up type bridge")
        for relay, site in enumerate(mesh.relays):
            self.add_machine(name := self.of_relay(relay))
            if relay in with_radios(mesh):
                self._add_radio(name, ethernet_address(relay), max(1500, HEAD.size + mesh.radio.slot_bytes))
            if relay in mesh.backhaul_at:
                self._add_backhaul(relay, mesh)
            if site.gateway:
                self.add_cable(name)
        _run(["nft", "--file", "-"], _links_table(mesh))

    @staticmethod
    def of_relay(relay: int) -> str:
        """The name of its namespace, and of its port on the air."""
        return f"relay{relay}"

    def add_machine(self, name: str) -> None:
        _ip(f"netns add {name}")
        _ip("link set lo up", inside=name)

    @staticmethod
    def over_rate_packets() -> int:
        """Returns how many packets the backhaul links have dropped for passing their rates.

        The kernel lets a second's worth through at once, so this shows only a lasting excess.
        """
        *_, listed = json.loads(_run(["nft", "--json", "list", "counter", "bridge", "links", "over"], ""))[
            "nftables"
        ]
        return int(listed["counter"]["packets"])

    def _add_radio(self, name: str, address: bytes, mtu: int) -> None:
        far_end = f"{INTERFACE} address {address.hex(':')} mtu {mtu} netns {name}"
        _ip(f"link add {name} up master {AIR} mtu {mtu} type veth peer {far_end}")
        _ip(f"link set {INTERFACE} addrgenmode none", f"link set {INTERFACE} up", inside=name)
        # A hypervisor can pause a core even inside the kernel. A radio's own hardware is never paused, so
        # the link's far end stands in for that, and applies the sender's deadline once more.
        open_gate(name, INGRESS)

    def _add_backhaul(self, relay: int, mesh: Mesh) -> None:
        """Its neighbours are fixed, since all namespaces share the kernel's small table of learnt ones."""
        name, address = self.of_relay(relay), ethernet_address(relay).hex(":")
        _ip(f"link add ip{relay} up master {_BACKHAUL} type veth peer ip0 address {address} netns {name}")
        known = (
            f"neighbour add {backhaul_address(far)} lladdr {ethernet_address(far).hex(':')} dev ip0"
            for far in mesh.backhaul_at[relay]
        )
        own = f"address add {backhaul_address(relay)}/24 dev ip0"
        _ip("link set ip0 addrgenmode none", own, "link set ip0 up", *known, inside=name)

    def add_cable(self, name: str) -> str:
        """Returns that machine's address."""
        self._cabled += 1
        host = f"10.0.0.{self._cabled}"
        _ip(f"link add cable{self._cabled} up master {CABLES} type veth peer cable0 netns {name}")
        _ip(f"address add {host}/24 dev cable0", "link set cable0 up", inside=name)
        return host


def _links_table(mesh: Mesh) -> str:
    """One look-up for each port: this runs on the sender's core, where another may wait for the same slot."""
    chains, ways = [], []
    for a, b in sorted({way for ends in mesh.links for way in (ends, ends[::-1])}):
        if (lost := round(mesh.way_loss.get((a, b), 0) * _PARTS)) < _PARTS:
            chains.append(f"chain way{a}_{b} {{ numgen random mod {_PARTS} >= {lost} accept; }};")
            ways.append(f'"{Wiring.of_relay(a)}" . "{Wiring.of_relay(b)}" : goto way{a}_{b}')
    for a, far_ends in mesh.backhaul_at.items():
        for b, link in far_ends.items():
            rate, lost = round(link.mbps * 1e6 / 8), round(link.loss_from(a) * _PARTS)
            limit = f"limit rate over {rate} bytes/second"
            keep = f"numgen random mod {_PARTS} >= {lost} accept;" * (lost < _PARTS)
            addressed = f"ip daddr != {backhaul_address(b)} drop"
            chains.append(f'chain across{a}_{b} {{ {addressed}; {limit} counter name "over" drop; {keep} }};')
            ways.append(f'"ip{a}" . "ip{b}" : goto across{a}_{b}')
    look_up = f"iif . oif vmap {{ {', '.join(ways)} }};" if ways else ""
    forward = f"type filter hook forward priority 0; policy drop; iifname cable* accept; {look_up}"
    return f"table bridge links {{ counter over {{}}; {' '.join(chains)} chain forward {{ {forward} }}; }}"


def _ip(*commands: str, inside: str = "") -> None:
    _run(["ip", *(["-netns", inside] if inside else []), "-batch", "-"], "\n".join(commands))


def _run(command: list[str], text: str) -> str:
    if (done := subprocess.run(command, input=text + "\n", capture_output=True, text=True)).returncode:
        raise UserError(f"{command[0]} could not make the links: {' '.join(done.stderr.split())[:300]}")
    return done.stdout
