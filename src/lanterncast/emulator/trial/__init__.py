"""A small network with no emulator, tried on one machine: each node is in a network namespace of its own."""
