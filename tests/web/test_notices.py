"""Notices and captions through the commands and the operator's page, on a staged run."""

import io
import shutil
import sys
from types import SimpleNamespace

import pytest
from playwright.sync_api import expect

from lanterncast.cli.main import main
from lanterncast.model.errors import UserError
from lanterncast.nodes.head_end.captioner import MOST_WAITING
from lanterncast.protocol.messages.cable import Typed
from lanterncast.tools.web.operator import captions
from lanterncast.tools.web.operator.notices import NoticeWatch
from tests.web.staged_run import serving
from tests.web.test_operator_page import SECRET, browser, click, page  # noqa: F401
from tests.web.test_orders import MESH, run  # noqa: F401


def test_an_access_point_counts_once_it_has_played_a_round_and_until_its_relay_dies(run):  # noqa: F811
    def count(after_s, is_in_touch=True):
        watch.sample(run, is_in_touch=is_in_touch)
        run.frame += round(100 * after_s)
        watch.sample(run, is_in_touch=is_in_touch)
        return [(each.access_points, each.have_it, each.dark) for each in watch.spreads(run)]

    watch, run.delay_s = NoticeWatch(), 2.5
    run.do("kill", relays=("d",))
    run.do("notice", text={"en": "Leave"}, seconds=9000)
    assert count(60, is_in_touch=False) == count(3.5) == [(5, 0, 1)]
    assert count(0.3) == [(5, 4, 1)]
    run.do("cut", links=(("a", "c"), ("b", "c")))
    assert count(1) == [(5, 4, 1)]
    run.do("kill", relays=("c",))
    assert count(1) == [(5, 3, 2)]


def test_the_commands_refuse_bad_words_and_a_captioner_goes_on_after_a_bad_line(run, capsys, monkeypatch):  # noqa: F811
    monkeypatch.setattr(sys, "stdin", SimpleNamespace(buffer=io.BytesIO(b"one\n" + b"x" * 201 + b"\n\ntwo")))
    with serving(run, SECRET) as url:
        assert main(["caption", "en", "--url", url]) == 2 and "limit is 200" in capsys.readouterr().err
        assert [line.lines for line in run.typed] == [(("en", text),) for text in ("one", "", "two")]
        for words, why in ((["Leave"], "after its language"), (["en=a", "--withdraw"], "no text")):
            assert main(["notice", *words, "--url", url]) == 2 and why in capsys.readouterr().err
        assert main(["notice", "--withdraw", "--url", url]) == 0 and "no notice" in capsys.readouterr().out


def test_w1582_a_line_that_the_head_end_would_drop_is_refused_until_there_is_room(monkeypatch):
    monkeypatch.setattr(captions, "time", SimpleNamespace(monotonic=lambda: now_s))
    line, typed, now_s = captions.CaptionLine(MESH), Typed((("en", "a"),), 5, 0), 100
    with pytest.raises(UserError, match="faster"):
        for _ in range(MOST_WAITING):
            line.send_line(typed)
    now_s += 1
    line.send_line(typed)


@pytest.mark.skipif(not shutil.which("chromium"), reason="needs chromium on PATH")
def test_the_page_gives_a_notice_and_withdraws_it(page, run):  # noqa: F811
    page.get_by_text("Show viewers a text").click()
    page.get_by_label("Español").fill("<b>Salgan</b>")
    page.get_by_label("Only at these").fill("at-d, at-c")
    click(page, "Show it")
    expect(page.locator("#notices-list")).to_contain_text("<b>Salgan</b> At at-c, at-d, for 5 min more.")
    assert [notice.text for notice in run.notices] == [(("es", "<b>Salgan</b>"),)]
    click(page, "Withdraw")
    expect(page.locator("#notices-list")).to_have_text("")
