"""Which video a stream slot carries. A radio pools its slots, so each may carry any layer that it sends.

The oldest packet goes first, whether it is still to be passed on or is owed to a neighbour (`lacks`). The
base always does, and lower layers count as older. A repair that only a neighbour's own viewers wait for
counts as younger, and one that nobody waits for takes only an idle slot, the lowest layer first.

A bad link can swallow any number of slots. So its base layer is mended only after everybody else's has been
sent and mended, though before upper layers.

Among lossy links, age stops counting once a packet is *late*, and the lower layer then goes first. So when
slots are too few, here or anywhere above, the top layer takes the backlog and alone misses the delay.

A repair is the XOR of up to `MOST_COVERED` packets that different neighbours lack, so it serves them all.
While slots are short, one that has nothing to share its slot with waits a little for that.

A neighbour that has lost the last packets before a stall sees no hole. So among lossy links a stalled layer's
newest packet is sent again and again, as a *probe*.

Invariant: those who lack the oldest packet in an XOR hold all the others, and so decode it at once.
"""

import numpy as np

from lanterncast.protocol.mac.buffer import (
    LOSSY_COPIES,
    born_of,
    give_up_late,
    holds,
    mark_sent,
    place_of,
    waiting_packets,
)
from lanterncast.protocol.mac.fields import lowest_bit, wide
from lanterncast.protocol.mac.layout import MOST_COVERED, XOR_BYTES
from lanterncast.protocol.mac.radio import MAX_ORDER_FRAMES, PASSED_ON, SPARE, STRAINED, WATCHED
from lanterncast.protocol.mac.state import MOST_CHILDREN, MOST_REPAIRS, WORD, Radios, slot_number
from lanterncast.system.native import native_unsigned

BASE_LEAD, LAYER_LEAD, WATCHED_LAG, SPARE_LAG = 1.0, 0.06, 0.2, 1.0
"""Shares of the delay by which packets count as older or younger."""
LATE_AGE, LATE_WEIGHT = 0.45, 0.05
"""A packet is late at this share of the delay, since the hops below need time too. Further age counts only so
much: enough to order a layer, but not to pass one."""
BACKLOG_FRAMES = 2
"""Slots are short while more video waits than so many frames can carry."""
MOST_RETRIES, RETRY_AGE = 3, 0.35
"""A listener's repairs go so many more times unasked, once its oldest hole is this share of the delay old."""
PROBE_FRAMES = 5
SILENT_CYCLES = 2
"""A child that has not spoken for so many turns is owed only the base layer, since it may be dead."""


@native_unsigned
def choose(radios: Radios, packet: np.void, most_covered: int) -> int:
    """Fills in the places that the packet covers, and returns its size. Nothing is sent until `commit`."""
    relay, frame = wide(packet["relay"]), wide(packet["frame"])
    radio, best, least = radios.each[relay], -1, 1 << 62
    for layer in range(1, radio["layers"] + 1):
        place, need = give_up_late(radios, relay, layer, frame), PASSED_ON
        if place < 0 and radio["order"]["flood_copies"] > 1:
            place, need = _probe(radios, relay, layer, frame), WATCHED
        rank = _rank(radios, radio, place, need, 0, frame) if place >= 0 else least
        if rank < least:
            best, least = place, rank
    if radio["listed_frame"] != frame:
        _list_repairs(radios, relay, frame)
    repairs = radios.repairs[relay, : radio["repair_count"]]
    while radio["next_repair"] < len(repairs) and not repairs[radio["next_repair"]]["lacked_by"]:
        radio["next_repair"] += 1
    packet["cover_count"], packet["repair_count"] = 0, 0
    if radio["next_repair"] < len(repairs) and repairs[radio["next_repair"]]["rank"] < least:
        _combine(radios, packet, repairs, wide(radio["next_repair"]), most_covered)
    if best >= 0 and (not packet["cover_count"] or _waits_to_share(radios, packet, least)):
        packet["covers"][0], packet["cover_count"], packet["repair_count"] = best, 1, 0
    size = 0
    for place in packet["covers"][: packet["cover_count"]]:
        size = max(size, radios.video[place]["size"])
    return size + XOR_BYTES[wide(packet["cover_count"])]


@native_unsigned
def commit(radios: Radios, packet: np.void) -> None:
    """The packet takes the highest layer that it covers."""
    relay = wide(packet["relay"])
    radio = radios.each[relay]
    last = radio["packets"] % len(radio["last_slots"])
    radio["last_slots"][last], packet["layer"] = slot_number(radios, packet), 0
    radio["last_places"][last].fill(-1)
    for k in range(packet["cover_count"]):
        place = radio["last_places"][last, k] = packet["covers"][k]
        packet["layer"] = max(packet["layer"], radios.video[place]["layer"])
        packet["seqs"][k] = radios.video[place]["seq"]
        mark_sent(radios, relay, place)
        track = radios.tracks[relay, radios.video[place]["layer"]]
        if packet["seqs"][k] == track["top"] - 1:
            track["top_sent_frame"] = packet["frame"]
    for k in range(packet["repair_count"]):
        repair, served = radios.repairs[relay, packet["repairs"][k]], packet["served"][k]
        repair["lacked_by"] &= ~served
        while served:
            link = radio["child_links"][lowest_bit(served)]
            radios.owed[link, repair["place"] // WORD] &= ~(1 << repair["place"] % WORD)
            served &= served - 1


@native_unsigned
def _waits_to_share(radios: Radios, packet: np.void, rival_rank: int) -> bool:
    """Whether the packet's lone repair gives way to new video. It then counts as one of the layer above."""
    relay = wide(packet["relay"])
    if packet["cover_count"] > 1 or radios.video[packet["covers"][0]]["layer"] == 1:
        return False
    if waiting_packets(radios, relay) <= BACKLOG_FRAMES * radios.each[relay]["order"]["slot_count"]:
        return False
    rank = radios.repairs[relay, packet["repairs"][0]]["rank"]
    return bool(rank + LAYER_LEAD * radios.delay_frames >= rival_rank)


@native_unsigned
def _probe(radios: Radios, relay: int, layer: int, frame: int) -> int:
    """The place of a stalled layer's newest packet, or -1."""
    track = radios.tracks[relay, layer]
    due = track["top_sent_frame"] + PROBE_FRAMES <= frame < track["top_born"] + radios.delay_frames
    return place_of(radios, layer, track["top"] - 1) if due and track["top_sent_frame"] else -1


@native_unsigned
def _rank(radios: Radios, radio: np.void, place: int, need: int, retries: int, frame: int) -> int:
    """The least goes first."""
    packet = radios.video[place]
    lag = WATCHED_LAG * (need != PASSED_ON)
    if need == SPARE or (need == STRAINED and packet["layer"] > 1):
        lag = SPARE_LAG + packet["layer"]
    elif packet["layer"] == 1:
        lag -= BASE_LEAD * (not retries)
        if need == STRAINED and not retries:
            lag += LATE_WEIGHT + (1 - LATE_WEIGHT) * (frame - packet["born"]) / radios.delay_frames
    else:
        if radio["order"]["flood_copies"] >= LOSSY_COPIES:
            age = (frame - packet["born"]) / radios.delay_frames - lag
            lag += (1 - LATE_WEIGHT) * max(0.0, age - LATE_AGE)
        lag += LAYER_LEAD * (packet["layer"] - 2) + WATCHED_LAG * retries
    return wide(packet["born"] + round(lag * radios.delay_frames))


@native_unsigned
def _list_repairs(radios: Radios, relay: int, frame: int) -> None:
    """The oldest that are owed, in order of rank, each with a bit for every child that lacks it."""
    radio, first_link = radios.each[relay], radios.first_link[relay]
    radio["listed_frame"], radio["repair_count"], radio["next_repair"] = frame, 0, 0
    links, children = (radios.first_link[relay + 1] - first_link) * radio["owes"], 0
    for turn in range(links):
        link, before = first_link + (turn + frame) % links, False
        for layer in range(1, radio["layers"] + 1):
            if radios.children[link, layer]["owed"] and children < MOST_CHILDREN:
                before |= _list_owed(radios, relay, link, layer, children, frame)
        if before:
            radio["child_links"][children] = link
            children += 1
    radio["owes"] = children > 0


@native_unsigned
def _list_owed(radios: Radios, relay: int, link: int, layer: int, number: int, frame: int) -> bool:
    child, owed, found = radios.children[link, layer], radios.owed[link], 0
    radio, seq = radios.each[relay], max(child["first"], radios.tracks[relay, layer]["skipped"])
    order = radio["order"]
    is_heard = layer == 1 or frame - child["frame"] <= SILENT_CYCLES * max(order["cycle"], MAX_ORDER_FRAMES)
    while is_heard and seq < child["end"] and found < MOST_COVERED * order["slot_count"]:
        place = place_of(radios, layer, seq)
        bits = owed[place // WORD] >> place % WORD
        if not bits & 1:
            seq += lowest_bit(bits) if bits else WORD - place % WORD
            continue
        if holds(radios, relay, layer, seq) and frame - radios.video[place]["born"] < radios.delay_frames:
            rank = _rank(radios, radio, place, wide(child["need"]), wide(child["retries"]), frame)
            _insert(radios, relay, place, rank, 1 << number)
            found += 1
        else:
            owed[place // WORD] &= ~(1 << place % WORD)
        seq += 1
    child["owed"] = found > 0
    if not found and child["retries"] < MOST_RETRIES and _has_few_turns(radios, relay, layer, child, frame):
        child["owed"], child["retries"] = True, child["retries"] + 1
        for word in range(radios.first_place[layer] // WORD, radios.first_place[layer + 1] // WORD):
            owed[word] = radios.lacked[link, word] & ~radios.unsent[word, relay]
    return bool(child["owed"])


@native_unsigned
def _has_few_turns(radios: Radios, relay: int, layer: int, child: np.void, frame: int) -> bool:
    """Whether a listener might not get to ask again in time."""
    hole = wide(child["first"])
    if child["need"] == WATCHED and holds(radios, relay, layer, hole):
        return frame - born_of(radios, layer, hole) > RETRY_AGE * radios.delay_frames
    return bool(child["need"] == STRAINED)


@native_unsigned
def _insert(radios: Radios, relay: int, place: int, rank: int, lacked_by: int) -> None:
    radio, repairs, at = radios.each[relay], radios.repairs[relay], 0
    while at < radio["repair_count"] and repairs[at]["place"] != place:
        at += 1
    if at < radio["repair_count"]:
        rank, lacked_by = min(rank, repairs[at]["rank"]), lacked_by | repairs[at]["lacked_by"]
    elif at < MOST_REPAIRS:
        radio["repair_count"] += 1
    elif rank < repairs[at - 1]["rank"]:
        at -= 1
    else:
        return
    while at and repairs[at - 1]["rank"] > rank:
        repairs[at] = repairs[at - 1]
        at -= 1
    repairs[at]["place"], repairs[at]["rank"], repairs[at]["lacked_by"] = place, rank, lacked_by


@native_unsigned
def _combine(radios: Radios, packet: np.void, repairs: np.ndarray, first: int, most_covered: int) -> None:
    """Others ride with the first repair if they are not known to lack what it already covers."""
    links, oldest, served, count = radios.each[packet["relay"]]["child_links"], 0, 0, 0
    for at in range(first, len(repairs)):
        place, gained = wide(repairs[at]["place"]), repairs[at]["lacked_by"] & ~served
        if count == most_covered:
            break
        if not gained or repairs[at]["lacked_by"] & served:
            continue
        if _holders(radios, links, oldest, place, True) != oldest:
            continue
        if _holders(radios, links, served & ~oldest, place, False) != served & ~oldest:
            continue
        for covered in packet["covers"][:count]:
            gained = _holders(radios, links, gained, covered, False)
        if gained:
            packet["covers"][count], packet["repairs"][count], packet["served"][count] = place, at, gained
            oldest, served, count = oldest or gained, served | gained, count + 1
    packet["cover_count"] = packet["repair_count"] = count


@native_unsigned
def _holders(radios: Radios, links: np.ndarray, children: int, place: int, surely: bool) -> int:
    """Those of the children that hold a packet: `surely`, or else as far as is known."""
    packet, holders = radios.video[place], children
    while children:
        number = lowest_bit(children)
        child = radios.children[links[number], packet["layer"]]
        lacks = (
            packet["seq"] >= child["first"]
            and radios.lacked[links[number], place // WORD] >> place % WORD & 1
        )
        if surely if packet["seq"] >= child["end"] else lacks:
            holders &= ~(1 << number)
        children &= children - 1
    return holders
