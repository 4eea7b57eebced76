"""A viewer server whose pictures' numbers go back within one run."""

import asyncio
from unittest.mock import MagicMock

import pytest

from lanterncast.relay.viewers.audience import Viewer
from lanterncast.relay.viewers.gallery import Picture
from lanterncast.relay.viewers.news import News
from lanterncast.relay.viewers.server import ViewerServer
from lanterncast.relay.viewers.showing import Muxer, Place
from tests.encoding.clips import SMALL_LAYERS


@pytest.mark.parametrize(("early_ms", "is_set_back"), [(0, True), (5000, False)])
def test_t760_viewers_start_again_if_the_clocks_go_back_and_not_if_the_delay_grows(early_ms, is_set_back):
    async def story():
        server, connection = ViewerServer(["ap0"], SMALL_LAYERS, Muxer(SMALL_LAYERS), int, None), MagicMock()
        server._hear(news := News("run", 1, [False], []), [Picture(9000, True, (), [], early_ms)])
        server._connections[Viewer(None, 0, 1, Place(False, number=9000), 1)] = connection
        server._hear(news, [Picture(9000 - 150, True, (), [])])
        return connection.dismiss.called

    assert asyncio.run(story()) == is_set_back
