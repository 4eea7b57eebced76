"""D104: a stamp from a later frame would outlast the wait of the head-end's successor."""

from unittest.mock import Mock

from lanterncast.model.mesh import Radio
from lanterncast.nodes.relay import uplink
from lanterncast.nodes.relay.gateway import CLOCK_LAG_FRAMES
from lanterncast.protocol.messages.cable import Feed, Stamp


def test_d104_a_gateway_takes_no_feed_from_a_frame_that_its_air_has_not_reached(monkeypatch):
    monkeypatch.setattr(uplink, "Cables", Mock())
    relay = Mock(frame=100, config=Mock(index=0, radio=Radio()))
    cable = uplink.EmulatedUplink(Mock(), relay)
    for frame in (1600, 90, 100 + CLOCK_LAG_FRAMES, 101 + CLOCK_LAG_FRAMES):
        cable.hear(Feed(Stamp(1, 0, frame + 30, 0), (), [], 0, frame))
    assert [call.args[0].frame for call in relay.feed.call_args_list] == [90, 100 + CLOCK_LAG_FRAMES]


def test_one_of_many_judges_the_feeds_that_came_in_its_nap_by_the_frame_in_which_it_wakes(monkeypatch):
    monkeypatch.setattr(uplink, "Cables", Mock())
    relay = Mock(frame=100, config=Mock(index=0, radio=Radio()))
    cable = uplink.EmulatedUplink(Mock(), relay)
    cable.read(100)
    for frame in (104, 108, 112, 1600):
        cable.hear(Feed(Stamp(1, 0, frame + 30, 0), (), [], 0, frame, every_frames=4))
    for frame in (114, 1600):
        cable.read(frame)
    assert [call.args[0].frame for call in relay.feed.call_args_list] == [104, 108, 112]


def test_f2623_it_keeps_a_single_feed_too_that_came_in_its_nap(monkeypatch):
    monkeypatch.setattr(uplink, "Cables", Mock())
    relay = Mock(frame=100, config=Mock(index=0, radio=Radio()))
    cable = uplink.EmulatedUplink(Mock(), relay)
    for frame, every_frames in ((104, 4), (105, 1)):
        cable.hear(Feed(Stamp(1, 0, frame + 30, 0), (), [], 0, frame, every_frames=every_frames))
    cable.read(106)
    assert [call.args[0].frame for call in relay.feed.call_args_list] == [104, 105]
