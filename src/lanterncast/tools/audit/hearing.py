"""Who heard which video packet when, and that nobody sent one before hearing it.

A packet reaches every live neighbour over every uncut link, unless `lost` says otherwise. Gateways have
whatever the head-end has made. Each packet is followed until nobody has sent it for `KEEP_S` and the delay;
after that a relay is only known to have heard nothing newer than its `_newest_forgotten`.
"""

import numpy as np
from numpy.typing import NDArray

from lanterncast.model.mesh import Link
from lanterncast.record.tables import COVER_LAYERS, MAX_COVERS
from lanterncast.tools.audit.delivery import HAD, MAX_BLOCK, TOO_SOON, UNHEARD, Holdings, deliver, false_xors
from lanterncast.tools.audit.extent import Extent
from lanterncast.tools.audit.history import History
from lanterncast.tools.audit.pictures import SEQ_BITS, Footage, packet_keys
from lanterncast.tools.audit.report import Clause, Findings
from lanterncast.tools.audit.spans import FOREVER, lasting, only_changes, subtract
from lanterncast.tools.audit.tables import Ints, Rows
from lanterncast.tools.audit.unrecorded import Unrecorded
from lanterncast.tools.audit.window import Sent, within

KEEP_S = 5.0
PULLING_S = 0.5
"""A cable may carry on for so long after the epoch has begun that does without it."""

_Deaf = tuple[frozenset[int], frozenset[Link]]
"""The relays that are down, and the links that are cut."""


class Hearing:
    def __init__(
        self,
        extent: Extent,
        history: History,
        footage: Footage,
        unrecorded: Unrecorded,
        from_frame: int,
        findings: Findings,
    ) -> None:
        self._mesh = mesh = history.mesh
        self._footage, self._unrecorded, self._findings = footage, unrecorded, findings
        self._keep_frames = mesh.radio.frames(KEEP_S) + extent.delay_frames
        self._takes_time = extent.info.version >= 2
        """Then it is also a breach to send a packet sooner than a radio could."""
        self._without_pictures, without_events = map(extent.lacking, ("pictures", "events.jsonl"))
        deaf = only_changes((frame, (now.amiss.relays, now.cut)) for frame, now in history.situations)
        self._situations: list[tuple[int, int, _Deaf | None]] = [
            (*span, situation)
            for start, end, situation in lasting(deaf)
            for span in subtract([(start, end)], without_events)
        ]
        """None where events have been lost, which may have mended everything."""
        self._situations += [(*span, None) for span in without_events]
        self.gateway = np.array([site.gateway for site in mesh.relays])
        """Whether each ever was one."""
        self._cabled_spans = history.growth.cabled_spans()
        self.keys = np.empty(0, np.int64)
        """The packets being followed, sorted."""
        self.holdings = Holdings.empty(0, len(mesh.relays))
        self._last_sent = np.empty(0, np.int64)
        self._newest_forgotten = np.zeros((len(mesh.layers) + 1, len(mesh.relays)), np.int64)
        self._open_until = np.zeros_like(self._newest_forgotten)
        self._newest_forgotten[1:] = footage.newest_keys(from_frame)[:, None]
        self._starts = mesh.adjacency.indptr.astype(np.int64)
        self._receivers = mesh.adjacency.indices.astype(np.int64)

    def check(self, sent: Sent, lost: Rows) -> None:
        rows = self._video_rows(sent)
        frame, slot, relay = sent.frame[rows], sent.slot[rows], sent.relay[rows]
        key, coded = packet_keys(sent.layer[rows], sent.seq[rows]), sent.seq_from[rows] >= 0
        first_key = np.where(coded, packet_keys(sent.layer[rows], sent.seq_from[rows]), key)
        covered = _between(first_key[coded], key[coded])
        covers = sent.covers[rows]
        seqs, layers = np.divmod(covers[mixed := covers >= 0], COVER_LAYERS)
        mixed_keys = packet_keys(layers, seqs)
        covered = np.union1d(covered, mixed_keys)
        self._follow(np.union1d(key, covered), sent.frame[0])
        covers[mixed] = np.searchsorted(self.keys, mixed_keys)
        last = np.searchsorted(self.keys, key)
        self._last_sent[last] = frame
        self._last_sent[np.searchsorted(self.keys, covered)] = sent.frame[-1]
        first = np.where(coded, last - (key - first_key), -1)
        sending = self._sendings(frame, slot, relay)
        lost_sending, lost_relay = self._sorted_losses(lost)
        losses = np.searchsorted(lost_sending, sending)
        verdicts = np.empty(len(rows), np.int8)
        for start, end, situation in self._situations:
            part = slice(*np.searchsorted(frame, (start, end)))
            if part.start < part.stop:
                verdicts[part] = deliver(
                    (
                        frame[part],
                        slot[part],
                        relay[part],
                        first[part],
                        last[part],
                        sending[part],
                        losses[part],
                    ),
                    covers[part],
                    (lost_sending, lost_relay),
                    (self._starts, self._receivers, self._open_links(situation)),
                    (self.holdings.heard, self.holdings.wait, self.holdings.equation),
                    self.keys,
                    self._open_until,
                    self._mesh.radio.slots,
                )
        fed = self.fed_until(relay, frame)
        cabled = fed >= 0
        made = self._made(first_key[cabled], fed[cabled]) & self._made(key[cabled], fed[cabled])
        own, place = np.nonzero(covers[cabled] >= 0)
        made[own[~self._made(self.keys[covers[cabled][own, place]], fed[cabled][own])]] = False
        verdicts[cabled] = np.where(made, HAD, np.where((fed < frame)[cabled], verdicts[cabled], UNHEARD))
        self._unrecorded.note_hearers(self.keys, self.holdings.heard)
        self._report(sent, Clause.UNHEARD, rows[verdicts == UNHEARD], "it had not heard it")
        if self._takes_time:
            self._report(sent, Clause.TOO_SOON, rows[verdicts == TOO_SOON], "it had only just got it")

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

    def forget(self, relays: Ints) -> None:
        """They have been killed."""
        self.holdings.heard[:, relays], self.holdings.equation[:, relays] = FOREVER, 0
        self._newest_forgotten[:, relays] = 0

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
        made[~made] = self._unrecorded.may_hold(key[~made], frame[~made])
        return made

    def _video_rows(self, sent: Sent) -> Ints:
        video = (sent.seq >= 0) & (sent.layer > 0)
        odd = (
            video
            & (sent.seq_from >= 0)
            & ((sent.seq_from > sent.seq) | (sent.seq - sent.seq_from >= MAX_BLOCK))
        )
        self._report(sent, Clause.IMPOSSIBLE_ROW, np.flatnonzero(odd), f"a block is 1 to {MAX_BLOCK} packets")
        false = false_xors(sent.layer, sent.seq, sent.seq_from, sent.covers)
        why = f"an XOR covers 2 to {MAX_COVERS} packets, and is listed under the last of its highest layer"
        self._report(sent, Clause.IMPOSSIBLE_ROW, np.flatnonzero(false), why)
        return np.flatnonzero(video & ~odd & ~false)

    def _report(self, sent: Sent, clause: Clause, rows: Ints, why: str) -> None:
        def what(row: int) -> str:
            block = f"a code over seq {sent.seq_from[row]} to " if sent.seq_from[row] >= 0 else ""
            block = "an XOR with " if (sent.covers[row] >= 0).any() else block
            cabled = (
                clause is Clause.UNHEARD
                and self.fed_until(sent.relay[row], sent.frame[row]) == sent.frame[row]
            )
            return (
                f"sent {block}seq {sent.seq[row]} of layer {sent.layer[row]} in slot {sent.slot[row]},"
                f" but {'the head-end had not made it' if cabled else why}"
            )

        sent.report(self._findings, clause, rows, what)

    def _follow(self, keys: Ints, frame: int) -> None:
        """Makes room for these packets, and forgets those that have long been off the air."""
        stale = self._last_sent < frame - self._keep_frames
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

    def _sendings(self, frame: Ints, slot: Ints, sender: Ints) -> Ints:
        """One number for each transmission."""
        return (frame * self._mesh.radio.slots + slot) * len(self.gateway) + sender

    def _sorted_losses(self, lost: Rows) -> tuple[Ints, Ints]:
        relays = len(self.gateway)
        lost = within(
            lost, {"relay": relays, "sender": relays, "slot": self._mesh.radio.slots}, "lost", self._findings
        )
        sending = self._sendings(lost["frame"], lost["slot"], lost["sender"])
        order = np.argsort(sending)
        return sending[order], lost["relay"][order]

    def _open_links(self, situation: _Deaf | None) -> NDArray[np.bool_]:
        """For each entry of the adjacency matrix, whether a packet gets through to its receiver."""
        if situation is None:
            return np.ones(len(self._receivers), np.bool_)
        is_open = ~np.isin(self._receivers, list(situation[0]))
        for a, b in situation[1]:
            for sender, receiver in ((a, b), (b, a)):
                is_open[self._starts[sender] + self._mesh.neighbours[sender].index(receiver)] = False
        return is_open


def _between(firsts: Ints, lasts: Ints) -> Ints:
    """Every number that is in any of these blocks, in order."""
    ends, which = np.unique(lasts, return_inverse=True)
    starts = ends.copy()
    np.minimum.at(starts, which, firsts)
    numbers = ends[:, None] - np.arange(MAX_BLOCK)
    return np.unique(numbers[numbers >= starts[:, None]])
