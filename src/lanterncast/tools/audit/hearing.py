"""Who heard which video packet when, and that nobody sent one before hearing it.

A packet reaches every live neighbour over every uncut link, unless `lost` says otherwise. One on backhaul
reaches its far end after the link's delay. Gateways have whatever the head-end has made. Each packet is
followed until nobody has sent it for `KEEP_S` and the delay; after that a relay is only known to have heard
nothing newer than its `_newest_forgotten`.
"""

from bisect import bisect_right
from collections import defaultdict
from functools import lru_cache

import numpy as np
from numpy.typing import NDArray

from lanterncast.model.backhaul import is_backhaul
from lanterncast.model.mesh import Link
from lanterncast.record.tables import COVER_LAYERS, MAX_COVERS
from lanterncast.system.native import native
from lanterncast.tools.audit.delivery import HAD, MAX_BLOCK, TOO_SOON, UNHEARD, Holdings, deliver, false_xors
from lanterncast.tools.audit.evidence import Evidence
from lanterncast.tools.audit.findings import Clause, Findings
from lanterncast.tools.audit.pictures import MAX_SEQ, SEQ_BITS, packet_keys
from lanterncast.tools.audit.spans import FOREVER, lasting, only_changes, subtract
from lanterncast.tools.audit.tables import Ints
from lanterncast.tools.audit.window import Losses, Sent

KEEP_S = 5.0
AHEAD_S = 2.0
"""Room is made for so much of the stream at a time, since making it moves the whole table."""
PULLING_S = 0.5
"""A cable may carry on for so long after the epoch has begun that does without it."""

Deaf = tuple[frozenset[int], frozenset[Link]]
"""The relays that are down, and the links that are cut."""
_NOBODY_DEAF: Deaf = frozenset(), frozenset()


def deafness(evidence: Evidence) -> list[tuple[int, int, Deaf]]:
    """Nobody is deaf where events have been lost, since those may have mended everything."""
    events, unknown = evidence.events, evidence.extent.lacking("events.jsonl")
    growth, states = events.growth, dict(events.states)
    frames, now, steps = sorted({*states, *(stage.frame for stage in growth.stages)}), events.states[0][1], []
    for frame in frames:
        now = states.get(frame, now)
        steps.append((frame, (now.down, now.cut | growth.unbuilt_in(frame))))
    known = [
        (*span, deaf) for a, b, deaf in lasting(only_changes(steps)) for span in subtract([(a, b)], unknown)
    ]
    return sorted([*known, *((*span, _NOBODY_DEAF) for span in unknown)], key=lambda spell: spell[0])


class Hearing:
    def __init__(self, evidence: Evidence, from_frame: int, findings: Findings) -> None:
        self._mesh = mesh = evidence.mesh
        self._findings = findings
        self._keep_frames = mesh.radio.frames(KEEP_S) + evidence.extent.delay_frames
        self._takes_time = evidence.extent.info.version >= 2
        """Then it is also a breach to send a packet sooner than a radio could."""
        self.gateway = np.array([site.gateway for site in mesh.relays])
        """Whether each ever was one."""
        self.keys = np.empty(0, np.int64)
        """The packets being followed, sorted."""
        self.holdings = Holdings.empty(0, len(mesh.relays))
        self._last_sent, self._moved_frame = np.empty(0, np.int64), -FOREVER
        self._newest_forgotten = np.zeros((len(mesh.layers) + 1, len(mesh.relays)), np.int64)
        self._open_until = np.zeros_like(self._newest_forgotten)
        self._newest_forgotten[1:] = evidence.footage.newest_keys(from_frame)[:, None]
        self._on_the_way = np.empty((0, 3), np.int64)
        """For each packet that backhaul has yet to bring: when it will, its hearer and its key."""
        self._listeners = lru_cache(1)(self._list_listeners)
        self.take(evidence)

    def take(self, evidence: Evidence) -> None:
        self._footage, self._unrecorded = evidence.footage, evidence.unrecorded
        self._without_pictures, self._deafness = evidence.extent.lacking("pictures"), deafness(evidence)
        self._cabled_spans = evidence.events.growth.cabled_spans()

    def check(self, sent: Sent, losses: Losses, carried: Ints) -> None:
        """`carried` has a line for each packet that backhaul delivered: when it came, and its row."""
        is_video = self._is_video(sent)
        places, keys, last_sent = _distinct(sent.layer, sent.seq, sent.frame, is_video)
        coded = np.flatnonzero(is_video & (sent.seq_from >= 0))
        lengths = sent.seq[coded] - sent.seq_from[coded]
        xors = np.full(sent.xors.shape, -1)
        used = sent.covers[is_video & (sent.covers >= 0)]
        xors[used] = sent.xors[used]
        seqs, layers = np.divmod(xors[mixed := xors >= 0], COVER_LAYERS)
        mixed_keys = packet_keys(layers, seqs)
        covered = np.union1d(_between(keys[places[coded]] - lengths, keys[places[coded]]), mixed_keys)
        self._follow(np.concatenate([keys, covered, self._on_the_way[:, 2]]), int(sent.frame[0]))
        xors[mixed], lines = np.searchsorted(self.keys, mixed_keys), np.searchsorted(self.keys, keys)
        self._last_sent[lines] = last_sent
        self._last_sent[np.searchsorted(self.keys, covered)] = sent.frame[-1]
        last, first = np.append(lines, -1)[places], np.full(len(places), -1)
        first[coded] = last[coded] - lengths
        self._keep_what_cables_brought(int(sent.frame[0]), int(sent.frame[-1]))
        verdicts = self._deliver(sent, losses, carried[is_video[carried[:, 1]]], (first, last), xors)
        self._judge_cabled(
            sent, np.flatnonzero(is_video & self.gateway[sent.relay]), (first, last), xors, verdicts
        )
        self._unrecorded.note_hearers(self.keys, self.holdings.heard)
        self._report(sent, Clause.UNHEARD, np.flatnonzero(verdicts == UNHEARD), "it had not heard it")
        if self._takes_time:
            too_soon = np.flatnonzero(verdicts == TOO_SOON)
            self._report(sent, Clause.TOO_SOON, too_soon, "it had only just got it")

    def is_open(self, sender: Ints, hearer: Ints, frame: Ints) -> NDArray[np.bool_]:
        """Whether each of these packets on backhaul, in order, had an uncut link to a live end."""
        is_open, size = np.ones(len(frame), np.bool_), len(self.gateway)
        for start, end, (down, cut) in self._spells(int(frame[0]), int(frame[-1])) if len(frame) else ():
            part = slice(*np.searchsorted(frame, (start, end)))
            names = np.maximum(sender[part], hearer[part]) * size + np.minimum(sender[part], hearer[part])
            is_open[part] = ~np.isin(hearer[part], list(down)) & ~np.isin(
                names, [a * size + b for a, b in cut]
            )
        return is_open

    def _deliver(
        self, sent: Sent, losses: Losses, carried: Ints, lines: tuple[Ints, Ints], xors: Ints
    ) -> NDArray[np.int8]:
        due, rows = carried.T
        coming = np.concatenate(
            [self._on_the_way, np.stack([due, sent.to[rows], self.keys[lines[1][rows]]], 1)]
        )
        coming = coming[np.argsort(coming[:, 0], kind="stable")]
        coming, self._on_the_way = np.split(coming, [np.searchsorted(coming[:, 0], sent.frame[-1], "right")])
        coming[:, 2] = np.searchsorted(self.keys, coming[:, 2])
        columns = (sent.frame, sent.slot, sent.relay, sent.to, *lines, sent.covers, sent.first_loss)
        verdicts = np.empty(len(sent.frame), np.int8)
        for start, end, deaf in self._spells(
            int(coming[:1, 0].min(initial=sent.frame[0])), int(sent.frame[-1])
        ):
            part = slice(*np.searchsorted(sent.frame, (start, end)))
            arrivals = coming[slice(*np.searchsorted(coming[:, 0], (start, end)))]
            verdicts[part] = deliver(
                tuple(column[part] for column in columns),  # type: ignore[arg-type]
                xors,
                (losses.hearer, losses.following),
                arrivals[~np.isin(arrivals[:, 1], list(deaf[0]))],
                self._listeners(deaf),
                (self.holdings.heard, self.holdings.wait, self.holdings.equation),
                self.keys,
                self._open_until,
                self._mesh.radio.slots,
            )
        return verdicts

    def _spells(self, first_frame: int, last_frame: int) -> list[tuple[int, int, Deaf]]:
        first, end = (
            bisect_right(self._deafness, f, key=lambda spell: spell[0]) for f in (first_frame, last_frame)
        )
        return self._deafness[first - 1 : end]

    def _keep_what_cables_brought(self, first_frame: int, last_frame: int) -> None:
        """A relay that has lost its cable may combine those packets with others, to send or to decode."""
        pulling, relays_by_frame = self._mesh.radio.frames(PULLING_S), defaultdict[int, list[int]](list)
        for relay, spans in self._cabled_spans.items():
            for _, end in spans:
                if first_frame - self._keep_frames <= end + pulling < last_frame:
                    relays_by_frame[end + pulling].append(relay)
        heard, wait, _ = self.holdings
        for frame, relays in relays_by_frame.items():
            made = self._footage.existed(self.keys, np.full(len(self.keys), frame))
            held = np.ix_(np.flatnonzero(made), np.array(relays))
            wait[held] *= heard[held] <= frame
            heard[held] = np.minimum(heard[held], frame)

    def _judge_cabled(
        self, sent: Sent, rows: Ints, lines: tuple[Ints, Ints], xors: Ints, verdicts: NDArray[np.int8]
    ) -> None:
        """A relay with a cable has all that the head-end has made, and nothing else."""
        fed = self.fed_until(sent.relay[rows], sent.frame[rows])
        rows, fed = rows[fed >= 0], fed[fed >= 0]
        first, last = (column[rows] for column in lines)
        made, coded = self._made(self.keys[last], fed), first >= 0
        made[coded] &= self._made(self.keys[first[coded]], fed[coded])
        mixed = np.flatnonzero(sent.covers[rows] >= 0)
        own, place = np.nonzero((packets := xors[sent.covers[rows[mixed]]]) >= 0)
        made[mixed[own][~self._made(self.keys[packets[own, place]], fed[mixed[own]])]] = False
        verdicts[rows] = np.where(made, HAD, np.where(fed < sent.frame[rows], verdicts[rows], UNHEARD))

    def fed_until(self, relay: Ints, frame: Ints) -> Ints:
        """The last frame, up to each of these, in which that relay had a cable, or -1."""
        last = np.where(self.gateway[relay], frame, -1)
        for recabled, spans in self._cabled_spans.items():
            last = np.where(relay == recabled, -1, last)
            for start, end in spans:
                pulled = end + self._mesh.radio.frames(PULLING_S)
                last = np.where((relay == recabled) & (frame >= start), np.minimum(frame, pulled), last)
        return last

    def by_cable(self, left: Ints, relays: Ints) -> Ints:
        """By picture and relay: when a cable could bring it, or FOREVER. They `left` the encoder then."""
        frames = np.where(self.gateway[relays], left[:, None], FOREVER).astype(np.int64)
        for recabled, spans in self._cabled_spans.items():
            frames[:, relays == recabled] = FOREVER
            for start, end in reversed(spans):
                in_time = left - self._mesh.radio.frames(PULLING_S) <= end
                frames[np.ix_(in_time, relays == recabled)] = np.maximum(left[in_time, None], start)
        return frames

    def forget(self, relays: Ints, frame: int) -> None:
        """They have been killed."""
        self.holdings.heard[:, relays], self.holdings.equation[:, relays] = FOREVER, 0
        self._newest_forgotten[:, relays] = 0
        due, hearer, _ = self._on_the_way.T
        self._on_the_way = self._on_the_way[(due >= frame) | ~np.isin(hearer, relays)]

    def decoded_any(self, first_keys: Ints, last_keys: Ints, layers: Ints, relays: Ints) -> NDArray[np.bool_]:
        """For each relay, whether it decoded any packet of these pictures, up to its layer (from 0)."""
        found = np.zeros(len(relays), np.bool_)
        for layer in range(layers.max() + 1) if self._open_until.any() else ():
            last = last_keys[:, layer].max()
            first = first_keys[:, layer].min(where=first_keys[:, layer] > 0, initial=last + 1)
            wait = self.holdings.wait[slice(*np.searchsorted(self.keys, (first, last + 1)))]
            found |= (layers >= layer) & (wait[:, relays] < 0).any(axis=0)
        return found

    def _made(self, key: Ints, frame: Ints) -> NDArray[np.bool_]:
        """Whether a head-end can have made each packet by that frame."""
        made = self._footage.existed(key, frame)
        for start, _ in self._without_pictures:
            made |= (frame >= start) & ~self._footage.existed(key, np.full(len(key), FOREVER))
        made[~made] = self._unrecorded.may_hold(key[~made], frame[~made], self._findings)
        return made

    def _is_video(self, sent: Sent) -> NDArray[np.bool_]:
        """Whether each row has video, and could be what it says."""
        is_video = (sent.seq >= 0) & (sent.layer > 0)
        coded = np.flatnonzero(is_video & (sent.seq_from >= 0))
        lengths = sent.seq[coded] - sent.seq_from[coded]
        odd = coded[(lengths < 0) | (lengths >= MAX_BLOCK)]
        self._report(sent, Clause.IMPOSSIBLE_ROW, odd, f"a block is 1 to {MAX_BLOCK} packets")
        rows = np.flatnonzero(sent.covers >= 0)
        false = rows[
            false_xors(sent.layer[rows], sent.seq[rows], sent.seq_from[rows], sent.xors[sent.covers[rows]])
        ]
        why = f"an XOR covers 2 to {MAX_COVERS} packets, and is listed under the last of its highest layer"
        self._report(sent, Clause.IMPOSSIBLE_ROW, false, why)
        is_video[odd] = is_video[false] = False
        return is_video

    def _report(self, sent: Sent, clause: Clause, rows: Ints, why: str) -> None:
        def what(row: int) -> str:
            block = f"a code over seq {sent.seq_from[row]} to " if sent.seq_from[row] >= 0 else ""
            block = "an XOR with " if sent.covers[row] >= 0 else block
            cabled = (
                clause is Clause.UNHEARD
                and self.fed_until(sent.relay[row], sent.frame[row]) == sent.frame[row]
            )
            return (
                f"sent {block}seq {sent.seq[row]} of layer {sent.layer[row]} {sent.where(row, self._mesh)},"
                f" but {'the head-end had not made it' if cabled else why}"
            )

        sent.report(self._findings, clause, rows, what)

    def _follow(self, keys: Ints, frame: int) -> None:
        """Makes room for these packets and the next, and forgets those that have long been off the air."""
        ahead = self._mesh.radio.frames(AHEAD_S)
        if frame < self._moved_frame + ahead and np.isin(keys, self.keys).all():
            return
        self._moved_frame, stale = frame, self._last_sent < frame - self._keep_frames
        for layer, slots in enumerate(self._mesh.whole_ladder, start=1):
            newest = max(keys[keys >> SEQ_BITS == layer].max(initial=0), self._newest_forgotten[layer].max())
            if 0 < newest & MAX_SEQ < MAX_SEQ - ahead * slots:
                keys = np.append(keys, newest + 1 + np.arange(ahead * slots))
        stale &= ~np.isin(self.keys, keys)
        for layer in np.unique(self.keys[stale] >> SEQ_BITS):
            newest_first = np.flatnonzero(stale & (self.keys >> SEQ_BITS == layer))[::-1]
            heard = self.holdings.heard[newest_first] < FOREVER
            newest = np.where(heard.any(axis=0), self.keys[newest_first][heard.argmax(axis=0)], 0)
            np.maximum(self._newest_forgotten[layer], newest, out=self._newest_forgotten[layer])
        kept = np.flatnonzero(~stale)
        merged = np.union1d(self.keys[kept], keys)
        moved, last_sent = np.searchsorted(merged, self.keys[kept]), np.zeros(len(merged), np.int64)
        holdings, last_sent[moved] = self.holdings.moved(kept, moved, len(merged)), self._last_sent[kept]
        old = np.flatnonzero(merged <= self._newest_forgotten.max(axis=1)[merged >> SEQ_BITS])
        old = np.setdiff1d(old, moved)
        known = merged[old, None] <= self._newest_forgotten[merged[old] >> SEQ_BITS]
        holdings.heard[old] = np.where(known, 0, FOREVER)
        self.keys, self.holdings, self._last_sent = merged, holdings, last_sent

    def _list_listeners(self, deaf: Deaf) -> tuple[Ints, NDArray[np.uint32]]:
        """Returns where each sender's live neighbours over uncut links begin in a list, and that list."""
        starts, hearers = self._mesh.adjacency.indptr, self._mesh.adjacency.indices
        is_open = ~np.isin(hearers, list(deaf[0]))
        for a, b in (ends for ends in deaf[1] if not is_backhaul(ends)):
            for sender, hearer in ((a, b), (b, a)):
                is_open[starts[sender] + self._mesh.neighbours[sender].index(hearer)] = False
        return np.append(0, is_open.cumsum())[starts], hearers[is_open].astype(np.uint32)


@native
def _distinct(layer: Ints, seq: Ints, frame: Ints, is_video: NDArray[np.bool_]) -> tuple[Ints, Ints, Ints]:
    """Returns each row's place among the different packets or -1, their keys, and their last frames."""
    size = 2 << int(np.log2(len(seq)) + 1)
    table, places = np.full(size, -1, np.int32), np.full(len(seq), -1)
    keys, last_sent, count = np.empty(len(seq), np.int64), np.empty(len(seq), np.int64), 0
    for row in range(len(seq)):
        if is_video[row]:
            key = layer[row] << SEQ_BITS | min(seq[row], MAX_SEQ)
            at = ((key >> 4) * 0x2545F4914F6CDD1D >> 32 ^ key ^ layer[row] << 8) & size - 1
            while table[at] >= 0 and keys[table[at]] != key:
                at = at + 1 & size - 1
            if table[at] < 0:
                table[at], keys[count], count = count, key, count + 1
            places[row], last_sent[table[at]] = table[at], frame[row]
    return places, keys[:count], last_sent[:count]


def _between(firsts: Ints, lasts: Ints) -> Ints:
    """Every number that is in any of these blocks, in order."""
    ends, which = np.unique(lasts, return_inverse=True)
    starts = ends.copy()
    np.minimum.at(starts, which, firsts)
    numbers = ends[:, None] - np.arange(MAX_BLOCK)
    return np.unique(numbers[numbers >= starts[:, None]])
