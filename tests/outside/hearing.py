"""What each relay heard, and so what it could send and decode, from the tables of transmissions alone."""

from collections.abc import Iterator
from itertools import pairwise

import numpy as np

from .airtime import blame
from .backhaul import BOOT_S, arrivals
from .coding import LONGEST_BLOCK, decoded_ticks, undo_xors
from .losses import LossTally
from .record import COVERS, NEVER, Breach, Record, World, stretches, widened

LEAST_BUDGET_SHARE = 0.8
PICTURES_PER_S = 30
GAP_S = 0.3  # pictures that leave the encoder further apart than this are no longer one stream
QUEUE_S = 0.4  # the longest that a picture waits at a running head-end
HEADER_BYTES = 40
FORWARD_SLOTS = 2  # a whole slot lies between hearing a packet and passing it on
THINK_FRAMES = 2
PULLING_S = 0.5  # from the first frame of a mesh until a cable that it drops is out


class Hearing:
    """`ready[relay, k - 1, p]` is the frame from which picture p was decodable with k layers, or NEVER.

    `lives[relay]` has the same for each of its lives alone, after the frame in which that began.
    """

    def __init__(self, record: Record, world: World):
        self._record, self._world = record, world
        table, sent = record.pictures, record.transmissions()
        self._sent, slots = sent, record.radio["slots"]
        self.numbers, column = np.unique(table["picture"], return_inverse=True)
        self.made, self.keyframe = np.zeros(len(self.numbers), int), np.zeros(len(self.numbers), bool)
        self.made[column] = table["frame"]
        self.keyframe[column[table["layer"] == 1]] = table["keyframe"][table["layer"] == 1]
        self.followed = (np.diff(self.numbers, append=NEVER) == 1) & (
            np.diff(self.made, append=NEVER) <= GAP_S * record.second
        )
        self.bytes, self.slots, self._first, self._last = parts = np.full(
            (4, record.top, len(self.numbers)), -1
        )
        for target, name in zip(parts, ("bytes", "slots", "first_seq", "last_seq"), strict=True):
            target[table["layer"] - 1, column] = table[name]

        # A packet leaves by backhaul as its frame ends, and is heard as the frame of its arrival does.
        self._tick = sent["frame"] * slots + np.where(sent["to"] < 0, sent["slot"], slots)
        on_air, arrives = len(record.sent["frame"]), arrivals(record, world)
        self._heard_tick = np.append(self._tick[:on_air], (arrives + 1) * slots - FORWARD_SLOTS)
        self._carried = on_air + np.flatnonzero(arrives < NEVER)
        self._mixed, self._misdescribed = self._xors()
        covered = self._covers(np.flatnonzero(self._mixed & ~self._misdescribed))[1]
        self._seqs = int(max(sent["seq"].max(initial=0), self._last.max(), covered.max(initial=0))) + 2
        self._by_cable = np.full((record.top, self._seqs), NEVER)
        for row in np.argsort(-table["frame"]):
            packets = slice(table["first_seq"][row], table["last_seq"][row] + 1)
            self._by_cable[table["layer"][row] - 1, packets] = table["frame"][row] * record.radio["slots"] - 1
        self.left_head_end = self._left_head_end()
        self._sent_by, self._lost_by = _rows_by_relay(record, sent), _rows_by_relay(record, record.lost)

        self._unheard, self._hasty, self._losses = [], [], LossTally(record, world)
        self._coded, span = sent["seq_from"] >= 0, sent["seq"] - sent["seq_from"]
        self._impossible = self._coded & ((span < 0) | (span >= LONGEST_BLOCK))
        self.just_decoded = np.zeros_like(world.live)  # by relay and frame: it solved a packet within 1 s
        self.ready = np.full((len(record.names), *self.bytes.shape), NEVER)
        self.lives = [[] for _ in record.names]
        for relay in range(len(record.names)):
            self._follow(relay)

    def breaches(self) -> Iterator[Breach]:
        record, world = self._record, self._world
        unheard = np.concatenate(self._unheard)
        at_gateway = record.is_gateway[self._sent["relay"][unheard], self._sent["frame"][unheard]]
        yield from blame(self._sent, "3 sends-what-it-heard", unheard[~at_gateway])
        yield from blame(self._sent, "3 gateway-sends-recorded-pictures", unheard[at_gateway])
        yield from blame(self._sent, "model takes-time-to-forward", np.concatenate(self._hasty))
        yield from blame(self._sent, "model block-size", np.flatnonzero(self._impossible))
        yield from blame(self._sent, "model xor-is-as-listed", np.flatnonzero(self._misdescribed))
        yield from self._losses.breaches()
        if np.count_nonzero(self.bytes >= 0) < len(record.pictures["frame"]):
            yield Breach("2 seq-never-repeats", "two pictures have one number")
        restarts = world.frames_of("restart", world.head_ends[0]) if record.head_ends == 1 else []
        reborn = np.searchsorted(restarts, self.made, side="right")
        reborn += np.cumsum(np.diff(self.numbers, prepend=0) > 1)
        for layer, (first, last) in enumerate(zip(self._first, self._last, strict=True), 1):
            has = first >= 0
            if (first[has][1:] < last[has][:-1] + (np.diff(reborn[has]) > 0)).any():
                yield Breach("2 seq-never-repeats", f"layer {layer}")
            room, sizes = record.radio["slot_bytes"] - HEADER_BYTES, self.bytes[layer - 1, has]
            spare_before = first[has] * room - (sizes.cumsum() - sizes)
            spare_after = (last[has] + 1) * room - sizes.cumsum()
            if (spare_after < np.maximum.accumulate(spare_before)).any():
                yield Breach("model pictures-fit-their-packets", f"layer {layer}")
        made, due = self._counted().sum(), np.diff(self._encoding()).sum() / record.second * PICTURES_PER_S
        if abs(made - due) > GAP_S * PICTURES_PER_S * len(self._encoding()):
            yield Breach("model picture-rate", f"{made} pictures where {due:.0f} were due")

    def budget_shares(self) -> np.ndarray:
        """The part of each layer's rate, as thinned, that the encoder used: by air time, not by picture."""
        record, slots = self._record, self.slots[:, self._counted()]
        own_mbps = record.own_mbps * slots.mean(1, where=slots > 0) / record.whole_slots
        runs = [self.made[(self.made >= start) & (self.made < end)] for start, end in self._encoding()]
        seconds = sum(np.ptp(made) / self._record.second + 1 / PICTURES_PER_S for made in runs if len(made))
        return self.bytes[:, self._counted()].clip(0).sum(1) * 8e-6 / seconds / own_mbps

    def _counted(self):
        return np.searchsorted(self._encoding().ravel(), self.made, side="right") % 2 == 1

    def _encoding(self):
        """The counted stretches of a live head-end. Until a new one's first picture, promise 4 judges it."""
        record, world = self._record, self._world
        encoding = world.head_end_live[: record.last + 1].copy()
        encoding[: record.first] = False
        for change in world.head_end_changes():
            settled = change + (record.head_ends > 1) * record.second  # one that is cut off may go on a while
            encoding[change : self.made[self.made >= settled].min(initial=NEVER)] = False
        return stretches(encoding)

    def _left_head_end(self):
        """By [layer - 1, picture], the latest that the cable, which the record does not show, brought it."""
        record, world, sent = self._record, self._world, self._sent
        latest = self.made + round(QUEUE_S * record.second)
        for paused, resumed in np.concatenate([stretches(world.paused[node]) for node in world.head_ends]):
            latest[(self.made <= paused) & (latest >= paused)] += resumed - paused
        video, on_air = (sent["seq"] >= 0) & (sent["seq_from"] < 0), np.full_like(self._by_cable, NEVER)
        np.minimum.at(on_air, (sent["layer"][video] - 1, sent["seq"][video]), sent["frame"][video])
        aired = np.take_along_axis(on_air, self._last, axis=1)
        latest = np.maximum.accumulate(np.where(aired < NEVER, aired, latest), axis=0)
        return np.minimum(latest, self.made + record.second)

    def _follow(self, relay):
        """A restart empties a relay's memory, so each of its lives is taken alone."""
        record, sent, slots = self._record, self._sent, self._record.radio["slots"]
        heard = np.append(self._receptions(relay), self._carried[sent["to"][self._carried] == relay])
        own = self._sent_by[relay]
        heard, own = (
            rows[(sent["seq"][rows] >= 0) & ~self._impossible[rows] & ~self._misdescribed[rows]]
            for rows in (heard, own)
        )
        for born, gone in pairwise([0, *self._world.frames_of("restart", relay), NEVER]):
            got, gave = (
                rows[(frames >= born) & (frames < gone)]
                for rows, frames in ((heard, self._heard_tick[heard] // slots), (own, sent["frame"][own]))
            )
            if record.is_gateway[relay].all():
                has = self._by_cable
                may_pass_on = may_code = has + 1
            else:
                by_air, has = self._gather(relay, got)
                may_code = (has // slots + THINK_FRAMES) * slots
                may_pass_on = np.minimum(by_air + FORWARD_SLOTS, may_code)
                for start, end in stretches(record.is_gateway[relay]):
                    in_time = self._by_cable < (end + PULLING_S * record.second) * slots
                    fed = np.where(in_time, self._by_cable.clip(start * slots - 1), NEVER)
                    has = np.minimum(has, fed)
                    may_code, may_pass_on = np.minimum([may_code, may_pass_on], fed + 1)
            unheard = self._latest(has, gave) >= self._tick[gave]
            soonest = np.where(
                self._coded[gave], self._latest(may_code, gave), self._latest(may_pass_on, gave)
            )
            self._unheard.append(gave[unheard])
            self._hasty.append(gave[~unheard & (soonest > self._tick[gave]) & (sent["to"][gave] < 0)])
            np.minimum(self.ready[relay], ready := self._decodable(has), out=self.ready[relay])
            self.lives[relay].append((born, self.ready[relay] if (born, gone) == (0, NEVER) else ready))
        self.just_decoded[relay] = widened(self.just_decoded[relay], 0, record.second)

    def _covers(self, rows):
        """The layers and seqs of the packets in these XORs, a line for each. -1 is the layer of none."""
        columns = [self._sent[name][rows] for name in COVERS if len(rows)]
        layers, seqs = np.divmod(np.array(columns, int).reshape(len(COVERS), -1).T, NEVER)
        return layers, seqs * (layers >= 0)

    def _xors(self):
        """Which rows are XORs, and which of them are not 2 to 4 packets, listed under the highest."""
        sent, false = self._sent, np.zeros(len(self._tick), bool)
        rows = np.flatnonzero(mixed := sent[COVERS[0]] >= 0 if COVERS[0] in sent else false.copy())
        layers, seqs = self._covers(rows)
        packets = np.sort(layers * NEVER + seqs)
        false[rows] = (
            (packets[:, -2] < 0)
            | (layers == 0).any(1)
            | ((np.diff(packets) == 0) & (packets[:, 1:] >= 0)).any(1)
            | (packets[:, -1] != sent["layer"][rows] * NEVER + sent["seq"][rows])
            | (sent["seq_from"][rows] >= 0)
        )
        return mixed, false

    def _gather(self, relay, got):
        """By layer and seq, the tick in which its radio had each packet, and in which it had it at all.

        What an XOR gives can help to solve a block, and the reverse.
        """
        sent, got = self._sent, got[np.argsort(self._heard_tick[got], kind="stable")]
        xors, rest = got[self._mixed[got]], got[~self._mixed[got]]
        layers, seqs = self._covers(xors)
        every = np.array(
            [self._heard_tick[rest], *(sent[name][rest] for name in ("layer", "seq", "seq_from"))]
        )
        while True:
            by_air, (tick, layer, seq, _) = np.full_like(self._by_cable, NEVER), every[:, every[3] < 0]
            np.minimum.at(by_air, (layer - 1, seq), tick)
            has = np.minimum(by_air, self._decode(relay, every))
            place = undo_xors(self._tick[xors], layers, seqs, has)
            rows = np.flatnonzero(place >= 0)
            tick, layer, seq = self._tick[xors[rows]], layers[rows, place[rows]], seqs[rows, place[rows]]
            if (has[layer - 1, seq] <= tick).all():
                return by_air, has
            every = np.concatenate([every, [tick, layer, seq, np.full(len(rows), -1)]], axis=1)

    def _latest(self, ticks, rows):
        """For each transmission, the latest `ticks[layer - 1, seq]` of the packets that it is made of."""
        sent = self._sent
        layer, seq = sent["layer"][rows] - 1, sent["seq"][rows]
        latest, coded = ticks[layer, seq], self._coded[rows]
        block = (seq[coded, None] - np.arange(LONGEST_BLOCK)).clip(sent["seq_from"][rows[coded], None])
        latest[coded] = ticks[layer[coded, None], block].max(1)
        layers, seqs = self._covers(rows[mixed := self._mixed[rows]])
        latest[mixed] = ticks[layers.clip(1) - 1, seqs].max(1, where=layers > 0, initial=-1)
        return latest

    def _decode(self, relay, receptions):
        (tick, layers, seq, seq_from), decoded = receptions, np.full_like(self._by_cable, NEVER)
        for layer in np.unique(layers[seq_from >= 0]):
            rows = np.flatnonzero(layers == layer)
            rows = rows[np.argsort(tick[rows], kind="stable")]
            decoded[layer - 1] = decoded_ticks(tick[rows], seq_from[rows], seq[rows], self._seqs)
        self.just_decoded[relay, decoded[decoded < NEVER] // self._record.radio["slots"]] = True
        return decoded

    def _receptions(self, relay):
        record, world, lost = self._record, self._world, self._record.lost
        links = record.link_number[relay]
        rows = np.concatenate([np.arange(0), *(self._sent_by[other] for other in np.flatnonzero(links >= 0))])
        rows = rows[self._sent["to"][rows] < 0]
        frame, link = record.sent["frame"][rows], links[record.sent["relay"][rows]]
        in_reach = world.live[relay, frame] & ~world.cut[link, frame]
        rows, mine = rows[in_reach], self._lost_by[relay]
        lost_tick = lost["frame"][mine] * record.radio["slots"] + lost["slot"][mine]
        missed = np.isin(self._tick[rows], lost_tick)  # two neighbours in one slot would both be lost
        booting, spoke = np.zeros(record.frames, bool), self._sent["frame"][self._sent_by[relay]]
        for restart in self._world.frames_of("restart", relay):
            booting[restart : spoke[spoke > restart].min(initial=restart + BOOT_S * record.second)] = True
        self._losses.add(relay, rows, missed, booting[frame[in_reach]])
        return rows[~missed]

    def _decodable(self, arrival):
        record = self._record
        ready = np.empty_like(self.bytes)
        for layer, (first, last) in enumerate(zip(self._first, self._last, strict=True)):
            bounds = np.column_stack([first.clip(0), last.clip(0) + 1]).ravel()
            whole = np.maximum(
                np.maximum.reduceat(arrival[layer], bounds)[::2] // record.radio["slots"], self.made
            )
            ready[layer] = np.where(
                (first >= 0) & (whole <= self.made + (record.delay or record.second)), whole, NEVER
            )
        ready[:, ~self.keyframe & (np.diff(self.numbers, prepend=-2) != 1)] = NEVER
        # A picture needs the layers below it, and every picture back to its keyframe.
        chain = np.cumsum(self.keyframe) * 2 * NEVER
        return np.maximum.accumulate(np.maximum.accumulate(ready, axis=0) + chain, axis=1) - chain


def _rows_by_relay(record, table):
    order = np.argsort(table["relay"] * NEVER + table["frame"] * record.radio["slots"] + table["slot"])
    return np.split(order, np.searchsorted(table["relay"][order], np.arange(1, len(record.names))))
