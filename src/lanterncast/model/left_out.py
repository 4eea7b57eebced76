"""The words beside every lowest rate and every floor, since those count only reachable access points."""


def leaves_out(left_out: int, access_points: int) -> str:
    """`access_points` is all that the mesh has. It reads on from a rate: "6 Mbps, which leaves out ..."."""
    if not left_out:
        return "leaves out no access point"
    return f"leaves out {left_out:,} of {access_points:,} access point{'s' * (access_points != 1)}"
