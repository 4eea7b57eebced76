"""W2622: on a line of 20 Mbps down and 0.5 up, the page says that no gateway is fed, while all play.

Written by a model, as tester. `--control` gives it 20 each way. `$PROGRAM` names another release.
"""

import os
from collections import Counter

from rig import CONTROL, CannotJudge, City, main


def story(folder):
    program = os.environ.get("PROGRAM", "lanterncast")
    city = City(folder, [("g0", "hall")], ["g0"], frame_ms=10, program=program)
    city.launch(settle_s=3)
    city.healthy(3)
    city.throttle("g0", 20, 20 if CONTROL else 0.5, queue_ms=200)
    since = city.follow("the way up is thin", 25)
    if (gap := max(city.seen(roof, since)[0] for roof in city.watched)) > 1:
        raise CannotJudge(f"a viewer did freeze, for {gap:.1f} s")
    said = Counter(status["health"]["text"] for at, status in city.statuses if at > since)
    wrong = said["No head-end feeds a gateway"] + said["No gateway is live"]
    return wrong > said.total() / 4, f"no viewer waited over {gap:.1f} s, and the page said {dict(said)}"


main(story)
