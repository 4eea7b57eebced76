"""What relays say, written by hand."""

from lanterncast.protocol.messages.cable import LinksFact, LinkState

CLEAR, DOWN = LinkState(0, 200), LinkState(1, 0)


def about(mesh, origin, other, frame, state):
    return LinksFact(origin, frame, mesh.neighbours[origin].index(other), (state,), False)


def page(mesh, origin, frame, *, lost=(), dark=False):
    links = tuple(DOWN if other in lost else CLEAR for other in mesh.neighbours[origin])
    return LinksFact(origin, frame, 0, links, dark)
