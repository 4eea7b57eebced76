"""With nothing failing, `apply` refuses to go back to a loss-free link of 300 ms that an `apply` removed.

--control gives that link 30 ms.
"""

from rig import CONTROL, RigError, main, play, street


def check(folder):
    slow = street({"ends": ["r1", "r2"], "mbps": 20, "delay_ms": 30 if CONTROL else 300})
    quick = street({"ends": ["r0", "r2"], "mbps": 20})
    orders = {"at": 2, "do": "apply", "mesh": quick}, {"at": 10, "do": "apply", "mesh": slow}
    code, said = play(folder, slow, 16, *orders)
    if code or "cut the backhaul from r1 to r2" not in said:
        raise RigError(said[-500:])
    is_refused = "10.00 s: apply refused" in said or "not seen to carry" in said
    return (
        is_refused,
        f"the apply that goes back to the first link is {'refused' if is_refused else 'in force'}",
    )


main(check)
