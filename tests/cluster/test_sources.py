"""A viewer stays on one connection while the head-end changes source."""

import json
import shutil
import subprocess
import urllib.error
import urllib.request

import pytest

from tests.cluster.rig import LEAN, PATIENCE_S, eventually
from tests.cluster.test_watching import pictures
from tests.encoding.clips import free_port, luma

LEVELS = {"black": 16, "gray": 126, "white": 235}


def choose(run, source):
    body, headers = json.dumps({"source": source}).encode(), {"Content-Type": "application/json"}
    urllib.request.urlopen(urllib.request.Request(f"{run.url}/source", body, headers), timeout=PATIENCE_S)


def until_seen(stream, colour):
    frames = zip(range(30 * PATIENCE_S), stream, strict=False)
    assert any(abs(luma(frame).mean() - LEVELS[colour]) < 5 for _, frame in frames), f"never saw {colour}"


@pytest.mark.skipif(not shutil.which("ffmpeg"), reason="needs the ffmpeg program")
def test_a_sender_comes_and_goes_and_the_operators_choice_outlives_the_head_end(start, ladder, tmp_path):
    def ffmpeg(colour, *words):
        source = ["-f", "lavfi", "-i", f"color={colour}:160x90:30"]
        return subprocess.Popen(["ffmpeg", "-v", "error", "-re", *source, *words], stdin=subprocess.DEVNULL)

    door = f"rtmp://127.0.0.1:{free_port()}/live/open-sesame"
    film, slate = tmp_path / "film.mp4", tmp_path / "slate.png"
    assert ffmpeg("gray", "-t", "0.5", film).wait() == ffmpeg("black", "-frames", "1", slate).wait() == 0
    mesh = json.loads(ladder.read_text())
    mesh |= {"radio": {"slot_bytes": 165}, "layers": [{"mbps": 0.1, "slots": 1}, {"mbps": 0.3, "slots": 2}]}
    ladder.write_text(json.dumps(mesh))
    run = start(
        "run", ladder, *LEAN, f"--video=listen:{door}", "--video", film, "--video", slate
    ).until_ready()
    stream = pictures(f"{run.url}/watch/at-b2")

    until_seen(stream, "gray")
    with ffmpeg("white", "-c:v", "libx264", "-tune", "zerolatency", "-f", "flv", door) as sender:
        try:
            until_seen(stream, "white")
        finally:
            sender.kill()
    until_seen(stream, "gray")
    eventually(lambda: run.status()["health"]["state"] != "live", "the page to notice")
    assert "sesame" not in json.dumps(run.status()) + run.stderr

    with pytest.raises(urllib.error.HTTPError, match="400"):
        choose(run, 4)
    choose(run, 3)
    until_seen(stream, "black")
    run.act(do="kill", head_end=True)
    eventually(lambda: not run.status()["sources"], "the dead head-end's news to lapse")
    run.act(do="restart", head_end=True)
    sources = eventually(lambda: run.status()["sources"], "news from the new head-end")
    assert sources[2] == {"name": "slate.png", "state": "up", "on_air": True, "chosen": True}

    run.process.terminate()
    run.wait()
    lines = map(json.loads, (run.record / "sources.jsonl").read_text().splitlines())
    changes = [line for line in lines if "chosen" not in line]
    on_air = [change["source"] for change in changes]
    assert on_air[:3] == [2, 1, 2] and on_air[-1] == 3
