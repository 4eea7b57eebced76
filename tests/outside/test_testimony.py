"""A real run, and forgeries of what was witnessed in it."""

import gc
import json
import shutil

import numpy as np
import pytest

from tests.outside.crowd import Viewer
from tests.outside.record import Record
from tests.outside.ring import RING, clauses_of, keep_rows
from tests.outside.schedule import Schedule
from tests.outside.trial import play
from tests.outside.verdict import judge_folder


@pytest.fixture
def uncollected():
    """Z11: the witness runs in this process, and a full collection would make it date a status late."""
    gc.disable()
    yield
    gc.enable()


@pytest.mark.real_time
def test_a_real_run_is_believed_only_as_far_as_its_viewers_agree(tmp_path, uncollected):
    trial = tmp_path / "trial"
    schedule = Schedule(
        {"seconds": 9},
        events=[
            {"at": 0.5, "do": "notice", "text": {"en": "The gate is shut"}, "seconds": 60},
            {"at": 2, "do": "cut", "links": [["gate", "d"]]},
            {"at": 3, "do": "mend", "links": ["all"]},
        ],
        signals=[{"at": 6, "signal": "SIGKILL", "target": "relay a"}],
    )
    crowd = [Viewer("at-gate", 2, 0, 9), Viewer("at-b", 2, 0, 9), Viewer("at-d", 1, 1, 8)]
    play(
        trial,
        RING,
        schedule,
        crowd,
        ["--encoding", "replay"],
        [{"at": 1, "text": {"en": "Good evening to you all, and welcome"}}],
    )
    breaches, figures = judge_folder(trial)
    assert breaches == []
    assert figures["signals"] == 1
    assert figures["decoded"] > 400
    assert figures["pictures_with_sides"] > 1

    # Bytes may be missing only for words that were sent, and only as often as those are repeated.
    record = Record(trial / "record")
    record.events = [event for event in record.events if event["do"] != "notice"]
    assert "watch made-by-the-head-end" in clauses_of(record, trial)
    record = Record(trial / "record")
    pictures = record.pictures
    may_have_sides = (pictures["layer"] == 1) & (pictures["keyframe"] == 0)
    pictures["bytes"][may_have_sides & (pictures["frame"] > record.first + 100)] += 40
    assert "watch made-by-the-head-end" in clauses_of(record, trial)

    record = Record(trial / "record")
    keep_rows(record.pictures, record.pictures["picture"] % 8 > 0)
    record.report["real_time_factor"] = figures["real_time_factor"] + 0.05
    assert {"model layer-budget", "report real_time_factor"} <= clauses_of(record, trial)

    forged = shutil.copytree(trial, tmp_path / "forged")
    seen = json.loads((forged / "witness.json").read_text())
    at_gate, at_b, at_d = (viewer["connections"][0]["pictures"] for viewer in seen["viewers"])
    large = max(at_b[40:90], key=lambda picture: picture[-2])  # a slow machine makes some pictures repeats
    large[-1] ^= 1
    del at_gate[100:221]
    at_d[:] = at_gate
    seen["signals"] = []
    seen["plans"]["1.json"] ^= 1
    seen["dark"] = [[page, frame, 5] for page, frame, _ in seen["dark"]]
    seen["source_up"] = [[frame, 0] for frame, _ in seen["source_up"]]
    connected = seen["viewers"][0]["connections"][0]
    connected |= {"closed": at_gate[-90][0], "hung_up": True}
    seen["viewers"][0]["requests"].append([at_gate[90][0], "/watch/at-gate", at_gate[90][0], 503])
    (forged / "witness.json").write_text(json.dumps(seen))
    assert {breach.clause for breach in judge_folder(forged)[0]} >= {
        "2 commits-stay",
        "watch same-bytes",
        "watch gets-what-is-served",
        "watch up-to-k-layers",
        "4 viewer-base-in-3-s",
        "run nothing-fails-by-itself",
        "status dark-access-points",
        "metrics dark-access-points",
        "metrics source-up",
        "watch is-answered",
        "watch stays-connected",
    }

    # W39: pictures keep coming, but ever later.
    seen = json.loads((trial / "witness.json").read_text())
    pictures = seen["viewers"][0]["connections"][0]["pictures"]
    times = np.linspace(pictures[0][0], pictures[-1][0], len(pictures) - 100)
    pictures[:] = [[time, *picture[1:]] for time, picture in zip(times, pictures, strict=False)]
    (forged / "witness.json").write_text(json.dumps(seen))
    assert "watch gets-what-is-served" in {breach.clause for breach in judge_folder(forged)[0]}

    seen = json.loads((trial / "witness.json").read_text())
    stopped = next(wall for wall, _, frame, _ in seen["status"] if frame > record.first + 400)
    for row in [
        *seen["status"],
        *(p for v in seen["viewers"] for c in v["connections"] for p in c["pictures"]),
    ]:
        row[0] += (row[0] > stopped) * (record.report["longest_stall_s"] + 3.1)
    (forged / "witness.json").write_text(json.dumps(seen))
    assert {breach.clause for breach in judge_folder(forged)[0]} >= {"4 air-moves", "report longest_stall_s"}
