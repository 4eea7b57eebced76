"""What a radio does with bytes that it should not believe."""

import pickle
import random
from dataclasses import replace
from types import SimpleNamespace

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from lanterncast.model.mesh import DEFAULT_LAYERS
from lanterncast.protocol.mac.authentication import tagged_words
from lanterncast.protocol.mac.keyring import mac_of
from lanterncast.protocol.mac.layout import EPOCH_BITS, FRAME_BITS, SEQ_BITS
from lanterncast.protocol.mac.one_radio import ADDED_LINKS, OneRadio
from lanterncast.protocol.mac.radio import INBOX
from lanterncast.protocol.mac.state import state_of
from lanterncast.video.stream.packets import NO_RECORD, PREFIX
from tests.air.rig import FRAME_NS, order, unpack
from tests.mac.reference_codec import Stamped, Video, encode
from tests.mac.shadow import KEY, config_of
from tests.mac.test_codec import BARE, packets
from tests.simulation.stories import sketch

MESH = replace(sketch("gabc"), layers=DEFAULT_LAYERS)
DAY_NS = 86_400 * 10**9


def booted(relay=1, not_before_frame=0, keys=None):
    """Relay 1 is between the gateway and 2."""
    return OneRadio(config_of(MESH, relay, 0.5), keys or {0: KEY}, 1, not_before_frame)


def tagged(packet, key=KEY):
    return encode(packet) + mac_of(key, tagged_words(packet, encode(packet)))


def said(frame, key=KEY, stamped=True, **fields):
    usual = {"sender": 0, "slot": 0, "stamped": Stamped(0, 0, 0, 0) if stamped else None}
    return tagged(BARE._replace(frame=frame, **usual | fields), key)


def base(seq, born, body=b"v"):
    return Video(((1, seq % (1 << SEQ_BITS)),), PREFIX.size + len(body), PREFIX.pack(born, NO_RECORD) + body)


def memory(radio):
    return pickle.dumps((state_of(radio._radios), radio._kit.inboxes))


def test_no_bit_can_be_changed_added_or_cut_off():
    radio, data = booted(), said(100, video=base(5, 100))
    before, number = memory(radio), int.from_bytes(data)
    bad = [(number ^ 1 << bit).to_bytes(len(data)) for bit in range(8 * len(data))]
    bad += [*(data[:size] for size in range(len(data))), data + b"\0", said(10**6, key=bytes(32))]
    bad += [random.Random(size).randbytes(size) for size in range(600)]
    for each in bad:
        radio.hear(each, 0)
    assert radio.dropped.total() == len(bad) and memory(radio) == before
    assert set(radio.dropped) == {"malformed", "no neighbour", "wrong tag"}
    radio.hear(data, 0)
    assert radio.dropped.total() == len(bad) and unpack(radio.begin_frame(FRAME_NS)).payloads == [b"v"]


def test_roofs_that_were_added_later_are_heard_while_there_is_room_and_its_own_echo_is_not():
    radio = booted()
    for sender in [1, *range(3, ADDED_LINKS + 4), 0, 2]:
        radio.hear(said(100, sender=sender), 0)
    assert radio.dropped == {"no neighbour": 2}
    assert INBOX.unpack_from(radio.begin_frame(FRAME_NS))[1] == ADDED_LINKS + 2


@pytest.mark.parametrize("later_ns", [0, 1000, FRAME_NS, DAY_NS])
def test_a_packet_is_taken_once(later_ns):
    (radio := booted()).hear(said(100), -DAY_NS)
    before = memory(radio)
    radio.hear(said(100), later_ns - DAY_NS)
    assert radio.dropped == {"replayed": 1} and memory(radio) == before


def test_the_caller_may_refuse_a_true_packet_for_its_timing_and_is_shown_no_other():
    radio, shown = booted(), []
    before = memory(radio)
    for data in (said(99, key=bytes(32)), said(100), said(100)):
        radio.hear(data, 7, lambda *reading: bool(shown.append(reading)))
    assert shown == [(0, 100 * FRAME_NS, 7)] and radio.dropped["untimely"] == 1 and memory(radio) == before


def test_a_packet_that_was_held_back_is_refused_though_it_was_never_heard():
    (radio := booted()).hear(said(100), 0)
    radio.hear(said(101, sender=2), FRAME_NS + 200_000)
    assert radio.dropped == {"replayed": 1}


@pytest.mark.parametrize("drift", [-1e-3, 1e-3])
def test_no_drift_makes_a_true_packet_late(drift):
    radio = booted()
    for frame, error_ns in [(0, -4000), (1, 4000), (500, -4000), (10**7, 4000)]:
        radio.hear(said(frame), round((frame * FRAME_NS + error_ns) * (1 + drift)))
    assert not radio.dropped


@pytest.mark.parametrize(
    "since", [{"frame": 100 + (1 << FRAME_BITS)}, {"epoch": BARE.epoch + (1 << EPOCH_BITS)}]
)
def test_an_old_packet_is_not_taken_for_a_new_one_with_the_same_low_bits(since):
    (radio := booted()).hear(said(**{"frame": 100} | since), 0)
    radio.hear(said(101, stamped=False), FRAME_NS)
    assert radio.dropped == {"wrong tag": 1}


def test_no_packet_from_before_a_reboot_is_taken_after_it_though_the_radio_has_no_time():
    (before := booted()).hear(said(200), 0)
    radio = booted(1, before.not_before_frame)
    blank = memory(radio)
    for data in (said(100), said(200), said(199, sender=2)):
        radio.hear(data, 0)
    assert radio.dropped == {"replayed": 3} and memory(radio) == blank
    radio.hear(said(201), 0)
    assert radio.dropped.total() == 3 and memory(radio) != blank


def test_a_gateway_that_has_just_booted_takes_only_what_its_own_clock_shows_to_be_new():
    radio = booted(0)
    for frame in (100, 8999, 9002, 9000):
        radio.hear(said(frame, sender=1), 9000 * FRAME_NS)
    assert radio.dropped == {"replayed": 2, "early": 1} and not radio.is_spent


def test_a_radio_that_was_played_what_it_missed_while_off_boots_again_at_the_first_live_packet():
    radio, recording = booted(), [said(frame) for frame in range(100, 104)]
    for frames, data in enumerate([*recording[:2], said(9000, sender=2)]):
        assert not radio.is_spent
        radio.hear(data, frames * FRAME_NS)
    assert radio.is_spent
    radio = booted(1, radio.not_before_frame)
    for frames, data in enumerate([*recording[2:], said(9002, sender=2)], 2):
        radio.hear(data, frames * FRAME_NS)
    assert radio.dropped == {"replayed": 2} and not radio.is_spent


@pytest.mark.parametrize("first", [1 << 16, 1 << SEQ_BITS, (1 << SEQ_BITS) * 3 // 4])
def test_a_new_head_end_is_followed_whatever_its_low_bits_and_a_straggler_is_not(first):
    radio, old, new = booted(), range(60, 70), range(first, first + 5)
    stream = [*(base(seq, 90, b"old") for seq in old), *(base(seq, 99, b"new") for seq in new)]
    stream.insert(12, base(2_000_000, 80))
    for frame, video in enumerate(stream, 100):
        radio.hear(said(frame, video=video), frame * FRAME_NS)
    assert unpack(radio.begin_frame(116 * FRAME_NS)).payloads == [b"old"] * 10 + [b"new"] * 5


@settings(max_examples=60, deadline=None)
@given(st.lists(packets(relays=1, slots=120, layers=5), min_size=4, max_size=8), st.randoms())
def test_nonsense_under_a_true_tag_leaves_a_radio_working(nonsense, chance):
    radio, neighbour = booted(), booted(2)
    for frame, packet in enumerate(nonsense, 100):
        notes = tuple(note._replace(addressee=chance.choice([1, 1, note.addressee])) for note in packet.notes)
        radio.hear(
            tagged(packet._replace(frame=frame - 1, slot=0, epoch=7, notes=notes)), (frame - 1) * FRAME_NS
        )
        own = order(SimpleNamespace(frame=frame), range(2, 9), frame=frame, feeder=0, next_hop=2)
        unpack(radio.begin_frame(frame * FRAME_NS, own))
        sent = [(data, slot.start_ns) for slot in radio.slots() if (data := radio.send(slot))]
        for each in sent:
            neighbour.hear(*each)
        assert sent and not radio.dropped and not neighbour.dropped
