"""Promise 4 and steady quality: what access points asked for and got, by frame."""

from collections.abc import Iterator

import numpy as np

from .airtime import running_epoch
from .hearing import PICTURES_PER_S, Hearing
from .playout import fed, first_shown, played, skipped
from .record import NEVER, Breach, Record, World, longest, stretches, widened
from .steadiness import even_minutes
from .takeover import BACKDATED_S, standby_may_wait, successors_lost

OUTAGE_S, COLD_START_S, CALM_SETTLE_S, SWITCHES_A_MINUTE = 3, 10, 5, 4
NOTICE_S = 1.2  # a relay may wait this long for a picture before it knows of a break
LONGEST_SLEEP_FRAMES = 12  # a relay may take a packet from its radio, and so hand it over, this much later


class Service:
    """`layers[relay, frame]` is what the relay says that it served, cut down to what it could decode.

    Each break in it is dated from when the next picture was due. `credible` gives the relay time to take
    packets from its radio, and only a claim beyond that is a lie. Viewers whose server was down got nothing.

    `made[relay, frame]` is when the picture that viewers then had left the encoder, `due[relay, picture]`
    the reverse, `by_picture` the layers by that frame, and `starved` is darkness that no buffer hides.
    Without a delay they follow the air.
    """

    def __init__(self, record: Record, world: World, hearing: Hearing):
        self._record, self._world = record, world
        claimed, self.unreported = self._claims()
        relays = range(len(claimed))
        self.made = np.tile(np.arange(record.frames, dtype=np.int32), (len(claimed), 1))
        self.due = np.tile(hearing.made.clip(0, record.frames - 1), (len(claimed), 1))
        if record.delay:
            possible = np.array([self._play(hearing, relay) for relay in relays]).swapaxes(0, 1)
            self.starved = ~np.array([fed(record, world, hearing, relay) for relay in relays])
        else:
            slacks = (0, LONGEST_SLEEP_FRAMES + 1)
            possible = [[self._possible(hearing, relay, slack) for relay in relays] for slack in slacks]
        self.received, credible = np.minimum(claimed, possible)
        self._false_claims = (claimed > credible) & ~self.unreported
        serving = np.ones(claimed.shape, bool)
        for line in record.unserved:
            serving[[record.index[name] for name in line["relays"]], line["frame"] :] = not line["unserved"]
        self.layers, self.credible = self.received * serving, credible * serving
        self.claimed, self.dark = claimed, self.layers == 0
        if record.delay:
            newest = (np.searchsorted(hearing.made, np.arange(record.frames), side="right") - 1).clip(0)
            self.by_picture = (np.take_along_axis(self.received, self.due, axis=1) * (self.due >= 0))[
                :, newest
            ]
        else:
            self.starved, self.by_picture = self.received == 0, self.received
        self.excused = self._excused()
        self.owed = world.reachable & ~self.excused
        self.owed[:, record.last + 1 :] = False
        self.changes = {ap: [] for ap in record.home}  # (frame, scripted or real, counts)
        for kind, rows in enumerate(
            ([e for e in record.events if e["do"] == "viewers"], record.real_viewers)
        ):
            for row in rows:
                self.changes[row["ap"]].append((row["frame"], kind, row["counts"]))
        for stay in (stay for stay in record.stays if stay.get("removed")):
            self.changes[stay["id"]].append((stay["end"], 0, [0] * record.top))
            self.changes[stay["id"]].sort(key=lambda change: change[0])

    def breaches(self) -> Iterator[Breach]:
        record = self._record
        for relay in np.flatnonzero(self._false_claims.any(1)):
            where = stretches(self._false_claims[relay])[:3].tolist()
            yield Breach("3 serves-what-it-heard", f"{record.names[relay]} in frames {where}")
        if record.first > COLD_START_S * record.second:
            yield Breach("4 cold-start", f"the run began to count in frame {record.first}")
        for relay in sorted(set(record.home.values())):
            dark = self.owed[relay] & self.dark[relay]
            if dark[max(0, record.first - round(NOTICE_S * record.second)) : record.first + 1].all():
                yield Breach("4 cold-start", f"{record.names[relay]} is dark in the first counted frame")
            for start, end in stretches(dark):
                if end - start > OUTAGE_S * record.second and (start or end > COLD_START_S * record.second):
                    yield Breach("4 base-in-3-s", f"{record.names[relay]} is dark in frames {start} to {end}")
            for start, end in self._starvations(relay, self.owed) if record.delay else ():
                if end - start > OUTAGE_S * record.second:
                    yield Breach("4 starvation", f"{record.names[relay]} in frames {start} to {end}")
        settle_s = CALM_SETTLE_S + record.delay / record.second
        calm, settled = self._world.calm(settle_s), self._world.settled(settle_s)
        in_touch = self._world.reachable_for(settle_s)
        for spot in record.stays:
            switches = self.unasked_switches(spot)
            switches = switches[in_touch[record.index[spot["relay"]], switches]]
            for clause, during in (("steady-quality", calm), ("steady-quality-on-lossy-links", settled)):
                if self._too_many(spot, frames := switches[during[switches]]):
                    yield Breach(
                        clause, f"{spot['id']}, {len(frames)} times from frames {frames[:6].tolist()}"
                    )
                    break

    def _too_many(self, spot, frames):
        too_many, record = self.most_in_a_minute(frames) > SWITCHES_A_MINUTE, self._record
        if not (too_many and record.delay):
            return too_many
        return any(
            self.most_in_a_minute(frames[(frames >= start) & (frames < end)]) > SWITCHES_A_MINUTE
            for start, end in even_minutes(record, self._world, record.index[spot["relay"]])
        )

    def _starvations(self, relay, during):
        """All but the one that launch allows."""
        spans = stretches((during[relay] & self.starved[relay])[: self._record.last + 1])
        return spans[(spans[:, 0] > 0) | (spans[:, 1] > COLD_START_S * self._record.second)]

    def longest_starvation_s(self, during: np.ndarray) -> float:
        record = self._record
        spans = np.concatenate([self._starvations(relay, during) for relay in set(record.home.values())])
        return np.diff(spans[spans[:, 1] > record.first]).max(initial=0) / record.second

    def _play(self, hearing, relay):
        """The layers that it could have played, and the same with time to date a break."""
        record = self._record
        shown, possible = played(record, self._world, hearing, relay)
        frames = np.flatnonzero(shown >= 0)
        self.made[relay, frames], self.due[relay] = hearing.made[shown[frames]], -1
        pictures, firsts = np.unique(shown[frames], return_index=True)
        self.due[relay, pictures] = frames[firsts]
        more = (widened(possible > below, 0, LONGEST_SLEEP_FRAMES + 1) for below in range(record.top))
        unplayed, unowned = skipped(record, self._world, hearing, relay, shown)
        return possible * ~unplayed, sum(more).astype(np.int8) * ~unowned

    def longest_outage_s(self, during: np.ndarray) -> float:
        record = self._record
        dark = (during & self.dark)[:, record.first : record.last + 1]
        return max(longest(dark[relay])[0] for relay in set(record.home.values())) / record.second

    def viewers(self, ap: str) -> np.ndarray:
        """[scripted or real, layers that they can use - 1, frame]"""
        counts = np.zeros((2, self._record.top, self._record.frames), np.int32)
        for frame, kind, row in self.changes[ap]:
            counts[kind, :, frame:] = np.array(row)[:, None]
        return counts

    def asks(self, spot: dict) -> np.ndarray:
        most = (self.viewers(spot["id"]).any(0) * np.arange(1, self._record.top + 1)[:, None]).max(0)
        return np.where(most > 0, most, spot["asks"])

    def unasked_switches(self, spot: dict) -> np.ndarray:
        """Frames of changes, while reachable, that neither follow the ask nor first climb toward it."""
        record, asks, relay = self._record, self.asks(spot), self._record.index[spot["relay"]]
        gets = np.minimum(asks, self.layers[relay])
        found, best = [], gets[record.first]
        for frame in np.flatnonzero(np.diff(gets) | np.diff(asks)) + 1:
            if not record.first < frame <= record.last:
                continue
            had = gets[frame - 1]
            if asks[frame] > asks[frame - 1]:
                best = had
            stays = spot.get("start", 0) < frame < spot.get("end", NEVER)
            if stays and (gets[frame] < min(had, asks[frame]) or had < gets[frame] <= best):
                found.append(frame)
            best = max(best, gets[frame])
        return np.array([frame for frame in found if self._world.reachable[relay, frame]], int)

    def most_in_a_minute(self, frames: np.ndarray) -> int:
        ends = np.searchsorted(frames, frames + 60 * self._record.second)
        return int((ends - np.arange(len(frames))).max(initial=0))

    def _claims(self):
        """Also the frames in which the relay had no chance to correct its claim."""
        record, world, served = self._record, self._world, self._record.served
        claimed = np.zeros(world.live.shape, np.int8)
        unchecked, notice = np.zeros(claimed.shape, bool), round(NOTICE_S * record.second)
        for relay in range(len(claimed)):
            mine = served["relay"] == relay
            # A real process can write one more row after the frame of its kill.
            rows = [(frame, 0) for verb in ("kill", "restart") for frame in world.frames_of(verb, relay)]
            rows += zip(served["frame"][mine].tolist(), served["layers"][mine].tolist(), strict=True)
            for frame, layers in sorted(rows, key=lambda row: row[0]):
                claimed[relay, frame:] = layers
            for stopped in world.frames_of("kill", relay) + world.frames_of("pause", relay):
                unchecked[relay, max(0, stopped - notice) : stopped] = True
            for resumed in world.frames_of("resume", relay):
                corrected = min((f for f, _ in rows if f >= resumed), default=NEVER)
                unchecked[relay, resumed : min(corrected, resumed + notice)] = True
        unchecked[:, -notice:] = True
        return claimed * world.live, unchecked

    def _possible(self, hearing, relay, slack_frames):
        """A picture holds until the next if that one is good too, and otherwise until the next was due."""
        frames, possible = self._record.frames, np.zeros(self._record.frames, np.int8)
        interval_frames = -(-self._record.second // PICTURES_PER_S)
        restarts = self._world.frames_of("restart", relay)
        for below, (arrival, cabled) in enumerate(
            zip(hearing.ready[relay], hearing.left_head_end, strict=True)
        ):
            good, following = arrival < NEVER, np.append(arrival[1:], NEVER)
            lives = np.searchsorted(restarts, [arrival, following], side="right")
            unbroken = (following < NEVER) & hearing.followed & (lives[0] == lives[1])
            latest = cabled if self._record.gateway[relay] else arrival
            if slack_frames:  # a real code may have solved it later than the best one could
                solved = hearing.just_decoded[relay, arrival.clip(0, frames - 1)]
                latest = np.where(solved, hearing.made + self._record.second - slack_frames, 0).clip(latest)
            until = np.maximum(latest + interval_frames + slack_frames, np.where(unbroken, following, 0))
            edges = [
                np.bincount(edge[good].clip(0, frames), minlength=frames + 1) for edge in (arrival, until)
            ]
            possible += (np.cumsum(edges[0] - edges[1])[:frames] > 0) & (possible == below)
        return possible

    def _excused(self):
        """Without a majority, a relay may wait if the head-end is new, or only a new plan could feed it.

        Neither the running plan nor its rescue is new. A lone head-end can learn that from the gateways.
        """
        record, world = self._record, self._world
        excused, running = np.zeros_like(world.live), running_epoch(record)
        for start, end in world.spans((np.flatnonzero(np.diff(running)) + 1).tolist()):
            if not world.majority[start] and running[start] in record.plans:
                plans = [record.plans[running[start]], *record.rescue_of(running[start])]
                drained = record.marked((running[start] - 1) | 1)
                ways = ((record.layers_by_way(plan) > 0) & record.by_way(~drained) for plan in plans)
                fed = [world.reached(start, sends) for sends in ways]
                excused[:, start:end] = ~np.any(fed, 0)[:, None]
        waits = head_end_is_new(record, world, self.received) & ~world.majority
        if record.head_ends == 1 and record.has_rescues:
            waits &= ~self._gateways_remember()
        excused |= waits | standby_may_wait(record, world, self.received)
        for first, second in successors_lost(record, world):
            for relay, row in enumerate(self.starved):
                for start, _ in stretches(row):
                    excused[relay, start:second] |= start >= first - BACKDATED_S * record.second
        return excused

    def _gateways_remember(self):
        """By frame: each is live and cabled, and has had video by its cable since it last started."""
        world, remember = self._world, np.ones(self._record.frames, bool)
        for gateway in np.flatnonzero(self._record.gateway):
            there = world.live[gateway] & world.cabled[gateway]
            fed = there & (self.received[gateway] > 0)
            for start in [0, *world.frames_of("restart", gateway)]:
                there[start : start + np.flatnonzero(fed[start:]).min(initial=NEVER)] = False
            is_one, second = self._record.is_gateway[gateway], self._record.second
            for start in (start for start, _ in stretches(is_one) if start):  # at first it is fed by radio
                whole = (a + second for a, b in stretches(fed[start:]) if b - a > second)
                there[start : start + min(whole, default=NEVER)] = False
            remember &= there | ~is_one
        return remember


def head_end_is_new(record: Record, world: World, received: np.ndarray) -> np.ndarray:
    """By frame, whether every live head-end has been started, but none of its video has shown since.

    Beside another live head-end, only video from a time with a majority counts: until then it may wait.
    """
    new = np.zeros_like(world.head_end_up)
    for number, node in enumerate(world.head_ends):
        may_start = world.majority | ~np.delete(world.head_end_up, number, 0).any(0)
        for restart in [0, *world.frames_of("restart", node)]:
            since = restart + np.flatnonzero(may_start[restart:]).min(initial=NEVER)
            new[number, restart : first_shown(record, received, since)] = True
    return new.any(0) & (new | ~world.head_end_up).all(0)
