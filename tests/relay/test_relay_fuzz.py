"""Whatever bytes a neighbour puts in a packet, the relay goes on and orders only what a radio can do."""

from hypothesis import given, settings
from hypothesis import strategies as st
from lanterncast.relay.gossip import split_bulletin

from lanterncast.mac.radio import BEACON, HEARD, INBOX, ORDER, RUN
from lanterncast.model.mesh import DEFAULT_LAYERS, Radio
from lanterncast.relay.relay import Relay, RelayConfig
from lanterncast.wire.notes import CHUNK, note
from lanterncast.wire.tables import Delta, Layout, Snapshot, encode

RADIO = Radio()
numbers = st.integers(-5, 130) | st.integers(-(2**62), 2**62)
slots = st.lists(st.lists(numbers, max_size=3).map(tuple), max_size=7).map(tuple)
pairs = st.lists(numbers, min_size=2, max_size=2)
bulletins = st.builds(Delta, numbers, st.just(1), st.booleans(), st.dictionaries(st.integers(-1, 3), slots))
bulletins |= st.builds(
    Snapshot,
    numbers,
    st.builds(Layout, numbers, pairs, pairs, pairs),
    st.lists(slots, min_size=2, max_size=2),
)


def chunks(content):
    return b"".join(note(CHUNK, 1, chunk) for chunk in split_bulletin(RADIO, (2, encode(content))))


def inbox(frame, beacon=None, runs=(), notes=b"", epoch=1):
    beacon = beacon or BEACON.pack(frame - 1, 0, 0, 0xFF, epoch, -5, 50, 0)
    heard = HEARD.pack(0, 1, 1, (frame - 1) * RADIO.frame_ns, 0, epoch, 0, *BEACON.unpack(beacon))
    video = b"".join(RUN.pack(layer, 0, 0, seq, len(payload)) + payload for layer, seq, payload in runs)
    return INBOX.pack(frame * RADIO.frame_ns, 1, len(runs), 0) + heard + video + notes


packets = st.tuples(
    st.none() | st.binary(min_size=BEACON.size, max_size=BEACON.size),
    st.lists(
        st.tuples(st.integers(1, 5), st.integers(0, 40) | st.integers(0, 2**32 - 1), st.binary(min_size=1))
    ),
    st.builds(note, st.integers(0, 7), st.just(1), st.binary(max_size=30)) | bulletins.map(chunks),
    st.integers(1, 2),
)


@settings(max_examples=500, deadline=None)
@given(st.lists(packets, max_size=8), st.booleans())
def test_nothing_heard_can_crash_a_relay(heard, gateway):
    relay = Relay(RelayConfig(1, RADIO, DEFAULT_LAYERS, gateway, (3,), 20))
    table = Snapshot(1, Layout(2, [0, 1], [119, 119], [1, 1]), [((0,),), ((1,), (2, 3))])
    assert ORDER.unpack_from(relay.step(inbox(10, notes=chunks(table))))[5] == 3
    for frame, packet in enumerate(heard, 11):
        assert ORDER.unpack_from(relay.step(inbox(frame, *packet)))[5] <= RADIO.slots
        relay.take_report()
