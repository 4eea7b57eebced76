"""W2421: a roof whose link has died only on the way up plays on, and the page states that it is dark.

Two roofs over IP. Nothing from b reaches g, and all from g reaches b. --control leaves the link whole.
The tester is a model.
"""

import time
import urllib.request

from rig import CONTROL, PORT, CannotJudge, City, main


def counter():
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    lines = opener.open(f"http://127.0.0.1:{PORT + 1}/metrics", timeout=3).read().decode().splitlines()
    return sum(float(line.split()[-1]) for line in lines if line.startswith("lanterncast_dark_seconds_total"))


def story(folder):
    city = City(folder, [("g", "b")], ["g"], plain=(), imported=True)
    city.launch(settle_s=5)
    city.healthy(3)
    before = city.statuses[-1][1]["dark_ap_s"]
    city.wire("b", "g", one_way=True, loss=0 if CONTROL else 1)
    since = city.follow("the way up is dead", 20)
    gap_s, _, mbps = city.seen("b", since)
    status = city.statuses[-1][1]
    if gap_s > 1:
        raise CannotJudge(f"viewers at b did wait, for {gap_s:.1f} s")
    counted_s = status["dark_ap_s"] - before
    said = city.page()
    city.wire("b", "g")
    city.follow("mended", 5)
    counted, since = counter(), time.monotonic()
    city.wire("g", "b", loss=1)
    time.sleep(10)
    city.wire("g", "b")
    city.follow("mended after a real cut of 10 s", 6)
    print(f"a real outage of {city.seen('b', since)[0]:.1f} s added {counter() - counted:.1f} s in /metrics")
    return status["dark_access_points"] > 0, (
        f"b played {mbps:.1f} Mbps, with no gap over {gap_s:.1f} s; the page counted {counted_s:.1f} s "
        f"of darkness, and {status.get('unknown_access_points')} as not known; {said}"
    )


main(story)
