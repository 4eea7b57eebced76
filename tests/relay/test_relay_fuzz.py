"""Whatever bytes a neighbour puts in a packet, the relay goes on and orders only what a radio can do."""

import msgspec
import numpy as np
from hypothesis import given, settings
from hypothesis import strategies as st

from lanterncast.emulator.air.air import Air
from lanterncast.model.mesh import DEFAULT_LAYERS, Mesh, Radio, Site
from lanterncast.model.plan import Plan
from lanterncast.model.row import Row
from lanterncast.nodes.relay.config import RelayConfig
from lanterncast.nodes.relay.relay import Relay
from lanterncast.nodes.relay.table_sync import WANT
from lanterncast.protocol.mac import fields
from lanterncast.protocol.mac.radio import (
    BACKLOG,
    CALL,
    FLOOD_HEAD,
    FLOW,
    HEARD,
    INBOX,
    OFFER,
    READING,
    RUN,
    TABLE,
    VIDEO,
)
from lanterncast.protocol.messages.cable import Stamp
from lanterncast.protocol.messages.notes import CHUNK, WANT_ROWS
from lanterncast.protocol.messages.signing import signature_of
from lanterncast.protocol.messages.site import SiteConfig
from lanterncast.protocol.messages.stamps import pack_stamp
from lanterncast.protocol.messages.tables import HEAD, PAGE_KEYS, _words
from lanterncast.video.stream.packets import PREFIX_BYTES, RECORD
from tests.messages.pages import announced

RADIO = Radio()
MESH = Mesh("pair", RADIO, DEFAULT_LAYERS, (Site("a", 0, 0, True), Site("b", 1, 0)), ((0, 1),), ())
AIR = Air(MESH, seed=0, offset_ms=0, drift_ppm=0, owned=[1])
SITE = SiteConfig(1, 0, 0xFEEDFACE12345678, 2, (1, 119), (5, 60), (True,))

byte, short = st.integers(0, 255), st.integers(0, 0xFFFF)
numbers = st.integers(-5, 130) | st.integers(-(2**62), 2**62)
slots = st.lists(numbers | st.lists(numbers, max_size=3), max_size=7)
rows = st.lists(numbers | slots | st.tuples(slots, st.none() | numbers), max_size=3)
small = st.integers(0, 3)
keys = small | st.sampled_from([PAGE_KEYS, 2**32 - 1])
floods = st.builds(FLOOD_HEAD.pack, small, short, numbers)
heads = st.tuples(st.integers(1, 5), small, keys, keys, small, small, small)


def piece(flood, head, body, is_signed):
    epoch, base, low, high, _, _, hops = head
    return (
        flood
        + HEAD.pack(*head)
        + body
        + signature_of(_words((epoch, low, high), base, hops, body), None) * is_signed
    )


bodies = (rows | st.tuples(st.lists(small | numbers, max_size=3), rows)).map(msgspec.msgpack.encode)
wants = st.tuples(st.just(CALL), st.just(WANT_ROWS), st.just(1), st.builds(WANT.pack, keys, keys, keys))
pieces = st.builds(piece, floods, heads, bodies, st.booleans())
chunks = st.tuples(st.sampled_from([TABLE, OFFER]), st.just(CHUNK), st.just(1), pieces)
notes = st.tuples(st.integers(0, VIDEO - 1), st.integers(0, 7), st.just(1), st.binary(max_size=30))
seqs, payloads = st.integers(0, 40) | st.integers(0, 2**32 - 1), st.binary(min_size=1, max_size=500)
frames = st.integers(0, 200) | st.integers(0, 2**32 - 1)
records = st.builds(RECORD.pack, small | frames, frames, frames, byte, short).map(bytes(PREFIX_BYTES).__add__)
videos = st.tuples(
    st.just(VIDEO), st.integers(1, 5), seqs, payloads | st.builds(bytes.__add__, records, payloads)
)
flows = st.binary(min_size=5 * FLOW.size, max_size=5 * FLOW.size)
claims = st.tuples(st.integers(0, 4) | st.integers(0, 2**31 - 1), frames, short, small).map(
    lambda drawn: Stamp(drawn[0], drawn[1] - drawn[2], drawn[1], drawn[3])
)
stamps = st.builds(pack_stamp, claims, frames, st.just(SITE.fingerprint)) | st.tuples(
    st.integers(0, 2**63 - 1), st.integers(0, 2**63 - 1)
)
times = st.tuples(byte, st.integers(-0x8000, 0x7FFF), st.integers(0, 0xFFF), short)
packets = st.tuples(
    st.lists(chunks | wants | notes | videos, max_size=4), st.none() | stamps, st.none() | times, short, flows
)


def inbox(frame, runs, stamp=None, time=None, missed=0, flows=bytes(5 * FLOW.size)):
    stamp = stamp or pack_stamp(Stamp(1, 0, frame + 50, 0), frame, SITE.fingerprint)
    *claims, low_bits = time or (0, 0, 0, frame - 1)
    reading = READING.pack(0, 1, 12, *claims, low_bits, 0, (frame - 1) * RADIO.frame_ns, 0, 1e15, 0)
    head = (
        INBOX.pack(frame * RADIO.frame_ns, 1, *stamp, 1, frame - 1, 20, 1, 0, 0, 0)
        + reading
        + bytes(BACKLOG.size)
        + flows
    )
    items = [RUN.pack(route, kind, target, len(body)) + body for route, kind, target, body in runs]
    return head + HEARD.pack(0, 12, missed, frame - 1, 20, 1, missed % 256, missed % 65) + b"".join(items)


@settings(max_examples=500, deadline=None)
@given(st.lists(packets, max_size=8), st.booleans())
def test_nothing_heard_can_crash_a_relay(heard, gateway):
    relay = Relay(RelayConfig(SITE, RADIO, DEFAULT_LAYERS, gateway, (3,), (0,)))
    plan = Plan(1, 2, (Row(None, ((0,),), ((0, 119),)), Row(0, ((1,), (2, 3)), ((1, 119),))))
    first = relay.step(
        inbox(10, [(TABLE, CHUNK, 1, piece) for piece in announced(MESH, (0, 0), plan).take()])
    )
    assert np.frombuffer(first, fields.ORDER, 1)["slot_count"] == 3
    for frame, packet in enumerate(heard, 11):
        assert AIR.compact([(1, relay.step(inbox(frame, *packet)))])
        relay.take_report()
