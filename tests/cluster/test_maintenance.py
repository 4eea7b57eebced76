"""Standing orders in a real cluster, and in its store."""

import json
import urllib.request

from tests.cluster.rig import Command, eventually
from tests.cluster.test_machines import folder, start_all  # noqa: F401


def watch(run, name):
    def opened():
        try:
            return urllib.request.urlopen(f"{run.url}/watch/{name}", timeout=30)
        except OSError:
            return None

    return eventually(opened, f"the stream of {name}")


def test_orders_reach_every_machine_and_outlive_a_restart_of_all(start, folder, tmp_path):  # noqa: F811
    mesh = json.loads((folder / "mesh.json").read_text())
    mesh["relays"] = [site for site in mesh["relays"] if site["id"] != "b2"]
    mesh["links"] = [ends for ends in mesh["links"] if "b2" not in ends]
    mesh["access_points"][-1:] = [{"id": name, "relay": "a2", "asks": 1} for name in ("at-b2", "tent")]
    (tmp_path / "new.json").write_text(json.dumps(mesh))

    first, machines = start_all(start, folder)
    first.act(do="drain", relays=["a1"])
    with watch(first, "at-a2") as untouched:
        assert start("apply", tmp_path / "new.json", "--url", first.url, kind=Command).wait() == 0
        first.until_recorded("kill", relays=["b2"])
        with watch(first, "tent") as new:
            assert [len(each.read(size)) for each, size in ((new, 20_000), (untouched, 20_000))] == [
                20_000
            ] * 2
            eventually(lambda: first.status()["viewers"] == 2, "both viewers to be counted")
    first.act(do="guarantee", ap="tent", least_mbps=0.4)
    first.stop()
    assert {machine.wait() for machine in machines.values()} == {0}

    second, _ = start_all(start, folder)
    second.until_recorded("kill", relays=["b2"])
    assert [each["ap"] for each in second.status()["guarantees"]] == ["tent"]
    with watch(second, "at-b2") as moved:
        assert len(moved.read(20_000)) == 20_000
    assert start("undrain", "all", "--url", second.url, kind=Command).wait() == 0
    assert [drain["relay"] for drain in second.stop()["maintenance"]] == ["a1", "b2"]
    assert second.plan().drained == {5}
