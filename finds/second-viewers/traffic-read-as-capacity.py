"""`import` takes a monitor's traffic column for the way back of a link whose capacity is stated.

--control leaves out the two traffic columns.
"""

from rig import CONTROL, imported, main

ROWS = [
    "source,target,type,capacity,rx_mbps,tx_mbps",
    "a,b,wifi,,,",
    "b,c,fiber,1000,0.2,3",
    "c,d,fiber,1000,1,2",
]


def check(folder):
    found = imported(folder, "".join(",".join(row.split(",")[: 4 if CONTROL else 6]) + "\n" for row in ROWS))
    rates = [each["mbps"] for each in found or ()]
    return any(rate != 1000 for rate in rates), f"two fibres of capacity 1000 are imported as {rates} Mbps"


main(check)
