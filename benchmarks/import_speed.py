"""Times `lanterncast import` on a made-up city with ten links a site, saved in three formats."""

import argparse
import json
import subprocess
import sys
import tempfile
import time
from pathlib import Path


def write_city(folder: Path, count: int) -> dict[str, list[str]]:
    side = round(count**0.5)
    places = [[round(11 + n % side * 0.003, 6), round(48 + n // side * 0.002, 6)] for n in range(count)]
    steps = (1, 2, 3, *range(side - 2, side + 3), 2 * side, 2 * side + 1)
    pairs = [(n, n + step) for n in range(count) for step in steps if n + step < count]
    sites = [{"id": f"r{n}", "lat": lat, "lon": lon, "status": "up"} for n, (lon, lat) in enumerate(places)]
    links = [
        {"source": f"r{a}", "target": f"r{b}", "type": "wifi", "quality": 1 - a % 50 / 100} for a, b in pairs
    ]
    for name, records in (("sites.csv", sites), ("links.csv", links)):
        rows = [records[0].keys(), *(record.values() for record in records)]
        (folder / name).write_text("".join(",".join(map(str, row)) + "\n" for row in rows))
    (folder / "city.json").write_text(json.dumps({"nodes": sites, "links": links}))
    shapes = [("Point", place, site) for place, site in zip(places, sites, strict=True)]
    shapes += [("LineString", [places[a], places[b]], {}) for a, b in pairs]
    features = [
        {"geometry": {"type": kind, "coordinates": at}, "properties": own} for kind, at, own in shapes
    ]
    (folder / "city.geojson").write_text(json.dumps({"type": "FeatureCollection", "features": features}))
    return {"CSV": ["sites.csv", "links.csv"], "JSON": ["city.json"], "GeoJSON": ["city.geojson"]}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--sites", type=int, default=30_000)
    with tempfile.TemporaryDirectory() as folder:
        for name, files in write_city(Path(folder), parser.parse_args().sites).items():
            began = time.monotonic()
            command = [sys.executable, "-m", "lanterncast", "import", *files, "--out", "mesh.json", "--json"]
            said = json.loads(subprocess.run(command, cwd=folder, capture_output=True, check=True).stdout)
            print(f"{name}: {said['links']:,} links in {time.monotonic() - began:.1f} s")


if __name__ == "__main__":
    main()
