"""`lanterncast restart`, against a page that is played by the test."""

import json
from collections import Counter
from types import SimpleNamespace

import pytest

from lanterncast.cli import remote, restart_command
from lanterncast.cli.main import main
from lanterncast.model.errors import UserError
from lanterncast.model.mesh_file import mesh_json
from lanterncast.model.standing_orders import NO_ROOM
from lanterncast.model.stranding import Hindrances
from lanterncast.model.world import World
from tests.simulation.stories import sketch

MESH = sketch("gacd", "gbc")


class Page(remote.Remote):
    def __init__(self):
        self.done, self.drained, self.joined, self.cut = [], set(), {}, []
        self.own, self.due, self.darkened = set(), {"b"}, []
        self.taken_back = []
        self.runs = {site.id: "0.5.0" for site in MESH.relays}
        self.frame, self.no_room, self.on_restart = 100, Counter(), self.come_back

    def come_back(self, roof):
        self.joined[roof], self.runs[roof] = self.frame, "0.6.0"

    def restart(self, program, **options):
        self.done.append(" ".join(program))
        self.on_restart(program[1])

    def wait_until(self, holds, seconds=0):
        return self.get("/status")

    def get(self, path):
        if path == "/mesh":
            return json.loads(mesh_json(MESH))
        if roof := path.partition("/drain?relay=")[2]:
            return {"stranded": Hindrances.of(World(MESH)).stranded_by_drain(MESH, [MESH.relay_index[roof]])}
        self.frame += 1
        releases = [
            {"release": v, "refused": v == "0.1.0", "nodes": [f"relay {r}"]} for r, v in self.runs.items()
        ]
        return {
            "emulated": False,
            "applying": {"files_due": {roof: f"{roof}.json" for roof in sorted(self.due)}},
            "delay_s": 1,
            "taken_back": list(self.taken_back),
            "drained_by_restart": sorted(self.own),
            "frame": self.frame,
            "format": 2,
            "releases": releases,
            "joined": dict(self.joined),
            "believed": {"dead": [], "dark": [], "cut": list(self.cut)},
            "drained": [
                {
                    "relay": roof,
                    "sends_nothing": True,
                    "safe_to_switch_off": not self.darkened,
                    "darkened": self.darkened,
                }
                for roof in self.drained
            ],
        }

    def act(self, event, path=""):
        [roof] = event["relays"]
        if self.no_room[roof] > 0:
            self.no_room[roof] -= 1
            raise UserError(f"{NO_ROOM} 1 of the access points dark")
        assert event["by_restart"]
        if event["do"] == "undrain" and roof not in self.own:
            return {"relays": []}
        for roofs in (self.drained, self.own):
            (roofs.add if event["do"] == "drain" else roofs.remove)(roof)
        self.done.append(f"{event['do']} {roof}")
        if self.darkened and event.get("take_back"):
            entry = {"relays": [roof], "darkened": self.darkened, "is_answered": True, "trouble": ""}
            self.taken_back.append(entry | {"frame": self.frame + 1})
            self.act({"do": "undrain", "relays": [roof], "by_restart": True})
        return {"relays": [roof]}


@pytest.fixture
def page(monkeypatch):
    page = Page()
    monkeypatch.setattr(restart_command, "Remote", lambda args: page)
    fake = SimpleNamespace(run=page.restart, SubprocessError=ChildProcessError)
    monkeypatch.setattr(restart_command, "subprocess", fake)
    monkeypatch.setattr(restart_command, "time", SimpleNamespace(monotonic=int, sleep=int))
    return page


def restart(*options):
    return main(["restart", *options, "--", "reboot", "{roof}"])


def test_roofs_with_a_way_round_are_drained_and_go_first_and_the_operators_drain_stands(page):
    page.drained, page.no_room = {"d"}, Counter(b=99)
    assert restart() == 0 and page.drained == {"d"}
    assert page.done == ["drain a", "reboot a", "undrain a", "reboot d", "reboot b", "reboot c", "reboot g"]


@pytest.mark.parametrize(
    ("fate", "words"),
    [
        (lambda page, roof: None, "has not been heard since"),
        (lambda page, roof: (page.come_back(roof), page.cut.append(["a", "c"])), "its link to c is down"),
        (lambda page, roof: (page.come_back(roof), page.runs.update(a="0.1.0")), "cannot read format 2"),
        (lambda page, roof: open(""), "the command failed"),  # noqa: SIM115
    ],
)
def test_it_stops_at_the_first_that_does_not_come_back_and_leaves_that_drained(page, capsys, fate, words):
    page.joined, page.on_restart = {"a": 50}, lambda roof: fate(page, roof)
    assert restart() == 1 and page.done == ["drain a", "reboot a"]
    assert words in (said := capsys.readouterr().out) and "`undrain a` ends its drain" in said


def test_roofs_that_are_not_heard_go_last_and_from_the_gateway_outwards(page):
    del page.runs["d"], page.runs["c"]
    assert restart("--roofs", "d", "c", "g") == 0 and page.done == ["reboot g", "reboot c", "reboot d"]


def test_a_new_roof_that_has_yet_to_start_holds_up_neither_the_drain_nor_the_return_of_its_far_end(page):
    del page.runs["d"]
    page.on_restart = lambda roof: (page.come_back(roof), page.cut.append(["c", "d"]))
    assert restart("--roofs", "c") == 0 and page.done == ["drain c", "reboot c", "undrain c"]


def test_w1583_a_way_round_that_is_down_for_a_moment_is_waited_for(page):
    page.no_room["a"] = 3
    assert restart("--roofs", "a") == 0 and page.done == ["drain a", "reboot a", "undrain a"]


def test_it_can_go_on_where_it_stopped_or_take_only_the_roofs_with_new_files(page):
    page.runs |= dict.fromkeys("gabc", "0.6.0")
    assert restart("--unless-release=0.6.0", "--dry-run") == 0 and not page.done
    assert restart("--unless-release=0.6.0") == restart("--due") == 0
    assert [each for each in page.done if "reboot" in each] == ["reboot d", "reboot b"]


@pytest.mark.parametrize("comes_back", [True, False])
@pytest.mark.parametrize("which", [("--roofs", "a", "b"), ("--unless-release=0.6.0",)])
def test_w2032_given_again_it_first_ends_the_drain_that_it_left(page, capsys, which, comes_back):
    page.runs |= dict.fromkeys("gcd", "0.6.0")
    page.on_restart = page.runs.pop
    assert restart(*which) == 1 and capsys.readouterr().out.endswith("and left a drained\n")
    page.on_restart, page.done = page.come_back, []
    if comes_back:
        page.come_back("a")
    assert restart(*which) == 0 and not page.drained
    assert page.done[-4:] == ["undrain a", "drain b", "reboot b", "undrain b"]


def test_d2003_a_drain_that_an_operator_gives_meanwhile_stands(page, capsys):
    page.on_restart = lambda roof: (page.come_back(roof), page.own.clear())
    assert restart("--roofs", "a") == 0 and page.drained == {"a"}
    assert "stays drained" in capsys.readouterr().out


def test_w2020_a_drain_whose_way_round_brings_no_video_is_taken_back(page):
    page.darkened = ["at-d"]
    assert restart("--roofs", "a") == 0 and page.done == ["drain a", "undrain a", "reboot a"]


def test_w2021_due_roofs_go_from_the_gateway_outwards_and_only_while_they_are_due(page):
    del page.runs["a"]
    page.due = set("gacd")
    page.on_restart = lambda roof: (page.come_back(roof), page.due.discard("d"))
    assert restart("--due") == 0 and page.done == ["reboot g", "reboot a", "reboot c"]
