"""A network with no emulator: each node keeps its own time, and relays send on a real interface."""
