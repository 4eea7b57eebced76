"""The rig of finds/second-orders, and the steps that these scripts share. The tester is a model."""

import json
import shutil
import sys
import threading
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "second-orders"))

from rig import CONTROL, Net, get, main, need, say, wait

__all__ = ["CONTROL", "Net", "get", "main", "need", "say", "wait"]

DIAMOND = ["g0-mill", "g0-hall", "mill-dock", "hall-dock"]
LOSSY, THIN = "numgen random mod 100 < 15 drop", "limit rate over 20 kbytes/second drop"


def ways_to_dock(net):
    """Returns the roof that feeds it, and the other."""
    return ("mill", "hall") if net.parent_of("dock") == "mill" else ("hall", "mill")


def without(mesh, *gone):
    """Each is a roof, or a link such as `mill-dock`."""
    links = [set(each.split("-")) for each in gone]
    return mesh | {
        "relays": [each for each in mesh["relays"] if each["id"] not in gone],
        "backhaul": [each for each in mesh["backhaul"] if not any(it <= set(each["ends"]) for it in links)],
        "access_points": [each for each in mesh["access_points"] if each["relay"] not in gone],
    }


def filed(name, mesh):
    Path(name).write_text(json.dumps(mesh))
    return name


def meanwhile(net, *words, **more):
    """Gives an order from another terminal. The list gets its outcome."""
    done = []
    threading.Thread(target=lambda: done.append(net.order(*words, **more)), daemon=True).start()
    return done


def must(net, *words, **more):
    need(not (done := net.order(*words, **more)).returncode, f"`{words[0]}` failed")
    return done


def darkness(net, roof, seconds=20):
    began = time.time()
    time.sleep(seconds)
    status = net.status()
    say(status["health"]["text"], "| drained:", net.drained(), "| taken back:", status["taken_back"])
    return net.viewers[roof].dark_s(began)


def stop_head_end_0(net):
    time.sleep(2)
    net.stop("h0")
    wait(lambda: net.status()["active_head_end"] == 1 and not net.dark(), 20, "head-end 1 is active")


def lose_store(net):
    """The machine room loses power and the controllers their disks. Head-end 0 is the first to start."""
    time.sleep(2)
    epoch = net.status()["epoch"]
    net.kill("h1", *net.controllers)
    for name in net.controllers:
        shutil.rmtree(f"{name}/store")
    net.start("h0", *net.controllers)
    wait(lambda: net.status()["epoch"] > epoch + 900 and not net.dark(), 60, "the store goes on")
    time.sleep(4)


def await_way_round(net, other, roof="dock"):
    """A plan numbers the roofs as they were installed, also once one is removed."""

    def feeder():
        return net.roofs[get(net.url + "/page/plan")["rows"][net.roofs.index(roof)]["parent"] % 32768]

    wait(lambda: feeder() == other, 20, f"{roof} is fed by the way round")
