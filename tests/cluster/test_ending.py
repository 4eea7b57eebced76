"""E1033: what a viewer's page says when a real run's processes go."""

import signal

import pytest

from tests.cluster.rig import LEAN
from tests.viewers.chromium import browser, needs_chromium  # noqa: F401
from tests.viewers.test_ending import ENDED, has_said_ended, page, until_it_plays, until_it_says  # noqa: F401

pytestmark = needs_chromium


@pytest.mark.parametrize(("last", "status"), [(signal.SIGINT, ENDED), (signal.SIGKILL, "Reconnecting…")])
def test_e1033_only_the_runs_own_end_is_called_one(start, ladder, page, last, status):  # noqa: F811
    run = start("run", ladder, *LEAN).until_ready()
    page.goto(f"{run.url}/view/at-b2")
    until_it_plays(page)
    with page.expect_websocket():
        run.named("lc viewers:0.0").terminate()
    until_it_plays(page)
    assert not has_said_ended(page)
    run.process.send_signal(last)
    run.wait()
    until_it_says(page, status)
    assert has_said_ended(page) == (status == ENDED) and "Traceback" not in run.stderr
