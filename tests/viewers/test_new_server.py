"""A viewer server that its relay has yet to find."""

import http.client
from contextlib import ExitStack, closing

from lanterncast.nodes.relay.viewers import server
from tests.viewers import rooftop
from tests.viewers.rooftop import Rooftop, eventually


def test_t425_a_player_at_an_added_access_point_waits_for_the_relay_to_name_it(monkeypatch):
    connect, may_connect = rooftop.connect_near, []
    monkeypatch.setattr(rooftop, "connect_near", lambda *place: connect(*place) if may_connect else None)
    monkeypatch.setattr(server, "SILENT_S", 100)
    with ExitStack() as stack:
        stack.callback((roof := Rooftop()).stop)
        eventually(lambda: hasattr(roof, "line"))
        roof.line.set_point_ids(("ap0", "yard"))
        player, later = (
            stack.enter_context(closing(http.client.HTTPConnection("127.0.0.1", roof.port))) for _ in "ab"
        )
        player.request("HEAD", "/watch/yard")
        later.request("HEAD", "/watch/ap0")
        assert later.getresponse().status == 200
        may_connect.append(True)
        assert player.getresponse().status == 200
