"""Notices and captions through the commands and the operator's page, on a staged run."""

import io
import shutil
import sys
from types import SimpleNamespace

import pytest
from playwright.sync_api import expect

from lanterncast.cli.main import main
from lanterncast.cli.remote import Remote
from lanterncast.tools.web.operator.notices import NoticeWatch
from lanterncast.tools.web.operator.run import Boards
from tests.web.staged_run import serving
from tests.web.test_operator_page import SECRET, browser, click, page  # noqa: F401
from tests.web.test_orders import MESH, run  # noqa: F401


def hold(run, serial, *, by, **more):  # noqa: F811
    """The store has reached this serial, and each relay has said which board its server holds."""
    run.boards = Boards(serial, {MESH.relay_index[name]: board for name, board in by.items()}, **more)


def test_w2025_an_access_point_counts_only_on_its_relays_word(run):  # noqa: F811
    def count():
        watch.sample(run)
        return [(each.access_points, each.have_it, each.dark, each.unknown) for each in watch.spreads(run)]

    watch, leapt = NoticeWatch(), 1 << 40 | 7
    run.do("kill", relays=("d",))
    run.do("notice", text={"en": "Leave"}, seconds=9000, aps=("at-a", "at-b", "at-c", "at-d"))
    hold(run, 5, by={"a": 5, "b": 4, "c": 900})
    assert count() == [(4, 1, 1, 0)]
    hold(run, leapt, by={"a": 5, "b": 7, "c": 7}, unserved_points={"at-c"})
    assert count() == [(4, 2, 1, 0)]
    run.do("notice", text={}, aps=("at-b", "at-c", "at-d"))
    hold(run, leapt + 1, by={"a": 5})
    assert count() == [(1, 1, 0, 0)]
    hold(run, leapt + 1, by={}, are_told=False)
    assert count() == [(1, 0, 0, 1)]


def test_w2025_the_command_fails_for_a_notice_that_ended_unseen_or_a_withdrawal_that_leaves_one(run, capsys):  # noqa: F811
    with serving(run, SECRET) as url:
        assert main(["notice", "en=Stand back", "--seconds=1", "--url", url]) == 1
        cluster = Remote(SimpleNamespace(url=url, pin=None, credential=None))
        cluster.act({"do": "notice", "text": {"en": "Leave"}, "seconds": 9000})
        assert main(["notice", "--withdraw", "--at=at-a", "--url", url]) == 1
        assert "still shown there" in capsys.readouterr().err
        cluster.act({"do": "notice", "text": {"en": "Soon"}, "seconds": 9000, "aps": ["at-a"]})
        assert main(["notice", "--withdraw", "--at=at-a", "--url", url]) == 0


def test_the_commands_refuse_bad_words_and_a_captioner_goes_on_after_a_bad_line(run, capsys, monkeypatch):  # noqa: F811
    monkeypatch.setattr(sys, "stdin", SimpleNamespace(buffer=io.BytesIO(b"one\n" + b"x" * 201 + b"\n\ntwo")))
    with serving(run, SECRET) as url:
        assert main(["caption", "en", "--url", url]) == 2 and "limit is 200" in capsys.readouterr().err
        assert [line.lines for line in run.typed] == [(("en", text),) for text in ("one", "", "two")]
        for words, why in ((["Leave"], "after its language"), (["en=a", "--withdraw"], "no text")):
            assert main(["notice", *words, "--url", url]) == 2 and why in capsys.readouterr().err
        assert main(["notice", "--withdraw", "--url", url]) == 0 and "no notice" in capsys.readouterr().out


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
