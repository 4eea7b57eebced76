"""Drains and guarantees through the commands and the page, on a staged run."""

import json
import shutil
from urllib.request import urlopen

import pytest
from playwright.sync_api import expect

from lanterncast import api
from lanterncast.cli import remote
from lanterncast.cli.main import main
from lanterncast.record.shows import Lineup
from lanterncast.tools.web.front.certificate import Certificate
from tests.simulation.stories import sketch
from tests.simulation.test_maintenance import document
from tests.web.staged_run import PlayingRun, serving
from tests.web.test_operator_page import SECRET, browser, click, find, page  # noqa: F401

MESH = sketch("gacd", "gbc")


class ObedientRun(PlayingRun):
    obeys = True

    async def perform(self, event):
        action = await super().perform(event)
        now = api.conditions(MESH, drained=[MESH.relays[relay].id for relay in self.world.drained])
        if self.obeys:
            self.commit(api.repair(MESH, self.commits[-1], now))
        return action


@pytest.fixture
def run():
    return ObedientRun(MESH, api.plan(MESH, steps=1))


def test_drain_names_those_with_no_other_path_and_darkens_them_only_if_told_to(run, capsys):
    with serving(run, SECRET) as url:
        assert main(["drain", "nowhere", "--url", url]) == 2 and "'nowhere'" in capsys.readouterr().err
        assert main(["drain", "a", "--url", url]) == 0 and "safe to switch off" in capsys.readouterr().out
        assert main(["drain", "b", "--url", url]) == 2 and "at-c, at-d" in capsys.readouterr().err
        assert run.world.drained == {MESH.relay_index["a"]}
        assert main(["drain", "b", "--anyway", "--json", "--url", url]) == 0
        assert json.loads(capsys.readouterr().out)["stranded"] == ["at-c", "at-d"]
        assert main(["undrain", "all", "--url", url]) == 0 and not run.world.drained


def test_apply_shows_the_difference_and_a_bad_file_changes_nothing(run, tmp_path, capsys):
    def apply(file, *words):
        (tmp_path / "new.json").write_text(json.dumps(file))
        return main(["apply", str(tmp_path / "new.json"), "--url", url, *words]), "".join(capsys.readouterr())

    with serving(run, SECRET) as url:
        code, said = apply(document(MESH, without="a", points=[("at-d", "c")]), "--dry-run")
        assert code == 0 and "remove the relays a\n" in said and "at-d to c" in said and "expect 3.6" in said
        code, said = apply(document(sketch("gacd", "gbc", "de")), "--dry-run")
        assert code == 0 and "add the relays e\nadd the links d to e\n" in said and "expect 3.6" in said
        for file, complaint in (
            (document(MESH, without="c"), "at-d"),
            (document(sketch("gbcd", "gac")), "change the place of a, b"),
            (document(MESH, points=[("tent", "nowhere")]), "unknown relay 'nowhere'"),
        ):
            code, said = apply(file)
            assert code == 2 and complaint in said
        assert run.world.mesh is MESH
        assert apply(document(MESH, points=[(f"tent {n}", "d") for n in range(2000)]))[0] == 0
        status = json.load(urlopen(f"{url}/status"))
        assert (status["access_points"], status["health"]["state"]) == (2005, "live")


def test_no_command_says_that_an_order_has_taken_hold_before_it_has(run, capsys, monkeypatch):
    monkeypatch.setattr(remote.Remote, "wait_until", lambda cluster, *_: cluster.get("/status"))
    run.obeys = False
    run.do("kill", relays=("d",))
    with serving(run, SECRET) as url:
        assert main(["drain", "a", "--url", url]) == 2 and "do not switch a off" in capsys.readouterr().err
        assert main(["guarantee", "at-d", "2", "--url", url]) == 1 and "not met" in capsys.readouterr().out
        assert main(["guarantee", "at-c", "2", "--url", url]) == 0 and "is met" in capsys.readouterr().out
        assert main(["guarantee", "at-c", "3", "--url", url]) == 0
        assert "gets 2 Mbps: its guarantee of 3 stands, but nobody there asks" in capsys.readouterr().out


def test_from_elsewhere_an_order_needs_the_credential_which_goes_only_to_the_right_key(run, tmp_path, capsys):
    (tmp_path / "credential").write_text(f"{SECRET}\n")
    credential, pin = ["--credential", str(tmp_path / "credential")], ["--pin", Certificate("c" * 32).pin]
    with serving(run, SECRET, as_if_on="mesh.example") as url:
        drain = ["drain", "a", "--url", url.replace("http:", "https:")]
        for words, complaint in (
            (pin, "needs the page's credential"),
            (credential, "is not trusted"),
            ([*credential, "--pin", Certificate("d" * 32).pin], "another key"),
        ):
            assert main(drain + words) == 2 and complaint in capsys.readouterr().err
        assert not run.world.drained
        assert main(drain + credential + pin) == 0


@pytest.mark.skipif(not shutil.which("chromium"), reason="needs chromium on PATH")
def test_the_page_drains_a_roof_and_shows_its_absence_as_maintenance(page, run):  # noqa: F811
    find(page, "c")
    expect(page.locator("#drain-facts")).to_contain_text("at-d")
    expect(page.locator("#drain")).to_have_text("Drain anyway")
    find(page, "a")
    click(page, "Drain")
    expect(page.locator("#orders")).to_contain_text("safe to switch off")
    click(page, "Kill")
    expect(page.locator("#pulse")).to_have_text("1 dark for maintenance")
    expect(page.locator("body")).to_contain_text("1 dark: for maintenance")
    page.locator("#least-mbps").fill("1.2")
    click(page, "Guarantee")
    expect(page.locator("#orders")).to_contain_text("which is met")
    assert list(run.world.least_mbps.values()) == [1.2]


@pytest.mark.skipif(not shutil.which("chromium"), reason="needs chromium on PATH")
def test_w122_a_small_guarantee_does_not_read_as_none(page, run):  # noqa: F811
    run.do("guarantee", ap="at-d", least_mbps=0.001)
    expect(page.locator("#orders")).to_contain_text("Guaranteed 0.001 Mbps")


def test_w724_apply_does_not_call_a_mesh_in_force_whose_new_roof_is_off(run, tmp_path, capsys):
    run.obeys = False
    (file := tmp_path / "new.json").write_text(json.dumps(document(sketch("gacd", "gbc", "de"))))
    with serving(run, SECRET) as url:
        assert main(["apply", str(file), "--url", url]) == 0
    assert "is stored, but e must yet start" in capsys.readouterr().out


def test_w1008_a_guarantee_above_the_whole_stream_is_refused(run, capsys):
    with serving(run, SECRET) as url:
        assert main(["guarantee", "at-d", "3.7", "--url", url]) == 2 and "3.6 Mbps" in capsys.readouterr().err
        assert not run.world.least_mbps
        main(["guarantee", "at-a", "3.6", "--url", url])
    assert list(run.world.least_mbps.values()) == [3.6]


def test_the_source_command_chooses_one_and_says_what_is_on_the_air(run, capsys):
    run.source = run.source._replace(lineup=Lineup(("camera", "film"), ("up", "up"), 0, None))
    with serving(run, SECRET) as url:
        assert (
            main(["source", "2", "--url", url]) == 0 and "source 2 is on the air" in capsys.readouterr().out
        )
        assert main(["source", "3", "--url", url]) == 2 and "from 1 to 2" in capsys.readouterr().err
        assert main(["source", "auto", "--url", url]) == 0 and run.source.lineup.chosen is None


def test_w1153_drain_is_not_called_safe_if_the_way_round_has_failed_meanwhile(run, capsys):
    async def perform(event, obey=run.perform):
        action = await obey(event)
        run.do("cut", links=(("b", "c"),))
        return action

    run.perform = perform
    with serving(run, SECRET) as url:
        assert main(["drain", "a", "--url", url]) == 2
    assert (
        "do not switch a off: no other path leads to 2 of the access points: at-c, at-d"
        in capsys.readouterr().err
    )


@pytest.mark.skipif(not shutil.which("chromium"), reason="needs chromium on PATH")
def test_e2066_a_drain_that_darkens_somebody_is_asked_about_first(page, run):  # noqa: F811
    page.evaluate("() => { window.confirm = (question) => !(window.asked = question); }")
    find(page, "c")
    click(page, "Drain anyway")
    assert "at-d" in page.evaluate("window.asked ?? ''")
    expect(page.locator("#drain")).to_be_enabled()
    assert not run.world.drained
    page.evaluate("() => { window.confirm = () => true; }")
    click(page, "Drain anyway")
    expect(page.locator("#drain")).to_have_text("Undrain")
