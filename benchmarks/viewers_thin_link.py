"""How long the viewer's page is frozen on a link of steady speed, in a real browser, with the default layers.

    python -m benchmarks.viewers_thin_link --mbps 0.6 1.6 3 --video film.mp4

Each speed gets its own browser, all at once. Frozen time adds up every wait of more than 0.2 s between two
pictures on the screen.
"""

import argparse
import multiprocessing
import time
from collections import Counter

import numpy as np

from lanterncast.model.mesh import DEFAULT_LAYERS, Radio
from lanterncast.video.encoding.studio import open_studio
from tests.viewers.browsers import PLAIN_HOSTS, PROGRAMS, open_browser, order_client
from tests.viewers.rooftop import Rooftop, ThinLink, shoot_in_a_loop

FROZEN_S = 0.2
CLIP_TICKS = 270
"""Nine seconds hold a whole number of keyframes and of sound packets."""
NOTE_PICTURES = """
    const video = document.getElementById("video"), draw = CanvasRenderingContext2D.prototype.drawImage;
    window.noted = [];
    const layers = document.getElementsByClassName("shown");
    const note = (mediaS) => noted.push([Date.now() / 1000, mediaS, layers.length]);
    const each = (_, { mediaTime }) => (note(mediaTime), video.requestVideoFrameCallback(each));
    video.requestVideoFrameCallback(each);
    CanvasRenderingContext2D.prototype.drawImage = function (frame, ...rest) {
        note(frame.timestamp / 1e6);
        draw.call(this, frame, ...rest);
    };"""


def measure(args, clip, mbps):
    def shoot(tick):
        shot_at_s[tick] = time.time()
        return shoot_in_a_loop(tick, clip)

    shot_at_s = {}
    roof = Rooftop(args.air_speed, Radio(), DEFAULT_LAYERS, shoot)
    link = ThinLink(roof.port, mbps, args.burst_kb * 1000, args.delay_ms / 1000)
    try:
        with link, order_client() as env, open_browser(args.browser, env) as browser:
            if args.canvas:
                browser.execute_cdp_cmd(
                    "Page.addScriptToEvaluateOnNewDocument", {"source": "delete MediaSource"}
                )
            opened_s = time.time()
            host = "127.0.0.1" if args.canvas else PLAIN_HOSTS[args.browser]
            browser.get(f"http://{host}:{link.port}/view/ap0")
            browser.execute_script(NOTE_PICTURES)
            time.sleep(args.seconds)
            noted, ended_s = browser.execute_script("return [noted, Date.now() / 1000]")
    finally:
        roof.stop()
    waits_s = np.diff([*(at_s for at_s, *_ in noted), ended_s])
    frozen_s = waits_s[waits_s > FROZEN_S]
    delay_s = np.median([at_s - shot_at_s[round(media_s * 30)] for at_s, media_s, _ in noted])
    layers = {
        count: f"{seen / len(noted):.0%}" for count, seen in Counter(row[2] for row in noted).most_common()
    }
    return (
        f"{mbps:5} {frozen_s.sum():9.2f} {len(frozen_s):8} {noted[0][0] - opened_s:8.2f} {delay_s:8.2f}"
        f" {len(noted) / args.seconds:11.1f}  {layers}"
    )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--mbps", type=float, nargs="+", default=[0.6, 1.6, 3])
    parser.add_argument("--seconds", type=float, default=300)
    parser.add_argument("--video", help="a file (default: the built-in picture)")
    parser.add_argument("--browser", choices=PROGRAMS, default="chromium")
    parser.add_argument("--canvas", action="store_true", help="make Chromium decode with WebCodecs")
    parser.add_argument("--burst-kb", type=float, default=1.5, help="what the link lets through at once")
    parser.add_argument("--delay-ms", type=float, default=10, help="added to the round trip")
    parser.add_argument("--air-speed", type=float, default=1, help="air seconds in a second")
    args = parser.parse_args()
    studio = open_studio(Radio(), DEFAULT_LAYERS, args.video, replay=True)
    clip = [studio.shoot(tick).layers for tick in range(CLIP_TICKS)]
    print(" Mbps  frozen s  freezes  first s  delay s  pictures/s  layers")
    with multiprocessing.get_context("spawn").Pool(len(args.mbps)) as pool:
        print("\n".join(pool.starmap(measure, [(args, clip, mbps) for mbps in args.mbps])))
