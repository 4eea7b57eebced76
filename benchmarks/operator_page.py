"""How smoothly the operator's map zooms in Chromium: python -m benchmarks.operator_page [RELAYS...]"""

import shutil
import statistics
import sys

from playwright.sync_api import sync_playwright

from lanterncast.maps.generate import generate_city
from lanterncast.planner.search.first_plan import find_plan
from tests.web.staged_run import StagedRun, serving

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


def main() -> None:
    with sync_playwright() as playwright:
        browser = playwright.chromium.launch(executable_path=shutil.which("chromium"))
        for relays in map(int, sys.argv[1:] or (200, 1000, 9000)):
            mesh = generate_city(relays, seed=2, gateways=1 + relays // 2000)
            with serving(StagedRun(mesh, find_plan(mesh, steps=0))) as address:
                page = browser.new_page(viewport={"width": 1440, "height": 900})
                page.goto(address)
                page.get_by_text("Live", exact=True).wait_for()
                page.wait_for_timeout(1000)
                cuts = statistics.quantiles(page.evaluate(ZOOM_ON_EVERY_FRAME), n=20)
                print(f"{relays} relays: {cuts[9]:.1f} ms a frame at the median, {cuts[18]:.1f} ms at 95%")
                page.close()


if __name__ == "__main__":
    main()
