"""The kinds of note. A note's route (`mac.radio`) says how it travels, and its kind what it means."""

CHUNK, WANT_ROWS, LINKS, ASKS, PROBE, CARRIED, RELEASE, FINDING = range(8)
"""The header has room for no more. So facts of the last kind are told apart by their subjects (`facts`)."""
