"""One decimal comma in another column makes `import` multiply a ping time or a rate by 1,000, in silence.

--control writes that one loss as 0.05.
"""

from rig import CONTROL, imported, main


def check(folder):
    found = imported(
        folder,
        f"source;target;type;capacity;rtt;loss\na;b;wifi;;;{'0.05' if CONTROL else '0,05'}\n"
        "b;c;dsl;1.544 Mbps;1.234 ms;\nc;d;vpn;50 Mbps;2.871 ms;\n",
    )
    seen = [(each["mbps"], each["delay_ms"]) for each in found or ()]
    is_wrong = bool(seen) and seen != [(1.544, 0.617), (50, 1.4355)]
    return is_wrong, f"1.544 Mbps with an rtt of 1.234 ms, and 50 with 2.871, give (Mbps, ms one way) {seen}"


main(check)
