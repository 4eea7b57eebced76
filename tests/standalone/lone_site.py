"""A site file for the tests that start one roof."""

from dataclasses import replace
from pathlib import Path

from msgspec import structs

from lanterncast.nodes.standalone.network import load_site
from lanterncast.nodes.standalone.setup import file_text
from tests.stream.signed import PUBLIC_KEY


def site_file(folder):
    old = load_site(Path(__file__).with_name("site-0.3.0.json"))
    site = structs.replace(old, config=replace(old.config, plan_key=PUBLIC_KEY)).summed()
    (path := folder / "site.json").write_bytes(file_text(site))
    return path
