"""An order that waits at a page which started before the controllers is refused for one of an earlier show.

The tester is a model. On real roofs a notice is given, and all nodes are stopped. The page and one controller
start, and a new notice is given, which has to wait. Then the rest start.
--control starts the head-end, the roofs and that controller first, and then the page.
"""

import subprocess

from show import rig


def notice(net, *words):
    done = subprocess.run(["lanterncast", "notice", "--url", net.url, *words], capture_output=True, text=True)
    rig.say(done.returncode, done.stdout.strip(), done.stderr.strip())
    return done.stdout + done.stderr


def story():
    net = rig.Net("--video", rig.film("main.mp4", 1, 30), "--encoding=live", head_ends=1).launch("page")
    viewer = net.viewer()
    rig.wait(lambda: viewer.shows() == "main", 90, "there is video")
    net.launch(*net.running).settle(viewer)
    rig.sleep(20)
    rig.need("2 of 2" in notice(net, "en=The gate is closed", "--seconds=3600"), "the notice is shown")
    for name in list(net.running):
        net.stop(name)
    net.start(*(("h0", "gate", "mill", "c0") if rig.CONTROL else ("page",)))
    rig.sleep(6)
    net.start("page" if rig.CONTROL else "c0")
    rig.wait(lambda: "notices" in net.status(), 30, "the page answers")
    rig.need("as soon as" in notice(net, "en=The gate is open", "--seconds=3600"), "the order waits")
    net.launch(*net.running)
    rig.wait(lambda: viewer.shows() == "main", 60, "the video is back")
    rig.sleep(8)
    shown = [each["text"]["en"] for each in rig.get(f"http://127.0.0.1:{net.ports['mill']}/notices/at-mill")]
    return shown != ["The gate is open"], f"viewers are shown {shown}; {net.status()['waiting_orders']}"


rig.main(story)
