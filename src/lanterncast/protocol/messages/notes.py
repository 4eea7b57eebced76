"""The kinds of note. A note's route (`mac.radio`) says how it travels, and its kind what it means."""

CHUNK, WANT_ROWS, LINKS, ASKS, PROBE, CARRIED, RELEASE = range(7)
