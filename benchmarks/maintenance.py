"""Times each standing order on a running cluster: through /actions, the command and the page.

lanterncast run benchmarks/cities/old-town.json --out record &
python -m benchmarks.maintenance --url http://127.0.0.1:8800
"""

import argparse
import json
import shutil
import subprocess
import sys
import tempfile
import time
import urllib.request
from contextlib import suppress
from functools import partial
from pathlib import Path

from playwright.sync_api import expect, sync_playwright

from lanterncast.cli.remote import PATIENCE_S, Remote, add_remote_arguments


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    add_remote_arguments(parser)
    args = parser.parse_args()
    cluster = Remote(args)
    mesh = cluster.get("/mesh")

    def timed(what, *steps):
        began, laps = time.monotonic(), []
        for step in steps:
            step()
            laps.append(f"{time.monotonic() - began:.2f} s")
        print(f"{what}: {', '.join(laps)}; real-time factor {cluster.get('/status')['real_time_factor']:.2f}")

    def command(*words):
        subprocess.run([sys.executable, "-m", "lanterncast", *words, "--url", args.url], check=True)

    def until(holds):
        if not holds(cluster.wait_until(holds)):
            print(f"not so after {PATIENCE_S} s:")

    def busiest():
        rows = zip(cluster.get("/page/plan")["rows"], mesh["relays"], strict=True)
        names = (site["id"] for _, site in sorted(rows, key=lambda pair: -pair[0]["below"]))
        return next(name for name in names if not cluster.get(f"/drain?relay={name}")["stranded"])

    def first_video(name):
        for _ in range(20 * PATIENCE_S):
            with suppress(OSError), urllib.request.urlopen(f"{args.url}/watch/{name}") as stream:
                return stream.read(5000)
            time.sleep(0.05)
        raise SystemExit(f"{name} has no video")

    timed(
        "drain by /actions (stored, safe)",
        partial(cluster.act, {"do": "drain", "relays": [busiest()]}),
        partial(until, lambda status: all(each["safe_to_switch_off"] for each in status["drained"])),
    )
    timed("drain by the command", partial(command, "drain", busiest()))
    with sync_playwright() as playwright:
        page = playwright.chromium.launch(executable_path=shutil.which("chromium")).new_page()
        page.route("**/view/**", lambda route: route.abort())
        page.goto(args.url)
        expect(page.locator("#drain")).to_be_enabled(timeout=60_000)
        page.get_by_role("searchbox").fill(roof := busiest())
        page.keyboard.press("Enter")
        expect(page.locator("#selected-name")).to_have_text(roof)
        safe = page.locator("#drain-facts", has_text="safe to switch off")
        timed("drain on the page (clicked, safe)", page.locator("#drain").click, safe.wait_for)
    timed("undrain by the command", partial(command, "undrain", "all"))

    screen, top = (
        max(mesh["access_points"], key=lambda point: point["asks"])["id"],
        mesh["layers"][-1]["mbps"],
    )
    timed(
        "guarantee by /actions (stored, on the air)",
        partial(cluster.act, {"do": "guarantee", "ap": screen, "least_mbps": top}),
        partial(until, lambda status: all(each["met"] for each in status["guarantees"])),
    )
    timed("its withdrawal by the command", partial(command, "guarantee", screen, "0"))

    tent = mesh["access_points"][-1] | {"id": "tent"}
    new = mesh | {"access_points": [*mesh["access_points"], tent]}
    timed(
        "a new access point by /actions (stored, first video)",
        partial(cluster.act, {"do": "apply", "mesh": new}),
        partial(first_video, "tent"),
    )
    with tempfile.TemporaryDirectory() as folder:
        (file := Path(folder) / "mesh.json").write_text(json.dumps(mesh))
        timed("a dry run of its removal", partial(command, "apply", file, "--dry-run"))
        timed("its removal by the command", partial(command, "apply", file))


if __name__ == "__main__":
    main()
