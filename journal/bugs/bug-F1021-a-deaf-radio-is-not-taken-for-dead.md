# F1021: a deaf radio was not taken for a dead one

**Found by** simulating rough nights 4 and 8, in which other relays starved for up to 4.8 s.

**Trace.** In night 4, r86 went deaf in frame 3085. Its video stopped with its lease, but its clock lasted for seconds, and it used every turn. So no neighbour lost it, and it could report nothing itself.
Its child r97 heard the whole stream from a second sender, less 3%. It asked only r86 for those packets, and so completed no second of pictures for 3.95 s. It was never dark for long enough to call for a patch.
r253 in the same night, and 14 relays below r273 in night 8, starved in the same way. Ten plans went by in night 8, and all kept r273 in the tree.

**Fix.** A link counts as up only while it works both ways, which a neighbour's stamps show. [deaf-radios.md](../deaf-radios.md) has the options and the figures.

**Tests.** `tests/simulation/test_deaf_radios.py`. All six cases failed before.
