"""F2620: on real roofs, a gateway that has only its cable and its own viewers crashes for ever.

Written by a model, as tester. `--control` gives that gateway a link. `$PROGRAM` names another release.
"""

import os
import time

from rig import CONTROL, City, main


def story(folder):
    links = [("g0", "hall"), *[("g1", "hall")] * CONTROL]
    city = City(folder, links, ["g0", "g1"], program=os.environ.get("PROGRAM", "lanterncast"))
    city.launch(["g0", "hall"], settle_s=0)
    city.watch("g1")
    time.sleep(5)
    since = city.follow("nothing fails", 5)
    deaths = (folder / "g1.log").read_text().count("starts again: it died")
    gap, pictures, _ = city.seen("g1", since)
    return gap > 3, f"g1's viewer got {pictures:.0f} pictures a second, and its relay died {deaths} times"


main(story)
