"""`setup --addresses` takes a column `Switch port` or `SSH port` for the relays' UDP ports.

--control calls the column `Socket`, and the table is then refused, as the manual says.
"""

import json

from rig import CONTROL, PORT, chain, lanterncast, main


def check(folder):
    (folder / "mesh.json").write_text(json.dumps(chain(over_ip=True)))
    rows = "r0,127.0.0.2,3\nr1,127.0.0.3,7\nr2,127.0.0.4,12\n"
    (folder / "roofs.csv").write_text(f"Roof,IP address,{'Socket' if CONTROL else 'Switch port'}\n{rows}")
    hosts = "--head-end", "127.0.0.1", "--controllers", "127.0.0.1", "--first-port", PORT
    code, said = lanterncast(folder, "setup", "mesh.json", "--out", "net", "--addresses", "roofs.csv", *hosts)
    print(said)
    if code:
        return False, "the table is refused"
    files = (json.loads(path.read_text()) for path in (folder / "net").glob("*.json"))
    found = next(each["addresses"] for each in files if "addresses" in each)
    return "12" in json.dumps(found).replace(
        "127.", ""
    ), f"setup exits 0, and the roofs' addresses are {found}"


main(check)
