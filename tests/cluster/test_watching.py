"""Video that has crossed the mesh, decoded as a player would."""

import itertools
import json
import signal
import socket
import subprocess
import sys
import urllib.request
from contextlib import suppress
from pathlib import Path
from urllib.parse import urlsplit

import av
import psutil
import pytest

from lanterncast.model.mesh_file import load_mesh
from lanterncast.model.score import received_layers
from lanterncast.video.sources.pattern import Pattern, read_tick
from lanterncast.video.stream.sizes import picture_size
from tests.cluster.rig import LEAN, PATIENCE_S, eventually, still_running
from tests.encoding.clips import luma, psnr

OLD_TOWN = Path(__file__).parents[2] / "benchmarks" / "cities" / "old-town.json"


def pictures(url):
    with av.open(url, timeout=PATIENCE_S, options={"analyzeduration": "1", "probesize": "32"}) as stream:
        yield from stream.decode(video=0)


def test_the_farthest_access_point_shows_the_live_source_at_each_layer_count(start):
    mesh = load_mesh(OLD_TOWN)
    hops = mesh.hops()
    far, source = (
        max(mesh.access_points, key=lambda point: hops[point.relay]),
        Pattern(picture_size(mesh.layers)),
    )
    run = start("run", OLD_TOWN, "--encoding", "live", "--plan-seconds", 0.5).until_ready()
    granted = received_layers(mesh, run.plan())[far.relay]
    assert granted >= 3

    qualities = []
    for layers in range(1, granted + 1):
        stream = pictures(f"{run.url}/watch/{far.id}?layers={layers}")
        frames = list(itertools.islice(stream, 108, 120))  # by when a raise has had its keyframe
        ticks = [read_tick(luma(frame)) for frame in frames]
        assert ticks == sorted(ticks) and ticks[-1] > ticks[0]  # an encoder short of CPU may repeat one
        qualities.append(psnr(frames[-1], source.draw(ticks[-1])))

    assert qualities[0] > 22 and qualities[-1] > qualities[0] + 3
    run.stop()


def test_a_real_viewer_is_counted_on_record_while_it_watches(start, ladder):
    run = start("run", ladder, *LEAN).until_ready()
    log = run.record / "viewers.jsonl"

    with urllib.request.urlopen(f"{run.url}/watch/at-b2?layers=2", timeout=PATIENCE_S) as stream:
        assert stream.read(4) == b"\x1aE\xdf\xa3"
    eventually(lambda: log.exists() and log.read_text().count("\n") == 2, "the viewer to come and go")

    run.stop()
    changes = [(change["ap"], change["counts"]) for change in map(json.loads, log.read_text().splitlines())]
    assert changes == [("at-b2", [0, 1]), ("at-b2", [0, 0])]


def test_a_viewer_server_that_is_stopped_is_shown_holds_up_nothing_and_is_replaced(start, ladder):
    """T32, W71, W77."""
    run = start("run", ladder, *LEAN).until_ready()
    url = f"{run.url}/watch/at-b2"

    def down():
        return [name for group in run.status().get("down", ()) for name in group["names"]]

    def stopped_and_named():
        """If one is replaced before this test gets to look, its successor is stopped in turn."""
        with suppress(psutil.NoSuchProcess):
            (server := run.named("lc viewers:0.0")).suspend()
            return "viewers:0.0" in down() and server

    with urllib.request.urlopen(url, timeout=PATIENCE_S) as stream:
        stream.read(4)
        server = eventually(stopped_and_named, "the page to name it")
        eventually(lambda: not server.is_running(), "its launcher to end it")
    eventually(lambda: not down(), "another server")

    assert len(list(itertools.islice(pictures(url), 10))) == 10
    assert "no viewer server" in [why for failure in run.status()["failures"] for why in failure["why"]]
    run.let_frames_pass(150)
    report = run.stop()
    assert report["dark_ap_s"] == report["unserved_ap_s"] > 0 and report["dark_aps_max"] == 6
    events = run.events()
    assert events[0]["do"] == "pause" and events[-1]["do"] == "kill"
    assert all((e["cause"], e["relays"]) == ("outside", []) and e["do"] in ("pause", "kill") for e in events)


def test_a_dead_viewer_servers_port_refuses_nobody_until_the_run_ends(start, ladder):
    """An HLS player asks that port every second, and ffmpeg and mpv end at the first refusal."""
    run = start("run", ladder, *LEAN).until_ready()
    with urllib.request.urlopen(f"{run.url}/view/at-b2", timeout=PATIENCE_S) as page:
        address = "127.0.0.1", urlsplit(page.url).port
    with suppress(psutil.NoSuchProcess):  # Its launcher may be the first to kill it.
        (server := run.named("lc viewers:0.0")).suspend()
        eventually(lambda: server.status() == psutil.STATUS_STOPPED, "the server to stop")
    with socket.create_connection(address, PATIENCE_S) as before:
        with suppress(psutil.NoSuchProcess):
            server.kill()
        while still_running([server]):
            pass
        with socket.create_connection(address, PATIENCE_S) as after:
            for player in (before, after):
                player.sendall(b"GET /view/at-b2 HTTP/1.0\r\n\r\n")
                assert b" 200 " in player.recv(100)
    run.stop()
    with pytest.raises(ConnectionRefusedError):
        socket.create_connection(address)


@pytest.mark.parametrize("victim", ["lc viewers:0.0", "lc front"])
def test_the_crash_of_a_process_that_serves_viewers_is_healed_and_fails_the_run(victim, start, ladder):
    run = start("run", ladder, *LEAN).until_ready()
    crashed = run.named(victim)

    crashed.rlimit(psutil.RLIMIT_CORE, (0, 0))
    crashed.send_signal(signal.SIGSEGV)

    eventually(lambda: [event["cause"] for event in run.events()] == ["crash"], "the crash to be on record")
    run.let_frames_pass(150)
    assert len(list(itertools.islice(pictures(f"{run.url}/watch/at-b2"), 10))) == 10
    report = run.stop(exit_code=1)
    assert not report["ok"] and report["dark_ap_s"] == report["unserved_ap_s"]
    assert (report["dark_ap_s"] > 0) == (victim != "lc front")


@pytest.mark.parametrize(("turn", "exit_code"), [("await asyncio.sleep(0)", 0), ("pass", -signal.SIGPROF)])
def test_a_process_that_serves_viewers_may_be_busy_but_not_stuck(turn, exit_code):
    script = f"""if True:
        import asyncio, time
        from lanterncast.protocol.net import processes
        async def main():
            processes.STUCK_S, until_s = 0.3, time.process_time() + 1
            processes.die_if_stuck()
            while time.process_time() < until_s:
                {turn}
        asyncio.run(main())"""
    assert subprocess.run([sys.executable, "-c", script], check=False).returncode == exit_code
