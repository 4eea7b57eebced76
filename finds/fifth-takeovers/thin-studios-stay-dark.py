"""F2901: with two head-ends whose lines carry 1.2 Mbps, neither stays active. The tester is a model.

On real roofs, all that each head-end sends is shaped to `--mbps`, with a queue of 0.3 s. `--control` has one
head-end on the same line.
"""

from studios import CONTROL, Town, main, now, option


def story(folder):
    town = Town(folder, head_ends=1 if CONTROL else 2, program=option("program", "lanterncast"))
    town.launch(["mill"], settle_s=8)
    town.healthy(3)
    for name in ("h0", "h1")[: 2 - CONTROL]:
        town.shape(name, option("mbps", 1.2), option("queue-ms", 300))
    town.follow("thin", 10)
    since = town.follow("still thin", 20)
    gap, pictures, _ = town.seen("mill", since, now())
    return gap > 3, f"from 10 s on, the longest gap is {gap:.1f} s, with {pictures:.0f} pictures a second"


main(story)
