"""`lanterncast compare` on tiny cities. Its runs are real processes, but nothing depends on their speed."""

import csv
import json
import os
import signal
import subprocess
import sys
import time
from contextlib import suppress
from pathlib import Path

import psutil
import pytest
from msgspec import structs

from lanterncast import api
from lanterncast.cli.main import main
from lanterncast.emulator.comparison import provenance, workers
from lanterncast.emulator.simulation.recorded import recorded
from lanterncast.system.scratch import held

EXAMPLE = (Path(__file__).parents[2] / "examples" / "own_scheduler.py").read_text()
CITY = api.generate_city(8, seed=3, name="town")
USUAL = ["town.json", "--scenario", "quiet.jsonl", "--out", "out", "--cores", "2"]


@pytest.fixture(autouse=True)
def files(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    monkeypatch.setattr("sys.path", list(sys.path))
    api.save_mesh("town.json", CITY)
    Path("quiet.jsonl").write_text('{"seconds": 1}\n{"at": 0, "do": "loss", "rate": 0.05}\n')
    yield
    sys.modules.pop("compared_helper", None)


@pytest.fixture
def compare(capsys):
    """Gives the exit code, the JSON, and how many runs were played. Each call is as a new process."""

    def run(*arguments):
        provenance.file_digest.cache_clear()
        sys.modules.pop("compared_helper", None)
        code, said = main(["compare", *arguments, "--json"]), capsys.readouterr()
        return code, json.loads(said.out), said.err.count(", seed ")

    return run


def scheduler(first_lines):
    """The example's, after these lines, in which `seed` is the run's."""
    seed = "seed = json.load(open(f'{os.path.dirname(sys.stdout.name)}/record/run.json'))['seed']"
    body = "".join(f"    {line}\n" for line in (seed, *first_lines, "return first_fit(*given)"))
    Path("mine.py").write_text(f"import json, os, time\n{EXAMPLE}\ndef schedule(*given):\n{body}")
    return "--method", "mine:schedule"


def rows(out="out"):
    with Path(out, "runs.csv").open(newline="") as file:
        return list(csv.DictReader(file))


def test_it_runs_each_method_on_each_mesh_and_seed_and_gives_simulates_figures(compare):
    api.save_mesh("village.json", api.generate_city(6, seed=4, name="village"))
    code, said, played = compare(
        "town.json", "village.json", "--seeds", "2", "--seconds", "1", "--out", "out"
    )
    methods = ("search", "shortest-path", "greedy-backbone")
    wanted = [(mesh, method, seed) for mesh in ("town", "village") for method in methods for seed in "12"]
    assert [(row["mesh"], row["method"], row["seed"]) for row in rows()] == wanted
    assert (code, played, said["finished"], len(said["cases"])) == (0, 12, 12, 3)
    report = api.simulate(CITY, api.generate_scenario(CITY, "festival", 1, 2), method="shortest-path")
    for figure in ("viewer_mean_mbps", "transmissions", "base_only_share"):
        assert rows()[3][figure] == str(getattr(report, figure))
    assert sorted(os.listdir("out")) == ["comparison.json", "index.html", "results", "runs.csv"]


def test_each_night_has_its_own_city_and_can_be_set_beside_hindsight(compare):
    night = ["--nights", "rough", "--relays", "30", "--seconds", "10.5", "--first-seed", "2", "--seeds", "2"]
    compare(*night, "--method", "search", "--hindsight", "--out", "out")
    assert [row["mesh"] for row in rows()] == ["rough-2", "rough-3"]
    for row in rows():
        share = float(row["worst_served_mbps"]) / float(row["hindsight_mbps"])
        assert float(row["share_of_hindsight"]) == pytest.approx(share, abs=1e-4) and share > 0.5


def test_only_what_is_new_changed_or_damaged_is_played_again(compare):
    usual = [*USUAL, "--method", "shortest-path", "--seeds"]
    assert [compare(*usual, seeds)[2] for seeds in "121"] == [1, 1, 0] and len(rows()) == 1
    next(Path("out/results").iterdir()).write_text("{")
    assert compare(*usual, "2")[2] == 1
    assert compare(*usual, "1", "--delay", "1")[2] == 1 and rows()[0]["delay_s"] == "1.0"
    Path("quiet.jsonl").write_text('{"seconds": 1}\n')
    assert compare(*usual, "1")[2] == 1
    api.save_mesh("town.json", api.generate_city(8, seed=3, name="town", access_points=5))
    assert compare(*usual, "1")[2] == 1 and rows()[0]["access_points"] == "5"


@pytest.mark.parametrize("imported", ["with the file", "in the function"])
def test_a_scheduler_is_played_again_when_it_or_a_module_of_its_own_changes(compare, imported):
    Path("compared_helper.py").write_text("")
    usual = [*USUAL, "--seeds", "1", "--method", "search", *scheduler(["import compared_helper"])]
    if imported == "with the file":
        Path("mine.py").write_text("import compared_helper\n" + Path("mine.py").read_text())
    assert [compare(*usual)[2], compare(*usual)[2]] == [2, 0]
    for file in (Path("mine.py"), Path("compared_helper.py")):
        file.write_text(file.read_text() + "# changed\n")
        assert compare(*usual)[2] == 1


def test_a_module_that_changes_under_a_run_leaves_no_result(compare):
    Path("compared_helper.py").write_text("")
    later = "os.utime('compared_helper.py', ns=(time.time_ns(),) * 2)"
    code, said, _ = compare(*USUAL, "--seeds", "1", *scheduler(["import compared_helper", later]))
    assert code == 2 and "compared_helper.py was changed" in said["error"] and rows() == []


def test_another_builds_folder_is_refused_untouched_and_can_be_compared_against(compare, monkeypatch):
    usual = [*USUAL, "--method", "shortest-path", "--seeds", "2"]
    compare(*usual)
    before = Path("out/comparison.json").read_bytes()
    monkeypatch.setattr(provenance, "version", lambda library: "99")
    code, said, _ = compare(*usual)
    assert (
        code == 2 and "another build" in said["error"] and Path("out/comparison.json").read_bytes() == before
    )
    for again in (
        compare(*usual, "--out", "new", "--against", "out"),
        compare("--out", "new", "--against", "out"),
    ):
        (gains,) = again[1]["cases"][0]["differences"].values()
        assert gains["longest_outage_s"] == {"mean": 0, "margin": 0, "count": 2, "out_of": 2}


def test_the_build_follows_every_source_file(tmp_path, monkeypatch):
    monkeypatch.setattr(provenance, "_PACKAGE", tmp_path)
    builds = set()
    for name, text in (("deep/a.py", "1"), ("deep/a.py", "2"), ("deep/b.py", "")):
        Path("deep").mkdir(exist_ok=True)
        Path(name).write_text(text)
        provenance.file_digest.cache_clear()
        builds.add(provenance.build_digest())
    assert len(builds) == 3


def test_runs_that_crash_are_shown_as_such_and_tried_again(compare):
    ways = ["if seed == 1: 1 / 0", "if seed == 2: os.kill(os.getpid(), 9)", "if seed == 3: os._exit(0)"]
    code, said, _ = compare(*(usual := [*USUAL, "--seeds", "4", *scheduler(ways)]))
    assert code == 1 and [row["verdict"] for row in rows()] == ["crashed"] * 3 + ["kept"]
    for row, words in zip(rows(), ("ZeroDivisionError", "by signal 9", "exit code 0", ""), strict=True):
        assert words in row["problem"]
    found = said["cases"][0]["means"]["mine:schedule"]["longest_outage_s"]
    assert (found["count"], found["out_of"], compare(*usual)[2]) == (1, 4, 3)


def test_a_run_that_is_killed_among_others_is_played_again_alone(compare):
    once = "if seed == 1 and not os.path.exists('killed'): open('killed', 'w'); os.kill(os.getpid(), 9)"
    assert compare(*USUAL, "--seeds", "2", *scheduler([once]))[0] == 0 and Path("killed").exists()


def test_no_more_run_at_once_than_the_memory_holds(compare, monkeypatch):
    monkeypatch.setattr("lanterncast.cli.compare_command.free_memory", lambda: 1.5 * workers.BYTES_PER_RUN)
    alone = "assert len(os.listdir('out/unfinished')) == 1"
    assert compare(*USUAL, "--seeds", "3", *scheduler([alone]))[0] == 0


def test_a_broken_promise_is_shown_and_only_the_records_asked_for_are_kept(compare, monkeypatch):
    def with_wild_clocks_in_seed_2(mesh, scenario, directory, options):
        return recorded(mesh, scenario, directory, structs.replace(options, discipline=scenario.seed != 2))

    monkeypatch.setattr("lanterncast.emulator.comparison.playing.recorded", with_wild_clocks_in_seed_2)
    usual = [*USUAL, "--seeds", "2", *scheduler([])]
    code, said, _ = compare(*usual)
    assert code == 1 and "promise 1" in said["failed"][0]["problem"] and not Path("out/records").exists()
    assert compare(*usual, "--records", "failed")[2] == 1
    kept, broken = rows()
    assert (kept["record"], broken["verdict"]) == ("", "broken") and main(
        ["audit", f"out/{broken['record']}"]
    ) == 1
    assert json.loads(Path("out", broken["record"], "run.json").read_text())["method"].endswith(
        "mine.py:schedule"
    )


@pytest.mark.parametrize("stop", [signal.SIGINT, signal.SIGKILL])
def test_it_goes_on_where_it_was_stopped_and_leaves_no_process(compare, stop):
    hang = "if seed == 2 and not os.path.exists('go'): open('hung', 'w'); time.sleep(3600)"
    usual = [*USUAL, "--seeds", "3", "--cores", "1", *scheduler([hang])]
    with subprocess.Popen(
        [sys.executable, "-m", "lanterncast", "compare", *usual],
        preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL),
    ) as command:
        while not Path("hung").exists():
            assert command.poll() is None
            time.sleep(0.02)
        (worker,) = psutil.Process(command.pid).children()
        command.send_signal(stop)
    assert command.returncode == (130 if stop == signal.SIGINT else -stop) and len(rows()) == 1
    with suppress(psutil.NoSuchProcess):
        while worker.status() != psutil.STATUS_ZOMBIE or worker.num_threads() > 1:
            time.sleep(0.02)
    Path("go").touch()
    assert compare(*usual)[2] == 2 and compare(*usual, "--out", "whole")[2] == 3
    assert Path("out/runs.csv").read_bytes() == Path("whole/runs.csv").read_bytes()
    assert not Path("out/unfinished").exists()


@pytest.mark.parametrize(
    ("arguments", "words"),
    [
        ([], "name a MESH"),
        (["nowhere.json"], "nowhere.json"),
        (["town.json", "--scenario", "monsoon"], "is no file, and none of calm"),
        (["town.json", "--scenario", "town.json"], "must be a header"),
        (["town.json", "--scenario", "quiet.jsonl", "--seconds", "9"], "--seconds is for drawn"),
        (["town.json", "--seconds", "-1"], "a scenario lasts"),
        (["town.json", "--relays", "50"], "--relays is for --nights"),
        (["town.json", "--method", "nowhere:f"], "No module named"),
        (["town.json", "--seeds", "99999"], "the limit is"),
        (["town.json", "--against", "."], "not the folder of a comparison"),
        (["town.json", "--out", "."], "give --out a new one"),
        (["--nights", "rough", "--relays", "3"], "a night's relays"),
        (["--nights", "rough", "--scenario", "calm"], "its own scenario"),
    ],
)
def test_bad_input_is_refused_before_anything_is_written(compare, arguments, words):
    code, said, _ = compare("--out", "out", *arguments)
    assert code == 2 and words in said["error"] and sorted(os.listdir()) == ["quiet.jsonl", "town.json"]


def test_a_folder_serves_one_comparison_at_a_time(compare):
    Path("out").mkdir()
    with held(Path("out")):
        assert "is in use" in compare(*USUAL)[1]["error"]


def versions(folders, first_lines):
    """Two schedulers, of which each fails unless `settings.VERSION` is its own number."""
    for number, folder in enumerate(folders):
        Path(folder).mkdir(exist_ok=True)
        Path(folder, "w2034_settings.py").write_text(f"VERSION = {number}\n")
        check = f"import w2034_settings\n    assert w2034_settings.VERSION == {number}"
        body = f"def schedule(*given):\n    {check}\n    return first_fit(*given)\n"
        Path(folder, f"mine{number}.py").write_text(f"{EXAMPLE}\n{first_lines.format(number)}\n{body}")
        yield f"{folder}/mine{number}.py:schedule"


@pytest.mark.parametrize(
    ("folders", "first_lines"),
    [(("v1", "v2"), "import w2034_settings"), ("vv", "import w2034_settings; w2034_settings.VERSION = {}")],
    ids=["helpers of one name", "one helper that both set"],
)
def test_w2034_no_scheduler_runs_with_anothers_modules(compare, folders, first_lines):
    code, _, _ = compare(
        *USUAL, "--seeds=1", *(f"--method={each}" for each in versions(folders, first_lines))
    )
    assert code == 0 and [row["verdict"] for row in rows()] == ["kept"] * 2


def test_w2034_nor_in_a_program_that_plans_with_each_by_turns():
    methods = [str(Path(each).absolute()) for each in versions(("v1", "v2"), "")]
    plans = [api.plan(CITY, method=method) for method in methods * 2]
    assert plans == plans[:1] * 4
