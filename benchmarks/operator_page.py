"""What the operator's page costs its process and Chromium: python -m benchmarks.operator_page [RELAYS...]

The run is staged, with no nodes. It has 100,000 viewers over every access point, loss on every link
that changes as in the weather, a death and a new plan every 2 s, and layers that come and go.
"""

import dataclasses
import random
import shutil
import statistics
import sys
import time
import urllib.request

from playwright.sync_api import sync_playwright

from lanterncast.model.world import Action
from lanterncast.planner.search.first_plan import find_plan
from lanterncast.tools.maps.generate import generate_city
from tests.web.staged_run import StagedRun, serving

VIEWERS, SECONDS, STEP_S = 100_000, 20, 0.1
LINK_CHANGES_EVERY_S = 10
TIME_EACH_DRAWING = """
  const ask = requestAnimationFrame;
  window.drawings = [];
  window.requestAnimationFrame = (draw) => ask((at) => {
    const began = performance.now();
    draw(at);
    setTimeout(() => drawings.push(performance.now() - began));
  });"""
ZOOM_ON_EVERY_FRAME = """async () => {
  const map = document.getElementById("map"), gaps = [];
  for (let frame = 0, last = performance.now(); frame < 240; frame++) {
    const deltaY = frame % 40 < 20 ? -8 : 8;
    map.dispatchEvent(new WheelEvent("wheel", { deltaY, clientX: 500, clientY: 350 }));
    await new Promise(requestAnimationFrame);
    gaps.push(-last + (last = performance.now()));
  }
  return gaps;
}"""


class Night(StagedRun):
    way_losses = None

    def __init__(self, relays):
        self._chance = chance = random.Random(1)
        mesh = generate_city(relays, seed=2, gateways=1 + relays // 2000)
        lossy = dataclasses.replace(mesh, link_loss=tuple((ends, self._draw_loss()) for ends in mesh.links))
        super().__init__(lossy, find_plan(mesh, steps=0))
        points = len(mesh.access_points)
        self.watching = {p: (0,) * chance.randrange(5) + (-(-VIEWERS // points),) for p in range(points)}
        self._planned = list(self.served)
        self._believe()

    def _draw_loss(self):
        return round(min(self._chance.expovariate(1 / 0.06), 0.5), 3)

    def _believe(self):
        self.losses, self.way_losses = self.world.loss, dict(self.world.way_loss)

    def step(self):
        chance, mesh = self._chance, self.world.mesh
        self.frame += mesh.radio.frames(STEP_S)
        links = chance.sample(mesh.links, round(len(mesh.links) * STEP_S / LINK_CHANGES_EVERY_S))
        actions = [Action("loss", links=(ends,), rate=self._draw_loss()) for ends in links]
        if self.frame % 200 == 0:
            actions.append(Action("restart", relays=tuple(self.world.down_relays())))
            actions.append(
                Action("kill", relays=(chance.randrange(len(mesh.relays) // 2, len(mesh.relays)),))
            )
            self.commit(self.commits[-1])
            del self.commits[:-16]
        for action in actions:
            self.world.apply(action)
            self.events.append((action, None))
        for relay in chance.sample(range(len(mesh.relays)), len(mesh.relays) // 100):
            self.served[relay] = max(self._planned[relay] - chance.randrange(2), 1)
        if self.frame % 50 == 0:
            self._believe()


def others_cpu_s():
    return time.process_time() - time.thread_time()


def main() -> None:
    with sync_playwright() as playwright:
        browser = playwright.chromium.launch(executable_path=shutil.which("chromium"))
        for relays in map(int, sys.argv[1:] or (900, 4000)):
            with serving(night := Night(relays)) as address:
                page = browser.new_page(viewport={"width": 1440, "height": 900})
                page.add_init_script(TIME_EACH_DRAWING)
                for name in ("with no page open", "with one open"):
                    if name == "with one open":
                        began_s = time.monotonic()
                        page.goto(address)
                        while not page.evaluate(
                            "drawings.length && document.getElementById('epoch').innerText > 0"
                        ):
                            time.sleep(0.02)
                        print(f"{relays} relays: a map {time.monotonic() - began_s:.2f} s after loading")
                    cpu_s, began_s = others_cpu_s(), time.monotonic()
                    for step in range(round(SECONDS / STEP_S)):
                        night.step()
                        time.sleep(max(began_s + step * STEP_S - time.monotonic(), 0))
                    print(f"  {name}: {(others_cpu_s() - cpu_s) / (time.monotonic() - began_s):.2f} cores")
                began_s = time.monotonic()
                size = len(urllib.request.urlopen(f"{address}/status").read())
                print(f"  /status: {size / 1000:.0f} kB in {time.monotonic() - began_s:.2f} s")
                drawings = page.evaluate("drawings")
                print(f"  {len(drawings) / SECONDS:.1f} redraws/s, of {statistics.median(drawings):.0f} ms")
                cuts = statistics.quantiles(page.evaluate(ZOOM_ON_EVERY_FRAME), n=20)
                print(f"  zooming: {cuts[9]:.1f} ms a frame, and {cuts[18]:.1f} ms at 95%", flush=True)
                page.close()


if __name__ == "__main__":
    main()
