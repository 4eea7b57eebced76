"""An `apply` that takes itself back has ended the guarantee of an access point that it puts back.

The file removes the roof that feeds dock. Dock's other link is too thin, so the file is taken back.
--control drains that roof instead, which is taken back for the same reason.
"""

import time

from rig import CONTROL, Net, get, main, mesh_of, need, say, wait

LINKS = ["g0-mill", "g0-hall", "mill-dock", "hall-dock"]


def story():
    net = Net(LINKS).launch(3)
    roof = net.parent_of("dock")
    other = "hall" if roof == "mill" else "mill"
    net.order("guarantee", f"at-{roof}", 0.8)
    net.order("notice", "en=First aid is here", f"--at=at-{roof}")

    def guarantees():
        return {each["ap"]: each["least_mbps"] for each in net.status()["guarantees"]}

    need((before := guarantees()) and net.parent_of("dock") == roof, "the guarantee does not stand")
    net.filter((other, "dock", "limit rate over 25 kbytes/second drop"))
    smaller = mesh_of(LINKS)
    smaller["relays"] = [each for each in smaller["relays"] if each["id"] != roof]
    smaller["backhaul"] = [each for each in smaller["backhaul"] if roof not in each["ends"]]
    smaller["access_points"] = [each for each in smaller["access_points"] if each["relay"] != roof]
    began = time.time()
    done = net.order("drain", roof) if CONTROL else net.apply(smaller)
    need("has been taken back" in done.stdout, "it was not taken back")
    wait(lambda: any(each["relay"] == roof for each in get(net.url + "/mesh")["access_points"]), 10, "back")
    time.sleep(20)
    say(net.status()["applying"], net.status()["health"], "notice:", net.notices(roof))
    say("longest waits:", {name: viewer.gap(began) for name, viewer in net.viewers.items()}, net.dark())
    return guarantees() != before, f"guarantees before: {before}; after it was taken back: {guarantees()}"


main(story)
