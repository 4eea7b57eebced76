"""Real roofs: after `apply` removed a gateway and `setup` added controllers, --new-key-at is refused.

--control removes an ordinary roof in place of the gateway.
"""

import time

from rig import CONTROL, CannotJudge, Net, main, mesh_of, say

LINKS = ["g0-mill", "g1-mill", "mill-dock"]


def story():
    net = Net(first := mesh_of(LINKS, ("g0", "g1")), controllers=1)
    net.launch()
    less = mesh_of(LINKS[:2], ("g0", "g1")) if CONTROL else mesh_of(LINKS[::2])
    if net.apply(less).returncode:
        raise CannotJudge("the apply failed")
    time.sleep(3)
    net.controllers = ["c0", "c1", "c2"]
    net.setup(first)
    codes = []
    for _ in range(2):
        done = net.setup(
            first, "--new-key-at", time.strftime("%FT%TZ", time.gmtime(time.time() + 3600)), check=False
        )
        say("setup --new-key-at: exit", done.returncode, done.stdout.splitlines()[-2:])
        codes.append(done.returncode)
        net.setup(first)
    return any(
        codes
    ), f"the very same command with --new-key-at exits {codes}, before and after one more setup"


main(story)
