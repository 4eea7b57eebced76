"""What each radio has kept for its relay since that last woke, and when it next wakes it.

Nothing that a radio sends depends on this, so it is kept only for the relays that are served from here.

Invariant: waking a relay only reads its radio. Every other replica of the air, the recorder included, plays
the same radio without waking anybody, and learns of the wake only by the order that answers it.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from lanterncast.model.mesh import MAX_LAYERS
from lanterncast.protocol.mac import fields
from lanterncast.protocol.mac.buffer import waiting_packets
from lanterncast.protocol.mac.fields import ITEM_BYTES, RUN_BYTES, Octets, copy, nearest, record_at, wide
from lanterncast.protocol.mac.handing import describe, hand_over, most_to_hand, pass_over_stale
from lanterncast.protocol.mac.layout import OSCILLATOR_BITS
from lanterncast.protocol.mac.radio import (
    DEAF,
    FLOOD,
    LONG_NAPS,
    MAX_ORDER_FRAMES,
    OFFER,
    ON_CALL,
    ON_NEWS,
    ON_PACKET,
    ON_TROUBLE,
    OUTLET,
    PROMISE,
    SHUNNED,
    STALE,
    TABLE,
    TROUBLE_FRAMES,
    UNKNOWN_RATE,
    UNTIMED,
)
from lanterncast.protocol.mac.shunning import is_shunned
from lanterncast.protocol.mac.state import OLDEST, Radios, item_at, next_row
from lanterncast.protocol.mac.transit import describe_transit
from lanterncast.system.native import native_unsigned

CLOCK_GRAIN_NS = 100_000
"""The reading that comes with a wake is too coarse to take true time from."""
ONE_READING_STEPS = 25
"""About what the noise of a single reading adds to a clock's bound."""
MOST_NOTES, MOST_OVERTAKEN = 1024, 256
ALWAYS = 0xFF
"""An outlet promises a packet in every frame, whatever its lease."""

_LATELY_FRAMES = 2 * MAX_ORDER_FRAMES


def _named(kind: type, names: str) -> list[tuple[str, type]]:
    return [(name, kind) for name in names.split()]


INBOX = np.dtype(
    _named(np.int64, "relay due_frame wake_on events items epoch frame lease overtaken overtaken_rest")
    + _named(np.int64, "wary_frame stamp_frame silence check_frame base_top base_frame")
    + [("next_seq", np.int64, MAX_LAYERS + 1)]
)
LINK = np.dtype(
    _named(
        np.int64, "packets missed firsts frame first_frame first_arrival_ns first_apart_ns offset_ns pulse"
    )
    + _named(np.float64, "nominal arrival apart spread lean bounds")
    + _named(np.int16, "sender count boot promised bound rate rate_bound runs run_frames patchy overtaken")
    + _named(np.bool_, "is_stale was_fresh"),
    align=True,
)


class Inboxes(NamedTuple):
    frame_ns: int
    row: NDArray[np.int64]
    """For every relay: its place in `each`, or -1."""
    each: NDArray[np.void]
    items: NDArray[np.int64]
    """By row: the addresses of notes. A full inbox drops what else arrives."""
    first_link: NDArray[np.int64]
    links: NDArray[np.void]
    """From `first_link[relay]` on: sums over the packets of each of its neighbours."""


def new_inboxes(radios: Radios, frame_ns: int, owned: NDArray[np.int64]) -> Inboxes:
    row, each = np.full(len(radios.each), -1, np.int64), np.zeros(len(owned), INBOX)
    row[owned], each["relay"], each["wake_on"] = np.arange(len(owned)), owned, -1
    row = row[radios.rows[radios.numbers]]  # An outlet has its relay's inbox.
    links = np.zeros(radios.first_link[-1], LINK)
    links["boot"] = -1
    items = np.zeros((len(owned), MOST_NOTES), np.int64)
    return Inboxes(frame_ns, row, each, items, radios.first_link, links)


def start_listening(inboxes: Inboxes, relay: int, *, booted: bool) -> None:
    """After a time in which the radio was deaf. Its relay is woken at once.

    What it heard before is dated by only 16 bits of a frame, which could now be taken for any other. So none
    of that is passed on.
    """
    if (row := inboxes.row[relay]) < 0:
        return
    for own in np.flatnonzero(inboxes.row == row).tolist():
        links = inboxes.links[inboxes.first_link[own] : inboxes.first_link[own + 1]]
        links["boot"], links["packets"] = -1, 0
    inboxes.each["due_frame"][row] = inboxes.each["epoch"][row] = inboxes.each["lease"][row] = 0
    if booted:
        inboxes.each[row] = np.zeros((), INBOX)
        inboxes.each["relay"][row], inboxes.each["wake_on"][row] = relay, -1
    inboxes.each["events"][row] |= DEAF


@native_unsigned
def keep(inboxes: Inboxes, relay: int, address: int, event: int) -> None:
    row = inboxes.row[relay]
    if row >= 0 and inboxes.each[row]["items"] < inboxes.items.shape[1]:
        inbox = inboxes.each[row]
        inboxes.items[row, inbox["items"]] = address
        inbox["items"] += 1
        inbox["events"] |= event


@native_unsigned
def keep_news(inbox: np.void, old_stamp: int, old_rest: int) -> None:
    if inbox["events"] & ON_NEWS:
        inbox["overtaken"], inbox["overtaken_rest"] = old_stamp, old_rest
        inbox["events"] |= ON_CALL
    inbox["events"] |= ON_NEWS


@native_unsigned
def tally(
    inbox: np.void, link: np.void, packet: np.void, arrival_ns: int, first: bool, frame_ns: int
) -> None:
    order, frame = packet["order"], packet["frame"]
    inbox["events"] |= ON_PACKET
    if order["lease"] and (order["epoch"], frame + order["lease"]) > (
        inbox["epoch"],
        inbox["frame"] + inbox["lease"],
    ):
        inbox["epoch"], inbox["frame"], inbox["lease"] = order["epoch"], frame, order["lease"]
    due_ns = frame * frame_ns + packet["nominal_ns"]
    link["offset_ns"] = nearest(packet["clock_ns"] - due_ns, link["offset_ns"], OSCILLATOR_BITS)
    apart_ns, same_boot = arrival_ns - due_ns - link["offset_ns"], link["boot"] == packet["boot"]
    if not (link["packets"] and same_boot):
        link["packets"] = link["missed"] = link["firsts"] = link["bound"] = 0
        link["runs"] = link["run_frames"] = 0
        link["rate"], link["rate_bound"] = 0, UNKNOWN_RATE
        link["nominal"] = link["arrival"] = link["apart"] = link["spread"] = link["lean"] = link["bounds"] = 0
        link["first_frame"], link["first_arrival_ns"], link["first_apart_ns"] = frame, arrival_ns, apart_ns
    count = link["count"] if packet["overtaken"] else packet["count"]
    if packet["overtaken"]:  # It has been counted as missed, perhaps in an earlier inbox.
        link["overtaken"] = min(link["overtaken"] + 1, MOST_OVERTAKEN)
    elif same_boot:
        run = (count - link["count"] - 1) & 0xFF
        link["missed"] += run
        if run:
            link["runs"] += 1
            link["run_frames"] = max(
                link["run_frames"], min(frame - link["frame"], 0xFF) * (link["promised"] > 0)
            )
    nominal = float((frame - link["first_frame"]) * frame_ns + packet["nominal_ns"])
    apart = float(apart_ns - link["first_apart_ns"])
    link["packets"] += 1
    link["firsts"] += first
    link["nominal"] += nominal
    link["arrival"] += arrival_ns - link["first_arrival_ns"]
    link["apart"] += apart
    link["spread"] += nominal * nominal
    link["lean"] += nominal * apart
    link["frame"], link["count"], link["boot"] = frame, count, packet["boot"]
    link["sender"] = packet["relay"]
    link["promised"] = (ALWAYS if packet["backhaul"] else order["lease"]) if order["flags"] & PROMISE else 0
    link["bound"] = max(link["bound"], order["bound"])
    link["bounds"] += order["bound"]
    if packet["stamped"]:
        link["rate"], link["rate_bound"] = order["rate"], order["rate_bound"]


@native_unsigned
def tally_stamp(link: np.void, pulse: int, own_pulse: int) -> None:
    """A neighbour's stamp is fresh if it has moved on, or if this radio has no newer one to give it."""
    link["is_stale"], link["pulse"] = link["pulse"] == pulse < own_pulse, pulse
    link["was_fresh"] |= not link["is_stale"]


@native_unsigned
def note_naps(radios: Radios, inboxes: Inboxes, batch: Octets, frame: int) -> None:
    """Takes from a batch for `frame` when each relay wants its next inbox."""
    at = 0
    while at < len(batch):
        envelope = record_at(batch, at, fields.ENVELOPE)
        order = record_at(batch, at + fields.ENVELOPE_BYTES, fields.ORDER)
        relay = radios.rows[envelope["relay"]]
        if relay >= 0 and inboxes.row[relay] >= 0:
            inbox = inboxes.each[inboxes.row[relay]]
            inbox["due_frame"], inbox["wake_on"] = frame + order["frames"], order["wake_on"]
            inbox["wary_frame"], inbox["silence"] = frame + TROUBLE_FRAMES, order["silence"]
            inbox["check_frame"] = frame + order["check_frames"] if order["check_frames"] else 0
        at += fields.ENVELOPE_BYTES + envelope["size"]


@native_unsigned
def list_wakes(
    radios: Radios, inboxes: Inboxes, now: int, frame: int, relays: NDArray[np.int64]
) -> tuple[int, int]:
    """Fills `relays` with those to wake `now` for an order in `frame`. Returns how many, and their bytes."""
    count = size = 0
    for inbox in inboxes.each:
        relay, half_full = inbox["relay"], 2 * inbox["items"] > inboxes.items.shape[1]
        wake_on = inbox["wake_on"] & ~(ON_TROUBLE * (frame < inbox["wary_frame"]))
        if wake_on & ON_TROUBLE and _hears_silence(radios, inboxes, inbox, now, TROUBLE_FRAMES):
            inbox["events"] |= ON_TROUBLE
        if inbox["check_frame"]:
            _check_calm(radios, inboxes, inbox, now, frame)
        roused = inbox["due_frame"] <= frame or inbox["events"] & wake_on or half_full
        if roused and radios.each[relay]["live"]:
            pass_over_stale(radios, inbox, now)
            relays[count] = relay
            count += 1
            size += fields.INBOX_BYTES + fields.READING_BYTES + fields.BACKLOG_BYTES
            size += fields.FLOW_BYTES * radios.layer_count
            size += (inboxes.first_link[relay + 1] - inboxes.first_link[relay]) * fields.HEARD_BYTES
            outlet = next_row(radios, relay)
            while outlet != relay:
                size += fields.HEARD_BYTES + RUN_BYTES + fields.OUTLET_STATE_BYTES
                outlet = next_row(radios, outlet)
            size += (inbox["items"] + most_to_hand(radios, inbox)) * (RUN_BYTES + radios.slot_bytes)
    return count, size


@native_unsigned
def _check_calm(radios: Radios, inboxes: Inboxes, inbox: np.void, now: int, frame: int) -> None:
    """Ends the nap at its `check_frame`, unless the relay would only renew its order."""
    radio, top = radios.each[inbox["relay"]], radios.tracks[inbox["relay"], 1]["top"]
    if top != inbox["base_top"]:
        inbox["base_top"], inbox["base_frame"] = top, now
    if frame < inbox["check_frame"]:
        return
    horizon, inbox["check_frame"] = nearest(radio["stamp"] & 0xFFFF, frame, 16), 0
    is_stopped = horizon <= frame or now - inbox["base_frame"] > min(inbox["silence"], 2 * TROUBLE_FRAMES)
    is_silent = _hears_silence(radios, inboxes, inbox, now, _LATELY_FRAMES)
    if is_stopped or is_silent or inbox["events"] & (ON_NEWS | ON_TROUBLE):
        inbox["due_frame"] = frame
    elif horizon < inbox["due_frame"]:  # Another epoch could start before the next turn.
        inbox["wake_on"] |= ON_NEWS


@native_unsigned
def _hears_silence(radios: Radios, inboxes: Inboxes, inbox: np.void, now: int, frames: int) -> bool:
    """A neighbour's silence is news for the first `frames` that it counts, unless it was seldom heard."""
    row = wide(inbox["relay"])
    while True:
        for link in inboxes.links[inboxes.first_link[row] : inboxes.first_link[row + 1]]:
            if (
                link["promised"]
                and not link["patchy"]
                and 0 < now - link["frame"] - inbox["silence"] <= frames
            ):
                return True
        row = next_row(radios, row)
        if row == inbox["relay"]:
            return bool(now - inbox["stamp_frame"] > inbox["silence"])


@native_unsigned
def write_inboxes(
    radios: Radios,
    inboxes: Inboxes,
    relays: NDArray[np.int64],
    clock_ns: NDArray[np.int64],
    now: int,
    thinking_frames: int,
    out: Octets,
    ends: NDArray[np.int64],
) -> None:
    """Empties these relays' inboxes into `out`, one after another, and notes where each ends."""
    at, first = 0, inboxes.first_link
    for k, relay in enumerate(relays):
        radio, row = radios.each[relay], inboxes.row[relay]
        inbox, head = inboxes.each[row], record_at(out, at, fields.INBOX)
        head["clock_ns"], head["heard"] = clock_ns[k] // CLOCK_GRAIN_NS * CLOCK_GRAIN_NS, 0
        head["stamp"], head["stamp_rest"], head["thinking"] = (
            radio["stamp"],
            radio["stamp_rest"],
            thinking_frames,
        )
        head["epoch"], head["frame"], head["lease"] = inbox["epoch"], inbox["frame"], inbox["lease"]
        head["events"] = inbox["events"] | radio["time_event"]
        head["overtaken"], head["overtaken_rest"] = inbox["overtaken"], inbox["overtaken_rest"]
        inbox["overtaken"] = inbox["overtaken_rest"] = 0
        at += fields.INBOX_BYTES
        out[at : at + fields.READING_BYTES].fill(0)
        timekeeper = _first_with_stamps(radios, inboxes, relay) if radio["time_event"] == UNTIMED else relay
        links = inboxes.links[first[timekeeper] : first[timekeeper + 1]]
        takes_mean = timekeeper == relay and radio["order"]["flags"] & LONG_NAPS != 0
        _write_reading(links, inboxes.frame_ns, takes_mean, record_at(out, at, fields.READING))
        at += fields.READING_BYTES
        backlog, waiting = record_at(out, at, fields.BACKLOG), radio["queues"]
        backlog["first"], backlog["second"] = waiting[FLOOD, 1] + waiting[TABLE, 1], waiting[OFFER, 1]
        at += fields.BACKLOG_BYTES
        for layer in range(1, radios.layer_count + 1):
            describe(radios, relay, layer, now, record_at(out, at, fields.FLOW))
            at += fields.FLOW_BYTES
        own = relay
        while True:
            at = _write_heard(radios.each[own], inboxes.links[first[own] : first[own + 1]], head, out, at)
            own = next_row(radios, own)
            if own == relay:
                break
        if radio["sibling"]:
            at = _write_outlets(radios, relay, backlog, out, at)
        for layer in range(1, radios.layer_count + 1):
            at = hand_over(radios, inbox, layer, now, out, at)
        at = _write_notes(radios, inboxes.items[row, : inbox["items"]], out, at)
        inbox["items"] = inbox["events"] = inbox["epoch"] = inbox["lease"] = inbox["due_frame"] = 0
        inbox["check_frame"] = 0
        ends[k] = at


@native_unsigned
def _write_heard(radio: np.void, links: NDArray[np.void], head: np.void, out: Octets, at: int) -> int:
    for link in links:
        if link["packets"]:
            heard, found = record_at(out, at, fields.HEARD), min(link["missed"], link["overtaken"])
            link["missed"], link["overtaken"] = link["missed"] - found, link["overtaken"] - found
            heard["sender"] = radio["far"] or link["sender"]
            heard["packets"], heard["missed"] = link["packets"], link["missed"]
            heard["frame"], heard["promised"], heard["firsts"] = (
                link["frame"],
                link["promised"],
                link["firsts"],
            )
            heard["runs"], heard["run_frames"] = min(link["runs"], link["missed"]), link["run_frames"]
            heard["run_frames"] += SHUNNED * is_shunned(radio, wide(link["sender"]))
            heard["run_frames"] += STALE * (link["is_stale"] and not link["was_fresh"])
            link["was_fresh"] = False
            link["packets"], link["patchy"] = 0, 2 * link["missed"] > link["packets"]
            head["heard"] += 1
            at += fields.HEARD_BYTES
    return at


@native_unsigned
def _write_outlets(radios: Radios, relay: int, backlog: np.void, out: Octets, at: int) -> int:
    """Says how each is doing. The pieces that wait for a mere turn on the air are not to hold them up."""
    backlog["first"] *= radios.each[relay]["order"]["slot_count"] > 0
    row = next_row(radios, relay)
    while row != relay:
        radio = radios.each[row]
        if radio["order"]["frames"]:
            backlog["first"] = max(backlog["first"], radio["queues"][FLOOD, 1] + radio["queues"][TABLE, 1])
            backlog["second"] = max(backlog["second"], radio["queues"][OFFER, 1])
        run, state = record_at(out, at, fields.RUN), record_at(out, at + RUN_BYTES, fields.OUTLET_STATE)
        run["route"], run["kind"], run["target"] = OUTLET, 0, radio["far"]
        run["size"], state["waiting"] = fields.OUTLET_STATE_BYTES, waiting_packets(radios, row)
        describe_transit(radio, state)
        at += RUN_BYTES + fields.OUTLET_STATE_BYTES
        row = next_row(radios, row)
    return at


@native_unsigned
def _first_with_stamps(radios: Radios, inboxes: Inboxes, relay: int) -> int:
    """Returns the outlet that has brought the most new stamps, or else the relay's own row.

    Time that is taken from there cannot go round in a circle, and grow more wrong with each round.
    """
    best, most, row = relay, 0, next_row(radios, relay)
    while row != relay:
        link = inboxes.links[inboxes.first_link[row]]
        if link["packets"] and link["firsts"] > most:
            best, most = row, link["firsts"]
        row = next_row(radios, row)
    return best


@native_unsigned
def _write_reading(links: NDArray[np.void], frame_ns: int, takes_mean: bool, reading: np.void) -> None:
    reading["packets"], least = 0, np.inf
    newest = 0
    for link in links:
        newest = max(newest, link["frame"] * (link["packets"] > 0))
    for link in links:
        count = link["packets"]
        if not count:
            continue
        nominal, apart = link["nominal"] / count, link["apart"] / count
        age_frames = newest - link["first_frame"] - nominal / frame_ns
        bound = link["bounds"] / count if takes_mean else float(link["bound"])
        doubt = np.sqrt(bound**2 + ONE_READING_STEPS**2 / count) + age_frames / 2
        if doubt < least:
            least = doubt
            reading["sender"], reading["boot"], reading["packets"] = link["sender"], link["boot"], count
            reading["bound"], reading["rate"], reading["rate_bound"] = bound, link["rate"], link["rate_bound"]
            reading["frame"], reading["nominal_ns"] = link["first_frame"], nominal
            reading["arrival_ns"] = link["first_arrival_ns"] + link["arrival"] / count
            reading["apart_ns"] = link["first_apart_ns"] + apart
            reading["spread"] = link["spread"] - nominal * link["nominal"]
            reading["lean"] = link["lean"] - nominal * link["apart"]


@native_unsigned
def _write_notes(radios: Radios, addresses: NDArray[np.int64], out: Octets, at: int) -> int:
    for address in addresses:
        if address >= radios.span[OLDEST]:
            item, run = item_at(radios.store, address), record_at(out, at, fields.RUN)
            run["route"], run["kind"], run["size"] = item["route"], item["kind"], item["size"]
            run["target"] = item["target"]
            copy(
                out,
                at + RUN_BYTES,
                radios.store,
                address % len(radios.store) + ITEM_BYTES,
                wide(item["size"]),
            )
            at += RUN_BYTES + item["size"]
    return at
