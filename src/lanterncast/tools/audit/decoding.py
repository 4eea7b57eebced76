"""What each relay could have served, given what it heard.

A picture can be decoded with k layers if every packet of those layers came in time, and it is a keyframe or
the picture before it could be decoded with k layers too. `Decoding` is for records with no playout delay, in
which a relay serves each picture as it comes.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from lanterncast.system.native import native
from lanterncast.tools.audit.claims import Claims
from lanterncast.tools.audit.delivery import Frames
from lanterncast.tools.audit.hearing import Hearing
from lanterncast.tools.audit.pictures import Footage, Pictures
from lanterncast.tools.audit.spans import FOREVER, Span
from lanterncast.tools.audit.spool import Spool
from lanterncast.tools.audit.tables import Ints

BATCH_PICTURES = 64


class Chain(NamedTuple):
    """Consecutive pictures that one relay could decode with some number of layers."""

    first_arrived: int
    last_arrived: int
    at_latest: int
    """When the last may really have come. The record shows only the soonest that a relay could decode."""


class Support(NamedTuple):
    """Frames in which a relay could have served some number of layers."""

    start: int
    end: int
    end_at_latest: int


class Chains(NamedTuple):
    """All that a `Decoding` has found."""

    uncut: Spool[tuple[int, int, int]]
    kills: Ints
    before_kill: Frames
    interval_frames: int

    def of(self, relay: int, layers: int) -> list[Support]:
        """Oldest first. What a relay hears after a restart does not mend a break from before it."""
        chains = list(map(Chain._make, self.uncut[relay * len(self.before_kill) + layers - 1]))
        for kill in np.flatnonzero(self.kills[:, 0] == relay):
            killed, last_before = int(self.kills[kill, 1]), int(self.before_kill[layers - 1, kill])
            cut: list[Chain] = []
            for chain in chains:
                if chain.first_arrived < killed <= chain.last_arrived:
                    cut.append(Chain(chain.first_arrived, last_before, last_before))
                    cut.append(chain._replace(first_arrived=killed))
                else:
                    cut.append(chain)
            chains = cut
        due = self.interval_frames
        return [Support(first, last + due, at_latest + due) for first, last, at_latest in chains]


class Decoding:
    def __init__(
        self, footage: Footage, hearing: Hearing, claims: Claims, counted: Span, from_frame: int
    ) -> None:
        self._footage, self._hearing, self._claims, self._counted = footage, hearing, claims, counted
        self._late, self._judged_until = footage.late_frames, from_frame
        self._pictures = footage.none.then(*footage.parts(from_frame - self._late, from_frame))
        """Those being judged, and enough before them to say how a chain ended."""
        shape = (footage.none.keyframe.shape[1], len(hearing.gateway))
        self._arrived: Frames = np.full(shape, FOREVER, np.int32)
        """When the latest picture was whole at each relay, for each number of layers."""
        self._since: Frames = self._arrived.copy()
        self._latest: Frames = np.zeros(shape, np.int32)
        """The same for whichever picture so far was whole last."""
        self._chains = Spool[tuple[int, int, int]](shape[0] * shape[1], len(Chain._fields))
        kills = [(relay, frame) for relay, frames in enumerate(claims.kills) for frame in frames]
        self._kills = np.array([kill for kill in kills if not hearing.gateway[kill[0]]], int).reshape(-1, 2)
        self._before_kill: Frames = np.zeros((shape[0], len(self._kills)), np.int32)
        """For each number of layers and each kill, when the last picture before it was whole."""
        self.delay_frames: int | None = None
        """Encoder to relay, for the slowest picture served in the counted span."""

    def advance(self, frame: int) -> None:
        """Judges the pictures whose time ran out before `frame`, up to which the hearing is complete."""
        since, self._judged_until = self._judged_until, max(frame - self._late, self._judged_until)
        for part in self._footage.parts(since, self._judged_until):
            judged = self._pictures.during(self._pictures.frame.max(initial=0) - self._late, FOREVER)
            self._pictures = judged.then(part)
            for first in range(len(judged.frame), len(self._pictures.frame), BATCH_PICTURES):
                batch = slice(first, first + BATCH_PICTURES)
                arrivals = self._arrivals(batch)
                self._measure_delay(batch, arrivals)
                self._link(batch, arrivals)
                self._note_kills(batch, arrivals)

    def finish(self, end_frame: int) -> Chains:
        self.advance(end_frame + self._late)
        self._end_chains(len(self._pictures.frame) - 1, self._arrived, self._latest, self._arrived < FOREVER)
        return Chains(self._chains, self._kills, self._before_kill, self._footage.interval_frames)

    def _arrivals(self, batch: slice) -> Frames:
        pictures, hearing = self._pictures.some(batch), self._hearing
        by_cable = hearing.by_cable(pictures.frame, np.arange(len(hearing.gateway)))
        return arrivals_of(
            pictures, hearing.keys, hearing.holdings.heard, by_cable, self._late, self._arrived
        )

    def _link(self, batch: slice, arrivals: Frames) -> None:
        previous = np.concatenate([self._arrived[None], arrivals])
        good = previous < FOREVER
        whole = np.where(good[1:], arrivals, 0)
        latest = np.maximum.accumulate(np.concatenate([self._latest[None], whole]))
        apart = ~self._pictures.unbroken[batch]
        changes = (good[1:] != good[:-1]).any(axis=(1, 2)) | apart
        for at in np.flatnonzero(changes | self._pictures.keyframe[batch].any(axis=1)):
            continued = good[at] & good[at + 1] & ~apart[at]
            self._end_chains(batch.start + at - 1, previous[at], latest[at], good[at] & ~continued)
            # A keyframe can be whole before the pictures ahead of it, which were waiting for a resend.
            self._since = np.where(continued, np.minimum(self._since, arrivals[at]), arrivals[at])
        self._arrived, self._latest = arrivals[-1].copy(), latest[-1].copy()

    def _end_chains(self, picture: int, arrived: Frames, latest: Frames, ended: NDArray[np.bool_]) -> None:
        if not ended.any():
            return
        pictures, (layers, relays) = self._pictures, np.nonzero(ended)
        deadline = int(pictures.frame[picture]) + self._late
        recent = slice(np.searchsorted(pictures.frame, deadline - 2 * self._late), picture + 1)
        decoded = self._hearing.decoded_any(
            pictures.first_key[recent], pictures.last_key[recent], layers, relays
        )
        gateway = self._hearing.gateway
        # The record does not show a gateway's cable, only when the picture had been on the air.
        aired = arrived[:, ~gateway].min(axis=1, initial=deadline)
        for layer, relay, doubtful in zip(layers.tolist(), relays.tolist(), decoded.tolist(), strict=True):
            last = int(aired[layer] if gateway[relay] else latest[layer, relay])
            chain = Chain(
                int(self._since[layer, relay]), last, deadline if doubtful or gateway[relay] else last
            )
            self._chains.add(relay * len(arrived) + layer, [chain])

    def _note_kills(self, batch: slice, arrivals: Frames) -> None:
        left, (relay, killed) = self._pictures.frame[batch], self._kills.T
        near = np.flatnonzero((left[0] < killed) & (killed <= left[-1] + 2 * self._late))
        own = arrivals[:, :, relay[near]]
        latest = np.where(own < killed[near], own, 0).max(axis=0)
        self._before_kill[:, near] = np.maximum(self._before_kill[:, near], latest)

    def _measure_delay(self, batch: slice, arrivals: Frames) -> None:
        left = self._pictures.frame[batch]
        to_beat = left + (-1 if self.delay_frames is None else self.delay_frames)
        from_frame = np.maximum(to_beat + 1, self._counted[0])
        slower = (arrivals >= from_frame[:, None, None]) & (arrivals < self._counted[1])
        picture, layer, relay = np.nonzero(slower)
        arrived = arrivals[slower].astype(np.int64)
        served = self._claims.layers_at(relay, arrived) > layer
        near = (left[0] < self._kills[:, 1]) & (self._kills[:, 1] <= left[-1] + self._late)
        for victim, killed in self._kills[near]:  # What it heard before is gone.
            served &= ~((relay == victim) & (left[picture] < killed) & (killed <= arrived))
        if len(delays := (arrived - left[picture])[served]):
            self.delay_frames = int(delays.max())


def arrivals_of(
    pictures: Pictures,
    keys: Ints,
    heard: Frames,
    by_cable: Ints,
    late_frames: int,
    before: Frames,
) -> Frames:
    """By picture, layer and relay: the frame from which it could be decoded up to that layer, or FOREVER."""
    first_key, last_key = pictures.first_key, pictures.last_key
    first, end = np.searchsorted(keys, first_key), np.searchsorted(keys, last_key, side="right")
    all_sent = end - first >= last_key + 1 - first_key
    tables = (pictures.frame, pictures.follows, pictures.keyframe, first_key > 0)
    return _decode(tables, (all_sent, first, end), heard, by_cable, late_frames, before)


@native
def _decode(
    pictures: tuple[Ints, NDArray[np.bool_], NDArray[np.bool_], NDArray[np.bool_]],
    packets: tuple[NDArray[np.bool_], Ints, Ints],
    heard: Frames,
    by_cable: Ints,
    late_frames: int,
    before: Frames,
) -> Frames:
    left, follows, keyframe, present = pictures
    all_sent, first, end = packets
    layers, relays = before.shape
    arrivals = np.empty((len(left), layers, relays), np.int32)
    for picture in range(len(left)):
        for layer in range(layers):
            whole = arrivals[picture, layer]
            whole[:] = left[picture] if all_sent[picture, layer] else FOREVER
            for packet in range(first[picture, layer], end[picture, layer]):
                for relay in range(relays):
                    whole[relay] = max(whole[relay], heard[packet, relay])
            for relay in range(relays):
                frame = min(by_cable[picture, relay], whole[relay])
                if layer:
                    frame = max(frame, arrivals[picture, layer - 1, relay])
                if not keyframe[picture, layer]:
                    frame = max(frame, before[layer, relay]) if follows[picture] else FOREVER
                in_time = present[picture, layer] and frame <= left[picture] + late_frames
                whole[relay] = frame if in_time else FOREVER
        before = arrivals[picture]
    return arrivals
