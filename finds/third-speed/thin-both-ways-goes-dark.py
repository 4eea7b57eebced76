"""F2621: a gateway whose cable carries 0.7 Mbps each way keeps going dark. The manual asks for 0.55.

Written by a model, as tester. `--control` makes only the way down thin. `$PROGRAM` names another release.
"""

import os

from rig import CONTROL, City, main


def story(folder):
    program = os.environ.get("PROGRAM", "lanterncast")
    city = City(folder, [("g0", "hall")], ["g0"], frame_ms=10, program=program)
    city.launch(["g0"], settle_s=3)
    before = city.sent_up("g0")
    city.healthy(5)
    print(f"with nothing failing, the gateway sends {(city.sent_up('g0') - before) * 8e-6 / 5:.2f} Mbps up")
    city.throttle("g0", 0.7, 100 if CONTROL else 0.7, queue_ms=200)
    city.follow("the line has just become thin, which is not judged", 10)
    gap = city.seen("g0", city.follow("it stays so", 40))[0]
    return gap > 3, f"the gateway's own viewer went {gap:.1f} s without a picture"


main(story)
