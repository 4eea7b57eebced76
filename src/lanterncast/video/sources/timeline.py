"""Picture and sound as two independent tracks on one clock, played a tick at a time.

Either may begin late, pause, end early or step in time, and the other goes on: the last picture holds, and
missing sound is silence.

Invariant: a file loses nothing, since it is read until the next tick is known. A live feed waits for neither
track, and is never more than `MAX_BEHIND_S` behind what has come, besides what its sender holds back for
the next picture.
"""

import math
from collections import deque
from collections.abc import Callable
from typing import NamedTuple

from lanterncast.record.shows import Shows
from lanterncast.video.sources.media import SAMPLES_PER_TICK, Moment, Sound, silence
from lanterncast.video.sources.pattern import Picture
from lanterncast.video.stream.captions import Lines
from lanterncast.video.stream.picture import PICTURES_PER_S
from lanterncast.video.stream.slices import SAMPLES_PER_S

MAX_SKEW_S = 1.5
"""How far one track may be stored or sent behind the other."""
MAX_STEP_BACK_S = 0.5
"""A longer step back is a splice. A shorter one is an encoder's jitter."""
JITTER = 0.4
"""Stamps fall on either side of a tick's edge. One within this share of its picture may take the next."""
SOUND_DRIFT_S = 0.05
CUSHION_S = 0.1
"""A live feed is played so long after both tracks have come."""
MAX_BEHIND_S = 2 * MAX_SKEW_S
STANDING_S, STANDING_TICKS = 1.0, 3 * PICTURES_PER_S
"""A live feed that had so much in hand at each of so many ticks skips ahead."""
TOGETHER_TICKS = PICTURES_PER_S // 2
HELD_S, HELD_MEMORY_S = 10.0, 60.0
"""ffmpeg sends no sound until it has the next picture, or has waited so long. Such a pause is allowed for
during the second time."""


class SourceTraits(NamedTuple):
    is_live: bool
    """It comes at its own pace, and cannot be asked to wait."""
    has_picture: bool
    has_sound: bool
    max_step_s: float
    """A longer step forward, of both tracks, is a splice and not a pause."""
    picture_lag_s: float
    """How much of a file's sound may come before the picture that goes with it."""


class _Track:
    def __init__(self) -> None:
        self.origin_s: float | None = None
        """The stamp of time 0."""
        self.last_s = self.end_s = -math.inf
        """Of its newest piece."""


class Timeline:
    def __init__(self, traits: SourceTraits, subtitles_at: Callable[[float], Lines] = lambda _: ()) -> None:
        self._subtitles_at = subtitles_at
        self.ended = False
        """Set it when no more will come."""
        self.picture_lag_s = traits.picture_lag_s
        """Its reader may learn better."""
        self.is_blind = False
        """Set it while packets of pictures come, and give none."""
        self.reach_s = -math.inf
        """The furthest that either track has come."""
        self._unseen_ticks = self._unheard_ticks = 0
        self._last_in_sync_s = 0.0
        """The `reach_s` at which both tracks were last on one clock."""
        self._traits = traits
        self._video, self._audio = _Track(), _Track()
        self._pictures: deque[tuple[int, Picture, float]] = deque()
        """Each between its tick and the origin of its clock."""
        self._shown_origin_s = 0.0
        self._sounds: deque[tuple[int, Sound]] = deque()
        """Each after the number of its first sample."""
        self._shown: Picture | None = None
        self._first_s: dict[bool, float] = {}
        self._tick: int | None = None
        self._last_tick, self._wait_ticks = -math.inf, 0
        self._in_hand_s: deque[float] = deque(maxlen=STANDING_TICKS)
        self._sound_put_off_s = 0.0
        """How much later than its stamps say it is played, because it came too late."""
        self._have_parted = False
        """One track has led by too much. To wait for the other would only bring on the next skip."""
        self._has_run_dry = False
        self._pause_s = self._paused_at_s = 0.0
        """The longest time of late between two pictures, and when that ended."""

    @property
    def is_over(self) -> bool:
        return self.ended and not self._is_ready()

    @property
    def is_full(self) -> bool:
        """Whether its reader should wait."""
        return not self._traits.is_live and self.holds(PICTURES_PER_S)

    def holds(self, ticks: int) -> bool:
        return self._is_known(self.next_tick + ticks)

    @property
    def newest_picture_s(self) -> float:
        """When it is played."""
        return self._video.last_s

    def next_stamp_s(self, first_s: float | None) -> float:
        """Counted on from that stamp of its first piece, or else as the pictures now state it."""
        return self._now_s() + ((self._video.origin_s or 0) if first_s is None else first_s)

    @property
    def has_enough(self) -> bool:
        """Whether a live feed can go on for a moment with no more, and would soon skip ahead if more came."""
        if not self._first_s:
            return False
        return (
            self._flowing_s() > STANDING_S / 2 or self._lead_s() - self._now_s() > MAX_BEHIND_S - STANDING_S
        )

    @property
    def sound_lead_s(self) -> float:
        """How far the sound has come without a picture."""
        return self._audio.end_s - max(self._video.last_s, self._first_s.get(True, 0))

    def place_picture(self, stamp_s: float | None, length_s: float, is_overdue: bool = False) -> int | None:
        """The tick at which to `put_picture`, unless another has it and this one is left out. One that
        was kept from the timeline says nothing of how late the next will come."""
        wait_ticks, time_s = self._wait_ticks, self.place(False, stamp_s, length_s)
        self._wait_ticks = wait_ticks if is_overdue else self._wait_ticks
        ticks = (_tick_of(time_s), _tick_of(time_s + JITTER * min(length_s, 1 / PICTURES_PER_S)))
        return next((tick for tick in ticks if tick > self._last_tick), None)

    def put_picture(self, tick: int, picture: Picture) -> None:
        self._last_tick = tick
        self._pictures.append((tick, picture, self._video.origin_s or 0))

    def add_sound(self, stamp_s: float | None, sound: Sound) -> None:
        time_s = self.place(True, stamp_s, len(sound) / SAMPLES_PER_S)
        self._sounds.append((round(time_s * SAMPLES_PER_S), sound))

    def take(self) -> Moment | Sound | None:
        """The next tick's, unless more must come first. Until the first picture there is only sound."""
        if self._wait_ticks and not self.ended:
            self._wait_ticks -= 1
            return None
        if not self._is_ready():
            self._in_hand_s.clear()
            self._has_run_dry = self._traits.is_live and self._tick is not None
            return None
        was_dry, self._has_run_dry = self._has_run_dry, False
        if was_dry and self._held_s() and not self.ended:  # The next slide may take a little longer.
            self._wait_ticks = _tick_of(MAX_STEP_BACK_S)
            return None
        self._tick = self.next_tick
        if self._traits.is_live:
            self._catch_up()
        tick, shows = self._tick, Shows.PACED
        while self._pictures and self._pictures[0][0] <= tick:
            (_, self._shown, self._shown_origin_s), shows = self._pictures.popleft(), Shows.NEW
        if self._shown is None and self._pictures:
            _, self._shown, self._shown_origin_s = self._pictures[0]
        sound, self._tick = self._sound_at(tick), tick + 1
        is_heard = bool(self._sounds) and self._sounds[0][0] < self._tick * SAMPLES_PER_TICK
        self._unheard_ticks = 0 if is_heard else self._unheard_ticks + 1
        self._unseen_ticks = 0 if shows == Shows.NEW else self._unseen_ticks + 1
        if self._shown is None:
            return sound
        shows = Shows.HELD if self._has_failed() else shows
        stamp_s = tick / PICTURES_PER_S + self._shown_origin_s
        subtitles = self._subtitles_at(stamp_s + 0.5 / PICTURES_PER_S)
        return Moment(self._shown, sound if self._traits.has_sound else None, shows, stamp_s, subtitles)

    def _has_failed(self) -> bool:
        """A picture that stands is a slide, unless its packets go on, or the sound stopped with it."""
        together = len(self._first_s) == 2 and abs(self._unseen_ticks - self._unheard_ticks) < TOGETHER_TICKS
        return self._unseen_ticks > PICTURES_PER_S and (self.is_blind or together)

    def place(self, is_sound: bool, stamp_s: float | None, length_s: float) -> float:
        """When a track's next piece is played, counted from the first piece of either."""
        track, other = (self._audio, self._video) if is_sound else (self._video, self._audio)
        if self._traits.is_live:
            self._reunite()
        origin_s = track.origin_s
        time_s, before_s = self._time_of(track, other, stamp_s), track.end_s
        if track.origin_s != origin_s:
            self._sound_put_off_s = 0
        follows = abs(time_s - before_s) <= (SOUND_DRIFT_S if is_sound else MAX_SKEW_S)
        if is_sound and follows:
            time_s = before_s
        late_s = -math.inf if self._tick is None else self._tick / PICTURES_PER_S - time_s
        unnoticed_s = (1 / SAMPLES_PER_S) if is_sound else (1 / PICTURES_PER_S)
        self._have_parted = self._have_parted and abs(time_s - other.last_s) > MAX_SKEW_S
        if self._traits.is_live and not is_sound and self._is_held_slide(time_s, late_s):
            self._wait_ticks = max(self._wait_ticks, _tick_of(late_s + CUSHION_S))
        elif late_s > (0 if self._have_parted else MAX_SKEW_S):
            time_s += self._put_off_sound(late_s) if is_sound else 0  # Better out of step than silent.
        elif self._traits.is_live and follows and unnoticed_s < late_s:
            self._wait_ticks = max(self._wait_ticks, _tick_of(late_s + CUSHION_S))
        elif self._traits.is_live and is_sound and 0 < min(self._sound_put_off_s, STANDING_S) <= -late_s:
            self._sounds.clear()  # It is catching up.
            time_s += self._put_off_sound(max(late_s, -self._sound_put_off_s))
        if not is_sound and False in self._first_s:
            pause_s = min(time_s - track.last_s, HELD_S)
            if pause_s >= self._pause_s - MAX_STEP_BACK_S or time_s > self._paused_at_s + HELD_MEMORY_S:
                self._pause_s, self._paused_at_s = pause_s, time_s
        track.last_s, track.end_s = time_s, time_s + length_s
        self.reach_s = max(self.reach_s, time_s)
        if is_sound not in self._first_s:  # It may not have been announced.
            self._first_s[is_sound] = time_s
            self._traits = self._traits._replace(**{"has_sound" if is_sound else "has_picture": True})
        if self._traits.is_live and self._unheld_s() - self._now_s() > MAX_BEHIND_S:
            self._skip_to(self._unheld_s() - MAX_SKEW_S)
            self._have_parted, self._wait_ticks = True, 0
        return time_s

    def _reunite(self) -> None:
        """At a splice both tracks step. If only one has, and their stamps are still near, those are true."""
        video, audio = self._video, self._audio
        if video.origin_s is None or audio.origin_s is None or self._sound_put_off_s:
            self._last_in_sync_s = self.reach_s
            return
        late_s = audio.origin_s - video.origin_s  # of the picture
        if abs(late_s) < SOUND_DRIFT_S:
            self._last_in_sync_s = self.reach_s
        is_lasting = min(video.last_s, audio.last_s) > self._last_in_sync_s + MAX_SKEW_S
        if not is_lasting or abs(video.last_s - late_s - audio.last_s) > MAX_BEHIND_S - MAX_STEP_BACK_S:
            return
        if late_s > 0:
            audio.origin_s = video.origin_s
            audio.last_s, audio.end_s = audio.last_s + late_s, audio.end_s + late_s
        else:
            video.origin_s = audio.origin_s
            video.last_s, video.end_s = video.last_s - late_s, video.end_s - late_s

    def _is_held_slide(self, time_s: float, late_s: float) -> bool:
        """Whether it is late although its sender holds the sound back for it. Then the next will be too."""
        is_slide = MAX_STEP_BACK_S < time_s - self._video.last_s <= HELD_S + MAX_SKEW_S
        in_hand_s = self._audio.end_s - self._now_s()
        return is_slide and late_s > CUSHION_S and in_hand_s > max(late_s - MAX_SKEW_S, MAX_SKEW_S)

    def _held_s(self) -> float:
        """For how long the sender may keep its sound back."""
        pause_s = max(self._pause_s, min(self._audio.end_s - self._video.last_s, HELD_S))
        return pause_s if len(self._first_s) == 2 and pause_s > MAX_STEP_BACK_S else 0

    def _unheld_s(self) -> float:
        """How far it has come, but for what was kept back. MPEG-TS gives a picture one more pause late."""
        if not (held_s := self._held_s()):
            return self._lead_s()
        return max(self._video.last_s - held_s, self._audio.end_s - 2 * held_s)

    def _put_off_sound(self, by_s: float) -> float:
        """Returns by how much it has."""
        if self._audio.origin_s is None:
            return 0
        self._audio.origin_s -= by_s
        self._sound_put_off_s += by_s
        return by_s

    def _time_of(self, track: _Track, other: _Track, stamp_s: float | None) -> float:
        """At a splice a track takes the other's new clock, if it has one, and otherwise just goes on."""
        lead_s, now_s = (self._lead_s(), self._now_s()) if self._first_s else (0.0, 0.0)
        next_s = track.end_s if track.end_s >= lead_s - MAX_SKEW_S or self._is_awaited(track) else lead_s
        if stamp_s is None:
            return next_s
        latest_s = lead_s + self._traits.max_step_s
        earliest_s = now_s - (self._traits.max_step_s if self._tick is None else MAX_SKEW_S)
        own_s, shared_s = (
            math.nan if at.origin_s is None else stamp_s - at.origin_s for at in (track, other)
        )
        goes_on = track.last_s - MAX_STEP_BACK_S <= own_s <= latest_s
        if goes_on and (own_s == shared_s or own_s <= track.end_s + MAX_SKEW_S):
            return own_s
        if own_s != shared_s and earliest_s <= shared_s <= latest_s:
            if track is self._audio and abs(shared_s - track.end_s) < 2 * CUSHION_S:
                other.origin_s = stamp_s - track.end_s  # A small step would be heard, and is not seen.
            track.origin_s = other.origin_s
        elif not goes_on:
            track.origin_s = stamp_s - next_s
        return stamp_s - (track.origin_s or 0)

    def _is_awaited(self, track: _Track) -> bool:
        return not self._traits.is_live and track.end_s >= self._now_s()

    def _lead_s(self) -> float:
        return max(self._audio.end_s, self._video.last_s if self._traits.is_live else self._video.end_s)

    def _now_s(self) -> float:
        return self.next_tick / PICTURES_PER_S

    @property
    def next_tick(self) -> int:
        """It begins with the first picture, unless there is sound well before that."""
        if self._tick is not None or not self._first_s:
            return self._tick or 0
        picture_s, sound_s = (self._first_s.get(is_sound, math.inf) for is_sound in (False, True))
        return _tick_of(sound_s if sound_s < picture_s - MAX_STEP_BACK_S else picture_s)

    def _is_ready(self) -> bool:
        if not self._first_s:
            return False
        tick, traits, video_s, audio_s = self.next_tick, self._traits, self._video.end_s, self._audio.end_s
        if self.ended:  # An encoder pads sound to whole packets, and that is not worth a picture.
            end_s = audio_s if audio_s > video_s + 2 * SOUND_DRIFT_S else video_s
            return self._tick is None or tick < round(end_s * PICTURES_PER_S) or bool(self._pictures)
        if not traits.is_live:
            return self._is_known(tick)
        if self._tick is None:
            ends = [video_s] * traits.has_picture + [audio_s] * traits.has_sound
            now_s = self._now_s()
            return min(ends) >= now_s + CUSHION_S or max(ends) >= now_s + MAX_STEP_BACK_S
        return tick < self._last_tick + 1 or (tick + 1) / PICTURES_PER_S <= max(video_s, audio_s)

    def _is_known(self, tick: int) -> bool:
        traits, end_s = self._traits, (tick + 1) / PICTURES_PER_S
        picture = (
            self._last_tick >= tick or self._audio.end_s >= end_s + self.picture_lag_s * traits.has_picture
        )
        sound = self._audio.end_s >= end_s or self._video.last_s >= end_s + MAX_SKEW_S or not traits.has_sound
        return picture and sound

    def _catch_up(self) -> None:
        self._in_hand_s.append(min(self._flowing_s(), self._unheld_s() - self._now_s()))
        if len(self._in_hand_s) == STANDING_TICKS and min(self._in_hand_s) > STANDING_S:
            self._skip_to(self._now_s() + min(self._in_hand_s) - 2 * CUSHION_S)

    def _flowing_s(self) -> float:
        """How much is in hand of each track that has not paused."""
        in_hand_s = (track.last_s - self._now_s() for track in (self._video, self._audio))
        return min((each for each in in_hand_s if each > -MAX_SKEW_S), default=0)

    def _skip_to(self, time_s: float) -> None:
        self._tick = tick = _tick_of(time_s)
        self._in_hand_s.clear()
        while len(self._pictures) > 1 and self._pictures[1][0] <= tick:
            self._pictures.popleft()
        self._drop_sounds_before(tick * SAMPLES_PER_TICK)

    def _drop_sounds_before(self, sample: int) -> None:
        while self._sounds and self._sounds[0][0] + len(self._sounds[0][1]) <= sample:
            self._sounds.popleft()

    def _sound_at(self, tick: int) -> Sound:
        start, sound = tick * SAMPLES_PER_TICK, silence()
        self._drop_sounds_before(start)
        for first, samples in self._sounds:
            if (at := first - start) >= SAMPLES_PER_TICK:
                break
            part = samples[max(-at, 0) : SAMPLES_PER_TICK - at]
            sound[max(at, 0) : max(at, 0) + len(part)] = part
        return sound


def _tick_of(time_s: float) -> int:
    """The boundary is off the middle, where rounded timestamps at 60 a second would flip between ticks."""
    return math.floor(time_s * PICTURES_PER_S + 0.25)
