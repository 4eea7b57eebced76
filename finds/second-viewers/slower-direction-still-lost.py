"""With `capacity`, `Download speed` and `Upload speed`, `import` never reads the download.

--control leaves out `capacity`.
"""

from rig import CONTROL, imported, main

ROWS = ["source,target,type,Download speed,Upload speed,capacity", "a,b,wifi,,,", "b,c,dish,3,40,100"]


def check(folder):
    found = imported(folder, "".join(",".join(row.split(",")[: 5 if CONTROL else 6]) + "\n" for row in ROWS))
    rates = [each["mbps"] for each in found or ()]
    return rates not in ([], [3]), f"a dish with 3 down and 40 up is imported as {rates} Mbps"


main(check)
