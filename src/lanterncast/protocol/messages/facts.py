"""Link reports and asks as they travel on the air. Each fits beside a full video payload.

A fact is state, not an event: a later one on the same subject replaces it.
"""

import math
import re
from collections.abc import Sequence
from struct import Struct

from lanterncast.protocol.mac.layout import Bits
from lanterncast.protocol.mac.radio import FACT_HEAD, FOREMOST, MAX_FACT_BYTES, PASSES, SUBJECT_SHIFT, nearest
from lanterncast.protocol.messages.accounts import read_account
from lanterncast.protocol.messages.cable import (
    AskFact,
    CapacityFact,
    Fact,
    KeyFact,
    Light,
    LinksFact,
    LinkState,
    ReleaseFact,
)
from lanterncast.protocol.messages.notes import ASKS, FINDING, LINKS, RELEASE

STRAIN = 2 * FOREMOST
"""A fact's tag is its page, above the `Light`, this bit and those that radios read."""
PAGE_LINKS = 6

UNJUDGED, DOWN = 31, 30
"""A link's byte is a level, times 8, plus the doublings of its sample. The other levels are rates of loss.
A link that is down has, in place of a sample, how long it was waited for in steps of `WAIT_STEP_FRAMES`."""
WAIT_STEP_FRAMES = 6
LEAST_LOSS, LOSS_STEP, LEAST_SAMPLE = 0.003, 1.228, 8
VIEWER_STEPS_PER_DOUBLING = 8

RELEASE_PAGE = 0xFF
"""Above any relay's pages of links and asks, and below the subjects of the wards' wants (`table_sync`)."""
_RELEASE = Bits(major=5, minor=7, patch=5, newest=7, older=3, half_seconds=7, site_digest=14)
SITE_DIGESTS, _LONG_UP = 1 << _RELEASE.widths["site_digest"], (1 << _RELEASE.widths["half_seconds"]) - 1

CAPACITY_PAGES = range(0x101, 0x1C0)
"""Subjects of findings, one for each thin link. They and those of `accounts` lie below the wards' wants."""
CAPACITY_BODY = Struct("<HB")
DELAYED_BODY = Struct("<HBH")
"""The same with a `delay_ms`, from the second format on."""
NO_LAYER = 0xFF
"""As a `CapacityFact`'s layers: not even the base layer fits. It is said from the second format on."""
KEY_PAGE, KEY_BODY = 0x1D2, Struct("<I")


def head(
    origin: int,
    frame: int,
    page: int,
    light: Light,
    repeat: int,
    strained: bool = False,
    foremost: bool = False,
) -> bytes:
    tag = page << SUBJECT_SHIFT | (2 * light + strained) * STRAIN | foremost * FOREMOST | repeat % PASSES
    return FACT_HEAD.pack(origin, frame & 0xFFFF, tag)


def link_byte(state: LinkState | None) -> int:
    if state is None or state.loss >= 1:
        return DOWN << 3 | min(7, state.waited_frames // WAIT_STEP_FRAMES) if state else UNJUDGED << 3
    level = round(math.log(state.loss / LEAST_LOSS, LOSS_STEP)) + 1 if state.loss else 0
    return max(0, min(level, DOWN - 1)) << 3 | min(7, (state.packets // (2 * LEAST_SAMPLE)).bit_length())


def ask_summary(asks: Sequence[int], viewers: int, layer_count: int) -> bytes:
    """The viewers on a log scale, then a few bits a layer: how many access points ask for it."""
    bits = _count_bits(layer_count)
    counts = sum(min(2**bits - 1, asks.count(layer + 1)) << bits * layer for layer in range(layer_count))
    scaled = min(255, round(math.log2(1 + viewers) * VIEWER_STEPS_PER_DOUBLING))
    return bytes([scaled]) + counts.to_bytes((bits * layer_count + 7) // 8, "little")


def release_summary(own: ReleaseFact, up_s: float) -> bytes:
    """Only three numbers of its version go on the air. One that is too large is given as the largest."""
    major, minor, patch = [int(number) for number in re.findall(r"\d+", own.version + ".0.0")[:3]]
    values = {"major": major, "minor": minor, "patch": patch, "half_seconds": int(2 * max(0.0, up_s))}
    values |= {"newest": own.newest_format, "older": own.newest_format - own.oldest_format}
    values["site_digest"] = own.site_digest
    return _RELEASE.pack(**{name: min(n, (1 << _RELEASE.widths[name]) - 1) for name, n in values.items()})


def read_fact(kind: int, body: bytes, now: int, layer_count: int) -> Fact | None:
    if len(body) <= FACT_HEAD.size:
        return None
    origin, low_bits, tag = FACT_HEAD.unpack_from(body)
    frame, rest = nearest(low_bits, now), body[FACT_HEAD.size :]
    if kind == LINKS:
        links, light = tuple(map(_link_state, rest)), Light(tag // (2 * STRAIN) % len(Light))
        return LinksFact(origin, frame, (tag >> SUBJECT_SHIFT) * PAGE_LINKS, links, light, bool(tag & STRAIN))
    if kind == ASKS:
        counts, bits = int.from_bytes(rest[1:], "little"), _count_bits(layer_count)
        asks = tuple((counts >> bits * layer) % 2**bits for layer in range(layer_count))
        return AskFact(origin, frame, asks, round(2 ** (rest[0] / VIEWER_STEPS_PER_DOUBLING)) - 1)
    if kind == FINDING and tag >> SUBJECT_SHIFT in CAPACITY_PAGES and len(rest) == CAPACITY_BODY.size:
        far, layers = CAPACITY_BODY.unpack(rest)
        return CapacityFact(origin, frame, far, layers)
    if kind == FINDING and tag >> SUBJECT_SHIFT in CAPACITY_PAGES and len(rest) == DELAYED_BODY.size:
        far, layers, delay_ms = DELAYED_BODY.unpack(rest)
        return CapacityFact(origin, frame, far, layers, delay_ms)
    if kind == FINDING and tag >> SUBJECT_SHIFT == KEY_PAGE and len(rest) == KEY_BODY.size:
        return KeyFact(origin, frame, KEY_BODY.unpack(rest)[0])
    if kind == FINDING:
        return read_account(origin, frame, tag >> SUBJECT_SHIFT, rest)
    if kind == RELEASE and len(rest) == _RELEASE.size:
        major, minor, patch, newest, older, half_seconds, site_digest = _RELEASE.unpack(rest).values()
        up_s = half_seconds / 2 if half_seconds < _LONG_UP else None
        return ReleaseFact(
            origin, frame, f"{major}.{minor}.{patch}", newest - older, newest, site_digest, up_s
        )
    return None


def _count_bits(layer_count: int) -> int:
    """Four, or as many as fit a fact."""
    return min(4, 8 * (MAX_FACT_BYTES - FACT_HEAD.size - 1) // layer_count)


def _link_state(byte: int) -> LinkState | None:
    level, packets = byte >> 3, LEAST_SAMPLE << (byte & 7)
    if level >= DOWN:
        return LinkState(1, LEAST_SAMPLE, (byte & 7) * WAIT_STEP_FRAMES) if level == DOWN else None
    return LinkState(round(LEAST_LOSS * LOSS_STEP ** (level - 1), 4) if level else 0, packets)
