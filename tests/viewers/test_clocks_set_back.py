"""A viewer server whose pictures' numbers go back within one run."""

import asyncio
from unittest.mock import MagicMock

import pytest

from lanterncast.nodes.relay.viewers.audience import Viewer
from lanterncast.nodes.relay.viewers.news import News
from lanterncast.nodes.relay.viewers.picture_cache import Picture
from lanterncast.nodes.relay.viewers.showing import Place
from tests.viewers.rooftop import lone_server


def hangs_up(before, after):
    async def story():
        server, connection = lone_server(), MagicMock()
        server._hear(news := News("run", 1, [False], []), [before])
        server._connections[Viewer(None, 0, 1, Place(False, number=before.number), 1)] = connection
        server._hear(news, [after])
        return connection.dismiss.called

    return asyncio.run(story())


@pytest.mark.parametrize(("early_ms", "is_set_back"), [(0, True), (5000, False)])
def test_t760_viewers_start_again_if_the_clocks_go_back_and_not_if_the_delay_grows(early_ms, is_set_back):
    assert (
        hangs_up(Picture(9000, True, (), [b""], early_ms), Picture(9000 - 150, True, (), [b""]))
        == is_set_back
    )


def test_t842_nor_if_the_relay_plays_sooner_after_the_head_end_has_paused():
    assert not hangs_up(Picture(9000, True, (), [b""]), Picture(9001, True, (), [b""], 2400))
