"""Whether the page, ffplay, mpv and VLC play smoothly and in step, judged by their screen and loudspeaker.

    python -m benchmarks.players [PLAYER...] [--hls]

Each watches a film that flashes and beeps every second, at the far end of a small running cluster. After a
steady spell the player's own relay is restarted, so that it starts sooner and eases back to the delay. With
`--hls`, its viewer server is killed instead.
"""

import argparse
import subprocess
import tempfile
import threading
import time
from contextlib import ExitStack, closing
from pathlib import Path

import numpy as np

from tests.cluster.rig import LEAN, Run, write_ladder
from tests.viewers.browsers import PLAIN_HOSTS, open_browser, order_client, running
from tests.viewers.test_players import NOBODY, PLAYERS

FILM = (
    "color=black:640x360:30,geq='if(lt(mod(N,30),6),235,30+4*mod(N,30))':128:128[out0];"
    "aevalsrc='sin(2*PI*440*t)*if(lt(mod(t,1),0.2),0.8,0.1)':s=48000[out1]"
)
"""Between flashes every picture is brighter than the last, and between beeps there is a hum."""
STEADY_S, FAULT_S, AFTER_S = 15, 6, 26
STILL_S, SILENT_MS = 0.3, 20


def follow(stack, command, env, size, level):
    """Pairs of a time and the level of each `size` bytes that the command writes."""
    process, levels = stack.enter_context(running(command.split(), env=env, stdout=subprocess.PIPE)), []

    def read():
        while not process.stdout.closed and len(data := process.stdout.read(size)) == size:
            levels.append((time.monotonic(), level(data)))

    threading.Thread(target=read, daemon=True).start()
    return levels


def describe(screen, speaker, from_s, until_s):
    (seen_s, light), (heard_s, sound) = (
        np.array([pair for pair in pairs if from_s <= pair[0] < until_s]).T for pairs in (screen, speaker)
    )
    flashes, beeps = (
        at_s[1:][is_on[1:] & ~is_on[:-1]] for at_s, is_on in ((seen_s, light > 200), (heard_s, sound > 9000))
    )
    if not (len(flashes) and len(beeps)):
        return "it does not play"
    late_ms = [1000 * min(beeps - flash, key=abs) for flash in flashes[1:-1]]
    stills = np.diff([from_s, *seen_s[1:][np.diff(light) != 0], until_s])
    silences = 10 * (np.diff(np.flatnonzero([1, *(sound > 300), 1])) - 1)
    return (
        f"{(stills > STILL_S).sum()} stills of over {STILL_S} s, the longest {stills.max():.2f} s; "
        f"{(silences >= SILENT_MS).sum()} silences, {silences.sum()} ms in all; "
        f"sound after picture by {np.percentile(late_ms, [0, 50, 100]).round()} ms"
    )


def watch(run, name, hls):
    with order_client() as env, ExitStack() as stack:
        url = f"{run.url}/hls/at-b2/index.m3u8" if hls else f"{run.url}/watch/at-b2"
        if name in PLAIN_HOSTS:
            browser = stack.enter_context(open_browser(name, env))
            browser.get(f"{run.url}/view/at-b2")
            time.sleep(3)
            browser.find_element("id", "sound").click()
        else:
            stack.enter_context(
                running(
                    [*PLAYERS[name], url],
                    env=env,
                    user=NOBODY if name == "vlc" else None,
                    stdout=subprocess.DEVNULL,
                )
            )
        spot = f"{env['DISPLAY']}+{'640,450' if name in PLAIN_HOSTS else '150,120'}"
        grab = f"ffmpeg -nostdin -f x11grab -r 60 -probesize 32 -s 2x2 -i {spot}"
        grab += " -threads 1 -pix_fmt gray -f rawvideo -"
        screen = follow(stack, grab, env, 4, lambda data: data[0])
        hear = "parec -d null.monitor --rate=48000 --channels=1 --latency-msec=10"
        speaker = follow(stack, hear, env, 960, lambda data: np.frombuffer(data, np.int16).std())
        time.sleep(8)
        began_s = time.monotonic()
        time.sleep(STEADY_S)
        if hls:
            run.named("lc viewers:0.0").kill()
        else:
            run.act(do="kill", relays=["b2"])
            run.act(do="restart", relays=["b2"])
        time.sleep(FAULT_S * (1 + hls) + AFTER_S)
        now_s = time.monotonic()
        print(f"{name}, steady:", describe(screen, speaker, began_s, began_s + STEADY_S))
        print(f"{name}, from the fault on:", describe(screen, speaker, began_s + STEADY_S, now_s))
        print(f"{name}, afterwards:", describe(screen, speaker, now_s - AFTER_S, now_s), flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("players", nargs="*", default=["chromium", *PLAYERS])
    parser.add_argument("--hls", action="store_true")
    args = parser.parse_args()
    with tempfile.TemporaryDirectory() as scratch:
        film = (folder := Path(scratch)) / "film.mkv"
        coding = ["-t", "4", "-pix_fmt", "yuv420p", "-c:a", "flac"]
        subprocess.run(["ffmpeg", "-v", "error", "-f", "lavfi", "-i", FILM, *coding, film], check=True)
        with closing(Run(folder, "run", write_ladder(folder), "--video", film, *LEAN)) as run:
            run.until_ready()
            for name in args.players:
                watch(run, name, args.hls)
            print("real-time factor:", run.stop()["real_time_factor"])


if __name__ == "__main__":
    main()
