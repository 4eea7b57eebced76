"""A standstill is on record however the run ends."""

import json
import signal

import pytest

from tests.cluster.rig import LEAN, Command, eventually

HUB_STAYS_STOPPED = (
    "import lanterncast.emulator.cluster.launcher as l; del l._PAUSES_S[l.HUB]; import lanterncast.__main__"
)


@pytest.mark.parametrize("ending", [signal.SIGINT, signal.SIGKILL], ids=lambda number: number.name)
def test_a_run_that_is_ended_while_its_air_stands_still_fails_its_audit(start, ladder, ending):
    """W1."""
    run = start("run", ladder, *LEAN, program=("-c", HUB_STAYS_STOPPED)).until_ready()
    run.let_frames_pass(400)
    hub = run.named("lc hub")

    def still_s():
        samples = list(map(json.loads, (run.record / "pacing.jsonl").read_text().split("\n")[:-1]))
        same = [sample["wall_s"] for sample in samples if sample["frame"] == samples[-1]["frame"]]
        return same[-1] - same[0]

    hub.suspend()
    eventually(lambda: still_s() > 3.5, "the standstill to be recorded")
    run.process.send_signal(ending)
    if ending is signal.SIGINT:
        hub.resume()
        assert run.wait() == 1

    run.wait()
    audit = start("audit", run.record, "--json", kind=Command)
    assert audit.wait() == 1 and json.loads(audit.stdout)["breach_counts"]["air-stood-still"] == 1
