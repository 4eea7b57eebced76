# F2341: radios behind backhaul that is far slower than its file go dark (partly open)

**Found by** a model as developer, by reading, while mending [F2042](bug-F2042-a-queue-darkens-those-behind.md). On real roofs, a radio behind a link that had grown by 2 s was still dark after 40 s.

**Cause.** Radios need a lease that outlasts the way of their stamps, and every repair in the city waits out a lease. So the leader allowed only 1.6 s beyond the mesh file (`controller/late_stamps.py`).

**Fix.** It now allows as much as the delay, up to the standard 2.5 s. One slow link broke promise 4 for as long as it was slow, where a long lease breaks it only if something else fails meanwhile. A link whose file states its delay always had such a lease. Under a short delay, radios whose video is too late anyway no longer lengthen it.

In the same run that radio now plays again after 5.9 s. Two other roofs were then killed in turn, and nobody waited over 1.0 s.

**Cost.** While such a link is slow, every change of plan takes up to 0.9 s longer than it could before. One that a repair needs may then come after 3 s.

**Still open.** The link's round trip must be measured, and a commit made, before the radios play again. And a longer `--delay` does not raise the limit, since a repair would wait as long.

**Ruled out, by reasoning.** An island of radios could obey each epoch later than the city. But promise 1 has all relays switch in one frame while nothing fails.

**Tests.** The two `test_f2341` in `tests/controller/test_late_stamps.py`. That of the longer delay is expected to fail.
