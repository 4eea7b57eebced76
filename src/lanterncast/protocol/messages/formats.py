"""The formats that this release speaks. A format is a number for the layout of all that nodes exchange.

The standing orders name the one in use. The leader changes that only on the operator's order, and only once
every node has stated that it speaks the new one (`controller.releases`). Until then a newer release writes
the format in use, so any node can be upgraded or rolled back at any time.

Invariant: a node acts on no commit or slot table whose format it does not speak.

So that it can tell, and can say so, these never change: the greeting, a `Statement`, a packet's header and
stamp, the head of a fact, the fact that states a release, and a chunk up to the first byte of its body.
A commit may gain fields, and keeps those that it has.
"""

FIRST = 1
SPOKEN = range(1, 2)
"""Raise its end with any change to a message, and its start once this release cannot write the old one."""
