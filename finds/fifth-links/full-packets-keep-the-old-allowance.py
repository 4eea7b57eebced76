"""F2203 again, where slots fill the interface's MTU. By a model.

A street of twelve radio roofs that all see one mast too, which dies. Slots hold 1,490 bytes, the most that an
MTU of 1,500 takes. With `--control` they hold 1,488.
"""

from rig import CONTROL, Net, main, mesh_of, now, option, say

STREET = 12


def story():
    places = [*((n, 0) for n in range(STREET)), (STREET / 2, 3)]
    links = [(n, n + 1) for n in range(STREET - 1)] + [(n, STREET) for n in range(STREET)]
    mesh = mesh_of(places, links, layers=1)
    mesh["radio"]["slot_bytes"] = 1488 if CONTROL else 1490
    net = Net(mesh)
    net.light()
    net.kill(f"r{STREET}")
    began = now()
    net.until(lambda: max(net.gaps(began).values()) > 15, option("--seconds", 90))
    say(net.brief(), "packets in the last 10 s:", net.air.senders(now() - 10))
    return max(net.gaps(began).values()) > 10, f"longest gaps {round(now() - began)} s on: {net.gaps(began)}"


main(story)
