"""Who heard which video packet when, and that nobody sent one before hearing it.

A packet reaches every live neighbour over every uncut link, unless `lost` says otherwise. Gateways have
whatever the head-end has made. Each packet is followed until nobody has sent it for `KEEP_S`; after that a
relay is only known to have heard nothing newer than its `_newest_forgotten`.
"""

import numpy as np
from numpy.typing import NDArray

from lanterncast.audit.history import History, Situation
from lanterncast.audit.pictures import SEQ_BITS, Pictures, packet_keys
from lanterncast.audit.report import Clause, Findings
from lanterncast.audit.spans import FOREVER, lasting
from lanterncast.audit.tables import Ints, Rows
from lanterncast.audit.window import Sent, within
from lanterncast.model.mesh import Mesh
from lanterncast.model.native import native

KEEP_S = 5.0

Frames = NDArray[np.int32]


class Hearing:
    def __init__(
        self, mesh: Mesh, history: History, pictures: Pictures, from_frame: int, findings: Findings
    ) -> None:
        self._mesh, self._history, self._pictures, self._findings = mesh, history, pictures, findings
        self.gateway = np.array([site.gateway for site in mesh.relays])
        self.keys = np.empty(0, np.int64)
        """The packets being followed, sorted."""
        self.heard: Frames = np.empty((0, len(mesh.relays)), np.int32)
        """For each of them and each relay, the frame in which it was first heard, or FOREVER."""
        self._last_sent = np.empty(0, np.int64)
        self._newest_forgotten = np.zeros((len(mesh.layers) + 1, len(mesh.relays)), np.int64)
        self._newest_forgotten[1:] = pictures.newest_keys(from_frame)[:, None]
        self._starts = mesh.adjacency.indptr.astype(np.int64)
        self._receivers = mesh.adjacency.indices.astype(np.int64)

    def check(self, sent: Sent, lost: Rows) -> None:
        rows = np.flatnonzero((sent.seq >= 0) & (sent.layer > 0))
        frame, relay = sent.frame[rows], sent.relay[rows]
        key = packet_keys(sent.layer[rows], sent.seq[rows])
        covered = np.where(sent.seq_from[rows] >= 0, (sent.seq - sent.seq_from)[rows].clip(0), 0)
        self._follow(key, sent.frame[0])
        packet = np.searchsorted(self.keys, key)
        self._last_sent[packet] = frame
        sending = self._sendings(frame, sent.slot[rows], relay)
        lost_sending, lost_relay = self._sorted_losses(lost)
        losses = np.searchsorted(lost_sending, sending)
        had = np.empty(len(rows), np.bool_)
        for start, end, situation in lasting(self._history.situations):
            part = slice(*np.searchsorted(frame, (start, end)))
            if part.start < part.stop:
                had[part] = _play(
                    (frame[part], relay[part], packet[part], covered[part], sending[part], losses[part]),
                    (lost_sending, lost_relay),
                    (self._starts, self._receivers, self._open_links(situation)),
                    self.keys,
                    self.heard,
                )
        doubtful = np.flatnonzero(~had | self.gateway[relay])
        rows = rows[doubtful[~self._had_otherwise(key[doubtful], frame[doubtful], relay[doubtful])]]
        sent.report(self._findings, Clause.UNHEARD, rows, lambda row: self._describe(sent, row))

    def _had_otherwise(self, key: Ints, frame: Ints, relay: Ints) -> NDArray[np.bool_]:
        """By cable, or heard so long ago that it is no longer followed."""
        from_cable = self._pictures.existed(key, frame)
        return np.where(
            self.gateway[relay], from_cable, key <= self._newest_forgotten[key >> SEQ_BITS, relay]
        )

    def _describe(self, sent: Sent, row: int) -> str:
        why = "the head-end had not made it" if self.gateway[sent.relay[row]] else "it had not heard it"
        return f"sent seq {sent.seq[row]} of layer {sent.layer[row]} in slot {sent.slot[row]}, but {why}"

    def _follow(self, keys: Ints, frame: int) -> None:
        """Makes room for these packets, and forgets those that have long been off the air."""
        stale = self._last_sent < frame - self._mesh.radio.frames(KEEP_S)
        for layer in np.unique(self.keys[stale] >> SEQ_BITS):
            newest_first = np.flatnonzero(stale & (self.keys >> SEQ_BITS == layer))[::-1]
            heard = self.heard[newest_first] < FOREVER
            newest = np.where(heard.any(axis=0), self.keys[newest_first][heard.argmax(axis=0)], 0)
            np.maximum(self._newest_forgotten[layer], newest, out=self._newest_forgotten[layer])
        kept = np.flatnonzero(~stale)
        merged = np.union1d(self.keys[kept], np.unique(keys))
        moved = np.searchsorted(merged, self.keys[kept])
        heard_frames = np.full((len(merged), len(self.gateway)), FOREVER, np.int32)
        last_sent = np.zeros(len(merged), np.int64)
        heard_frames[moved], last_sent[moved] = self.heard[kept], self._last_sent[kept]
        self.keys, self.heard, self._last_sent = merged, heard_frames, last_sent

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

    def _open_links(self, situation: Situation) -> NDArray[np.bool_]:
        """For each entry of the adjacency matrix, whether a packet gets through to its receiver."""
        is_open = ~np.isin(self._receivers, list(situation.down_relays))
        for a, b in situation.cut:
            for sender, receiver in ((a, b), (b, a)):
                is_open[self._starts[sender] + self._mesh.neighbours[sender].index(receiver)] = False
        return is_open


@native
def _play(
    sent: tuple[Ints, Ints, Ints, Ints, Ints, Ints],
    lost: tuple[Ints, Ints],
    links: tuple[Ints, Ints, NDArray[np.bool_]],
    keys: Ints,
    heard: Frames,
) -> NDArray[np.bool_]:
    """Delivers each transmission, and returns whether its sender had already heard all that it holds.

    A coded packet also covers some packets before its own. It gives a receiver the one that it lacks.
    """
    frame, relay, packet, covered, sending, losses = sent
    lost_sending, lost_relay = lost
    starts, receivers, is_open = links
    had = np.empty(len(frame), np.bool_)
    deaf_to = np.full(heard.shape[1], -1)
    for row in range(len(frame)):
        sender, last = relay[row], packet[row]
        first = max(last - covered[row], 0)
        had[row] = keys[last] - keys[first] == covered[row]
        for held in range(first, last + 1):
            had[row] &= heard[held, sender] < FOREVER
        loss = losses[row]
        while loss < len(lost_sending) and lost_sending[loss] == sending[row]:
            deaf_to[lost_relay[loss]] = row
            loss += 1
        for entry in range(starts[sender], starts[sender + 1]):
            receiver = receivers[entry]
            if is_open[entry] and deaf_to[receiver] != row:
                lacking, lacked = 0, last
                for held in range(first, last + 1):
                    if heard[held, receiver] == FOREVER:
                        lacking, lacked = lacking + 1, held
                if lacking == 1:
                    heard[lacked, receiver] = frame[row]
    return had
