"""Notices and captions, which travel in the base layer and which /watch does not pass on.

The record counts their bytes with the picture's. So a viewer's picture may be smaller than the record says,
but only while they were ordered, by no more than their words, and no more often than they are repeated.
"""

import json
import random
from dataclasses import replace

import numpy as np

from .record import Record
from .schedule import Schedule

BOARD_BYTES, NOTICE_BYTES, CAPTION_BYTES = 96, 8, 20  # besides their words; a board has a signature
ON_AIR_S = 3  # from an order until the head-end has it
LONGEST_NOTICE_S = 30


def with_notices(seed: int, mesh: dict, schedule: Schedule) -> Schedule:
    """Adds notices, for everywhere or for some places."""
    rng, events = random.Random(f"notices {seed}"), list(schedule.events)
    places = [spot["id"] for spot in mesh["access_points"]]
    for at in range(2, schedule.header["seconds"], 7):
        text = (
            {"en": f"Notice {at}: " + "the gate is shut. " * rng.randrange(8)} if rng.random() < 0.8 else {}
        )
        events.append(
            {"at": at + 0.25, "do": "notice", "text": text, "seconds": rng.randint(2, LONGEST_NOTICE_S)}
        )
        events[-1] |= {"aps": rng.sample(places, 2)} if rng.random() < 0.5 else {}
    return replace(schedule, events=events).in_order()


def draw_captions(seconds: int) -> list[dict]:
    return [{"at": at, "text": {"en": f"Line {at} of the talk"}} for at in range(3, seconds, 3)]


class Sides:
    def __init__(
        self, record: Record, made: np.ndarray, keyframe: np.ndarray, captions: list[tuple[int, dict]]
    ):
        """`made` has each picture's frame, and `captions` the frame in which each line was sent."""
        self._second, self._made, self._keyframes = record.second, made, made[keyframe]
        notices = [event for event in record.events if event["do"] == "notice"]
        self._news = np.sort([*(event["frame"] for event in notices), *(frame for frame, _ in captions)])
        board, self.most_bytes, self._languages = np.zeros((3, len(made)), int)
        for event in notices:
            # A withdrawal is repeated for as long as what it withdrew would have lasted.
            earlier = (e for e in notices if e["frame"] <= event["frame"] and e["text"])
            end = max((e["frame"] + (e["seconds"] + ON_AIR_S) * record.second for e in earlier), default=0)
            words = len(json.dumps([event["text"], event.get("aps")]))
            board[(made >= event["frame"] - ON_AIR_S * record.second) & (made <= end)] += words + NOTICE_BYTES
        self.most_bytes += board + BOARD_BYTES * (board > 0)
        self._has_board = board > 0
        for language in {language for _, text in captions for language in text}:
            longest = np.zeros_like(board)
            for frame, text in (line for line in captions if language in line[1]):
                since = made >= frame - record.second
                longest[since] = longest[since].clip(
                    len((language + text[language]).encode()) + CAPTION_BYTES
                )
            self.most_bytes += longest
            self._languages += longest > 0
        self.most_bytes[keyframe] = 0

    def are_too_many(self, pictures: np.ndarray) -> np.ndarray:
        """For each of these pictures, in order, whether more have had one than the last 5 s had room for.

        Notices are repeated once a second, and each language's caption after a keyframe.
        """
        made, span = self._made[pictures], 5 * self._second
        had = np.arange(1, len(made) + 1) - np.searchsorted(made, made - span, side="right")
        since, until = made - span - ON_AIR_S * self._second, made + ON_AIR_S * self._second
        news = np.searchsorted(self._news, until) - np.searchsorted(self._news, since)
        keyframes = np.searchsorted(self._keyframes, made) - np.searchsorted(self._keyframes, made - span)
        repeats = 6 * self._has_board[pictures] + (keyframes + 1) * self._languages[pictures]
        return had > repeats + news
