"""Real roofs: a head-end whose disk was full at its first start refuses a later one if a source is away.

The show has two films. Room is made, the second film goes, and the head-end is restarted.
--control leaves out the full disk.
"""

import time
from pathlib import Path

from rig import CONTROL, DIR, Disk, Net, main, mesh_of, say, sh, wait


def story():
    for name in ("a", "b"):
        sh("ffmpeg", "-f", "lavfi", "-i", "testsrc=s=320x180:r=30:d=4", "-pix_fmt", "yuv420p", f"{name}.mp4")
    disk = Disk("h0", 8, tmpfs=True)
    net = Net(mesh_of(["g0-mill"]), controllers=1, options=[f"--video={DIR}/{name}.mp4" for name in "ab"])
    net.copy(*net.everything)
    if not CONTROL:
        disk.fill()
    net.start(*net.everything)
    net.watch("mill")
    wait(lambda: not net.dark(), 90, "video")
    disk.make_room()
    time.sleep(5)
    Path("b.mp4").unlink()
    net.restart("h0")
    time.sleep(15)
    say(sh("tail", "-n2", "h0.log"))
    code = net.running["h0"].poll()
    return code is not None, f"the head-end's exit code is {code}; dark: {net.dark()}"


main(story)
