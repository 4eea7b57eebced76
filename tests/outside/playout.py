"""With a delay: which picture a relay says that its viewers have in each frame, and when it starved."""

import numpy as np

from .airtime import first_aired
from .hearing import GAP_S, PICTURES_PER_S, PULLING_S, Hearing
from .record import NEVER, Record, World, stretches, widened

EASING, ROUNDING_FRAMES, UNBROKEN_S = 10, 1, 1


def played(record: Record, world: World, hearing: Hearing, relay: int) -> tuple[np.ndarray, np.ndarray]:
    """By frame: the picture, or -1; and the layers with which that was decodable when it was due."""
    shown, possible = np.full(record.frames, -1), np.zeros(record.frames, np.int8)
    mine = np.flatnonzero(record.served["relay"] == relay)
    mine = mine[np.argsort(record.served["frame"][mine], kind="stable")]
    starts, layers, numbers = (record.served[name][mine] for name in ("frame", "layers", "picture"))
    kills, interval = np.array(world.frames_of("kill", relay), int), -(-record.second // PICTURES_PER_S)
    ends, firsts = np.append(starts[1:], record.frames), np.searchsorted(hearing.numbers, numbers)
    known = np.isin(numbers, hearing.numbers)
    for row in np.flatnonzero((layers > 0) & known):
        start, first = starts[row], firsts[row]
        if not 0 <= (lag := start - hearing.made[first]) <= record.delay + ROUNDING_FRAMES:
            continue
        frames = np.arange(start, min(ends[row], kills[kills > start].min(initial=record.frames)))
        made = hearing.made[first:]
        due = made + np.minimum(record.delay, lag + (made - made[0]) // EASING)
        until = np.where(hearing.followed[first:], np.append(due[1:], NEVER), due + interval)
        place = np.searchsorted(due, frames, side="right") - 1
        if known[row + 1 : row + 2].any():  # the next row speaks for the pictures from its own on
            place = place.clip(max=firsts[row + 1] - first - 1)
        until[until + ROUNDING_FRAMES == ends[row]] += ROUNDING_FRAMES
        seen_before = shown[kills[kills <= start].max(initial=0) : start].max(initial=-1)
        fresh = (place >= 0) & (frames < until[place]) & (first + place > seen_before)
        frames, place = frames[fresh], place[fresh]
        ready = [ready for born, ready in hearing.lives[relay] if born <= start][-1]
        shown[frames], possible[frames] = first + place, (ready[:, first + place] <= due[place]).sum(0)
    return shown, possible


def skipped(record: Record, world: World, hearing: Hearing, relay: int, shown: np.ndarray):
    """By frame: in place of pictures that it left out to play sooner, though it was not restarted or cut off;
    and the same, where it had not even been dark for a second.
    """
    found, interval = np.zeros((2, record.frames), bool), -(-record.second // PICTURES_PER_S)
    frames, away = np.flatnonzero(shown >= 0), ~world.reachable[relay] | world.struck[relay]
    for killed in world.frames_of("kill", world.head_ends[0]) if record.head_ends == 1 else ():
        away[killed : killed + 1] = True  # even if it is restarted in the same frame
    for place in np.flatnonzero(np.diff(shown[frames]) > 1):
        broke, back = frames[place] + 1, frames[place + 1]
        made = hearing.made[shown[broke - 1] + 1 : shown[back] + 1]
        old_lag = np.argmax(shown == shown[broke - 1]) - hearing.made[shown[broke - 1]]
        length = np.diff(made[made >= back - old_lag]).clip(max=interval).sum()
        was_away = away[max(0, broke - record.delay) : back].any()
        if made[-1] - interval > back - old_lag and not was_away:
            found[: 1 + (back - broke < record.second - interval), back : back + length] = True
    return found


def fed(record: Record, world: World, hearing: Hearing, relay: int) -> np.ndarray:
    """By frame, whether base pictures keep coming in time, from one that began an unbroken second of them.

    It is no shorter a second for being cut off by the record's end, or by becoming unreachable.
    A cable that may already have been pulled puts off no starvation.
    """
    second, edges = UNBROKEN_S * record.second, np.zeros(record.frames + 1, int)
    gone = ~world.reachable[relay]
    gone[-record.second - 1 :] = True
    no_chance, places = widened(gone, second - 1, 0), np.arange(len(hearing.made))
    for _, (done, *_) in hearing.lives[relay]:
        good = done < NEVER
        goes_on = good & hearing.followed & np.append(good[1:], False)
        last = np.minimum.accumulate(np.where(goes_on, NEVER, places)[::-1])[::-1]
        begins = hearing.made[last] - hearing.made >= second - -(-record.second // PICTURES_PER_S)
        begins |= no_chance[done.clip(0, record.frames - 1)]
        prompt = goes_on & (abs(np.diff(done, append=NEVER)) <= GAP_S * record.second)
        counts = good & begins[np.maximum.accumulate(places * ~np.append(False, prompt[:-1]))]
        pairs = np.sort([done, np.where(prompt, np.append(done[1:], 0), done + 1)], axis=0)[:, counts]
        for edge, step in zip(pairs.clip(0, record.frames), (1, -1), strict=True):
            np.add.at(edges, edge, step)
    found = edges.cumsum()[:-1] > 0
    for _, dropped in stretches(record.is_gateway[relay]):
        unsure = found[dropped : dropped + round(PULLING_S * record.second) + 2 + ROUNDING_FRAMES]
        unsure[: np.flatnonzero(~unsure).max(initial=0)] = False
    return found


def first_shown(record: Record, received: np.ndarray, since: int) -> int:
    """When video that was made from that frame on is first on the air, or surely served, as by a gateway."""
    served = np.flatnonzero(received.any(0))
    stale = since + (record.delay or record.second) + GAP_S * record.second
    return min(first_aired(record, since), served[served >= stale].min(initial=NEVER))
