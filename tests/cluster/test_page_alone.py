"""`lanterncast page` beside a real cluster, from a folder that leads to no hub, shard or conductor."""

import shutil
import urllib.request

from msgspec.structs import replace

from lanterncast.protocol.net.config import Address, load_cluster, save_cluster
from tests.cluster.rig import PATIENCE_S, Command, Run, eventually, write_scenario
from tests.cluster.test_machines import folder, start_air, start_all  # noqa: F401


class Page(Command):
    status = Run.status


def test_it_follows_viewers_a_failure_and_a_new_run_by_what_the_nodes_say(start, folder, tmp_path):  # noqa: F811
    cluster = load_cluster(folder)
    nowhere = Address(cluster.front.host, 0)
    groups = tuple(replace(group, shard=nowhere) for group in cluster.groups)
    own = shutil.copytree(folder, tmp_path / "own")
    save_cluster(replace(cluster, front=nowhere, hub=nowhere, conductor=nowhere, groups=groups), own)
    page = start("page", own, "--host", cluster.front.host, "--port", 11999, kind=Page)
    page.url = f"http://{cluster.front.host}:11999"
    air, _ = start_all(start, folder)

    def shows(**fields):
        def look():
            return (seen := page.status()) and all(seen[key] == fields[key] for key in fields) and seen

        return eventually(look, f"the page to show {fields}")

    shows(ready=True, emulated=False, down=[], dark_access_points=0, source="up", majority=True, viewers=0)
    eventually(lambda: page.status().get("leader") == air.status().get("leader") is not None, "one leader")
    with urllib.request.urlopen(f"{page.url}/watch/at-b2", timeout=PATIENCE_S):
        shows(viewers=1)

    air.act(do="kill", relays=["b1"])
    seen = shows(believed={"dead": ["b1"], "dark": [], "cut": []}, dark_access_points=1)
    assert [(group["why"], group["access_points"]) for group in seen["dark"]] == [("relay down", ["at-b1"])]
    eventually(lambda: air.status()["believed"]["dead"] == ["b1"], "the air's page to have the same belief")
    air.act(do="restart", relays=["b1"])
    last_epoch = shows(down=[], dark_access_points=0)["epoch"]

    air.process.terminate()
    air.wait()
    start_air(start, folder, "--scenario", write_scenario(tmp_path, 3600)).until_ready()
    eventually(lambda: page.status().get("running_epoch", 0) > last_epoch, "the page to see the new run")
    seen = shows(ready=True, majority=True, dark_access_points=0)
    assert "Relay b1 down" not in str(seen["failures"])
    page.process.terminate()
    assert page.wait() == 0 and "Traceback" not in page.stderr
