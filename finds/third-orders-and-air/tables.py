"""Runs `lanterncast import` on a table of links. Written by a tester that is a model."""

import json
import subprocess
import sys
import tempfile
from pathlib import Path

CONTROL = "--control" in sys.argv
SITES = "id,x,y,gateway\na,0,0,yes\nb,300,0,\nc,600,0,\nd,900,0,\n"


def judge(links, right):
    """Exits 1 unless the backhaul gets the `right` rates, or `import` asks."""
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        (folder / "sites.csv").write_text(SITES)
        (folder / "links.csv").write_text(links)
        words = "lanterncast", "import", "sites.csv", "links.csv", "--out", "town.json"
        try:
            done = subprocess.run(words, cwd=folder, capture_output=True, text=True, timeout=120)
        except (OSError, subprocess.TimeoutExpired) as error:
            print("cannot judge:", error)
            sys.exit(2)
        if done.returncode:
            asks = done.returncode == 2 and "--column" in done.stderr
            print("right: it asks:" if asks else "cannot judge:", done.stderr.strip())
            sys.exit(0 if asks else 2)
        rates = [each["mbps"] for each in json.loads((folder / "town.json").read_text())["backhaul"]]
    print("right:" if rates == right else "BUG:", f"lines of {right} Mbps are imported as {rates}")
    sys.exit(rates != right)
