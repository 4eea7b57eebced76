"""The ports that `run` gives to roofs that are added while it runs."""

from contextlib import ExitStack

from lanterncast.emulator.cluster.viewer_ports import claim_viewer_ports, ports_for_added_roofs
from lanterncast.protocol.net.config import Address


def test_w434_an_added_roof_keeps_its_port_in_a_run_that_begins_with_it(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path))
    monkeypatch.setattr("lanterncast.emulator.cluster.viewer_ports.claim_among_runs", lambda *_: True)
    monkeypatch.setattr("lanterncast.emulator.cluster.viewer_ports.bind", lambda _: ExitStack())
    front = Address("127.0.0.1", 8800)
    with ExitStack() as held:
        ports = claim_viewer_ports(front, ["r0"], held)
        ports["yard"] = ports_for_added_roofs(front, held)(3, "yard")
    with ExitStack() as held:
        assert claim_viewer_ports(front, ["yard", "r0"], held) == ports
