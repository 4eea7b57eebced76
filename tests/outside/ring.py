"""A ring of five relays, and ways to tamper with its record."""

import numpy as np

from .verdict import judge

RELAYS = ["gate", "a", "b", "c", "d"]
GATE, B, ROOFS = 0, 2, range(1, 5)
RING = {
    "name": "ring",
    "radio": {"frame_ms": 10, "slots": 120, "slot_bytes": 540, "guard_us": 8, "interference_m": 1200},
    "layers": [{"mbps": 0.4, "slots": 1}, {"mbps": 1.2, "slots": 2}],
    "relays": [{"id": name, "x": 100 * i, "y": 0, "gateway": i == GATE} for i, name in enumerate(RELAYS)],
    "links": [[name, RELAYS[i - 1]] for i, name in enumerate(RELAYS)],
    "access_points": [{"id": f"at-{name}", "relay": name, "asks": 2} for name in RELAYS],
}


def video_row(record, frame=300):
    """A packet of video from a relay that passes on both layers."""
    sent = record.sent
    passed_on = (sent["relay"] != GATE) & (sent["layer"] == 2) & (sent["seq"] >= 0)
    return np.flatnonzero(passed_on & (sent["frame"] >= frame))[0]


def say_served(record, relay, *changes):
    """Each change is a frame, layers and perhaps a picture, which is otherwise the next one due."""
    for frame, layers, *picture in changes:
        row = {"frame": frame, "relay": relay, "layers": layers}
        if record.delay:
            row["picture"] = picture[0] if picture else _next_due(record, relay, frame)
        record.served = {name: np.append(column, row[name]) for name, column in record.served.items()}


def _next_due(record, relay, frame):
    served, pictures, lag = record.served, record.pictures, record.delay
    rows = np.flatnonzero((served["relay"] == relay) & (served["layers"] > 0) & (served["frame"] <= frame))
    if len(rows):
        row = rows[served["frame"][rows].argmax()]
        left = pictures["frame"][pictures["picture"] == served["picture"][row]].min()
        lag = np.minimum(lag, served["frame"][row] - left + (pictures["frame"] - left) // 10)
    return pictures["picture"][pictures["frame"] + lag >= frame].min(initial=pictures["picture"].max())


def befall(record, *events):
    record.events = sorted([*record.events, *events], key=lambda event: event["frame"])


def keep_rows(table, kept):
    table.update({name: column[kept] for name, column in table.items()})


def silence_video(record, start, end):
    sent = record.sent
    keep_rows(sent, (sent["frame"] < start) | (sent["frame"] >= end) | (sent["seq"] < 0))


def stop_the_stream(record, start, end):
    """No video is on the air, and the gateway has none for its own viewers either."""
    silence_video(record, start, end)
    say_served(record, GATE, (start + record.delay, 0), (end + record.delay, record.top))


def clauses_of(record, trial=None):
    return {breach.clause for breach in judge(record, trial)[0]}
