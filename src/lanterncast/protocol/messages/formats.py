"""The formats that this release speaks. A format is a number for the layout of all that nodes exchange.

The standing orders name the one in use. The leader changes that only on the operator's order, and only once
every node has stated that it speaks the new one (`controller.releases`). Until then a newer release writes
the format in use, so any node can be upgraded or rolled back at any time. A new network begins in the newest.
The emulator, whose nodes are all of one release, uses no other.

Invariant: a node acts on no commit or slot table whose format it does not speak.

So that it can tell, and can say so, these never change: the greeting, a `Statement`, a packet's header and
stamp, the head of a fact, the fact that states a release, and a chunk up to the first byte of its body.

A message may gain fields, and keeps those that it has. A new field has a default, and keeps it while an older
format is in use. In what is signed it must also be left out at that default, since a reader checks the
signature over its own encoding (`signing`). A `Commit` may gain a field as it is. Any other signed structure
needs `omit_defaults`, or a default of `msgspec.UNSET`, and one that is `array_like` cannot gain any.
tests/released/test_format_1.py holds this release to what 0.5.0 wrote.
"""

FIRST, SECOND = 1, 2
"""Those that 0.5.0 and 0.6.0 brought."""
SPOKEN = range(FIRST, SECOND + 1)
"""Raise its end with any change to a message, and its start once this release cannot write the old one."""
