"""A viewer server passes on only what the head-end signed, and no later than it would unchecked."""

import random
import socket
from types import SimpleNamespace

import pytest

from lanterncast.model.mesh import DEFAULT_LAYERS, Radio
from lanterncast.nodes.relay.viewers import line as relay_end
from lanterncast.nodes.relay.viewers.checking import Checker, Proofs
from lanterncast.nodes.relay.viewers.news import Label
from lanterncast.nodes.relay.viewers.picture_cache import PictureCache, SignedPicture
from lanterncast.nodes.relay.viewers.relay_lines import RelayLine
from lanterncast.protocol.net.transport import Deframer, packed
from lanterncast.video.stream.packets import Packetizer
from lanterncast.video.stream.picture import EncodedPicture, budget_bytes_per_s, tick_at
from lanterncast.video.stream.reassembly import Reassembler
from tests.simulation.stories import running, sketch
from tests.stream.signed import PUBLIC_KEY, new_signer

RADIO, THIEFS_KEY = Radio(), bytes(32)


def made(number, keyframes=(0, 8, 16, 23)):
    layers = [random.Random(f"{number} {layer}").randbytes(300) for layer in range(3)]
    return EncodedPicture(number, number * 10 // 3 + 4, number in keyframes or not number % 30, layers)


def show(count=30, signer=None):
    signer = signer or new_signer()
    return [signer.signed(made(number)) for number in range(count)]


def passed(pictures, proofs=None):
    """By number, when they come one at a time with none ahead."""
    checker, got = Checker(proofs or Proofs(PUBLIC_KEY)), {}
    for each in pictures:
        label = Label(each.number, each.frame, each.keyframe, 0, (1, 0, 0) * len(each.layers))
        got |= {taken.number: taken.layers for taken in checker.take([SignedPicture(label, each.layers)])}
    return got


def whole(numbers):
    return {number: made(number).layers for number in numbers}


@pytest.mark.parametrize("first", [0, 8, 16, 23])
def test_every_picture_passes_from_any_keyframe_on(first):
    assert passed(show()[first:]) == whole(range(first, 30))


def test_a_break_costs_only_the_unsigned_pictures_before_it():
    pictures = show()
    assert passed(pictures[:6] + pictures[16:]) == whole([*range(4), *range(16, 30)])


@pytest.mark.parametrize("seconds", [2, 2.04, 2.07])
def test_every_picture_passes_across_a_hand_over(seconds, tmp_path, monkeypatch):
    pictures, add = [], Packetizer.add
    with running(sketch("ga"), tmp_path, head_ends=2, clean=False) as city:
        for node in city.head_ends._nodes:
            node.running[0].signer = new_signer()
        monkeypatch.setattr(Packetizer, "add", lambda own, new: add(own, pictures.append(new) or new))
        city.wait(seconds)
        before = city.head_ends.active
        city.do("hand_over")
        city.wait(3)
        assert city.head_ends.active != before
    assert [*passed(pictures)][:140] == [picture.number for picture in pictures[:140]]


def test_a_thief_s_own_video_never_passes():
    assert passed(show(signer=new_signer(THIEFS_KEY))) == {}
    assert passed(map(made, range(30))) == {}


@pytest.mark.parametrize("number", [0, 1, 2, 3, 7, 8])
def test_no_byte_of_any_layer_can_be_changed(number):
    pictures = show(12)
    for layer, data in enumerate(pictures[number].layers):
        for at in [0, 150, *range(299, len(data))]:
            layers = list(pictures[number].layers)
            layers[layer] = data[:at] + bytes([data[at] ^ 1]) + data[at + 1 :]
            got = passed(
                [*pictures[:number], pictures[number]._replace(layers=layers), *pictures[number + 1 :]]
            )
            assert got.pop(number, []) == made(number).layers[:layer]
            assert got == whole(got) and 11 in got


@pytest.mark.parametrize("field", ["number", "frame"])
def test_genuine_pictures_cannot_be_passed_off_as_later_ones(field):
    assert passed(each._replace(**{field: getattr(each, field) + 900}) for each in show()) == {}


def test_an_upper_layer_cannot_be_moved_to_another_picture():
    pictures = show(4)
    pictures[2].layers[1:] = pictures[1].layers[1:]
    assert passed(pictures)[2] == made(2).layers[:1]


@pytest.mark.parametrize("stub", [b"", b"\x01", bytes(11), b"\x01" * 65])
def test_a_base_that_is_too_short_is_only_dropped(stub):
    pictures = show()
    pictures[:8] = [each._replace(layers=[stub]) for each in pictures[:8]]
    assert passed(pictures) == whole(range(8, 30))


def test_what_one_relay_proved_vouches_for_no_other_bytes_from_another():
    proofs = Proofs(PUBLIC_KEY)
    assert passed(show(), proofs) == whole(range(30))
    forged = [each._replace(layers=[b"mine" + each.layers[0]]) for each in show()]
    assert passed(forged, proofs) == {}
    assert passed(show(), proofs) == whole(range(30))


def test_signatures_take_under_a_fiftieth_of_the_base_layer():
    signer = new_signer()
    added = [len(signer.signed(made(number, ())).layers[0]) - 300 for number in range(300)]
    assert sum(added) / 10 < 0.02 * budget_bytes_per_s(RADIO, DEFAULT_LAYERS[0])


def through_a_relay(signer, monkeypatch):
    """Returns each message's news, with the numbers of the pictures that it lets through."""
    packetizer, relay = Packetizer(RADIO, DEFAULT_LAYERS[:3], 0), Reassembler(RADIO, 3, 0.5)
    relay.playout.launch()
    heard, deframer = [], Deframer()
    server = RelayLine(
        PictureCache(),
        Proofs(PUBLIC_KEY),
        lambda news, got: heard.append((news, [each.number for each in got])),
    )
    monkeypatch.setattr(relay_end, "time", SimpleNamespace(monotonic=lambda: 1 + frame / 100))
    near, far = socket.socketpair(type=socket.SOCK_STREAM | socket.SOCK_NONBLOCK)
    with near, far:
        upstream, poller = SimpleNamespace(pictures=relay, ask_state=str), relay_end.Poller(id, id)
        line, frame = relay_end.ViewerLine(upstream, "run", 1, lambda: near, poller, lambda *_: None), 0
        line.tend()
        far.sendall(packed({0: (0, 0, 1)}))
        line.read()
        for frame in range(1, 300):
            if (tick := tick_at(RADIO, frame)) > tick_at(RADIO, frame - 1):
                packetizer.add(signer.signed(made(tick)._replace(frame=frame)))
            for packet in packetizer.take(frame):
                relay.push(*packet)
            relay.poll(frame)
            line.tend()
            for message in deframer.read(far):
                server.take(message)
    return heard


def test_no_picture_waits_for_its_signature(monkeypatch):
    heard = through_a_relay(new_signer(), monkeypatch)
    assert sum(len(numbers) for _, numbers in heard) > 60
    for news, numbers in heard:
        assert numbers == [label.number for label in news.pictures[: len(news.pictures) - news.ahead]]
    assert heard[-1][0].available == 3


def test_a_server_whose_relay_has_forged_video_says_that_it_is_dark(monkeypatch, caplog):
    heard = through_a_relay(new_signer(THIEFS_KEY), monkeypatch)
    assert not any(numbers for _, numbers in heard)
    assert heard[-1][0].pictures and heard[-1][0].available == 0
    assert caplog.text.count("did not sign") == 1
