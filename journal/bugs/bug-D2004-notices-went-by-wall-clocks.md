# D2004: notices and captions went by wall clocks

**Found by** a model's review and two testers (models). A page whose clock was ten minutes slow confirmed notices
and captions that nobody saw. One that was fast erased other pages' notices. A step of the head-end's clock
stopped both, and the notices stayed wrong after the clock was put right.

**Cause.** The page dated a notice's end and a caption by its own `time.time()`, and the head-end read them by its
own. Neither used air time, which is the one time that the nodes confirm to each other. The announcer also
looked at its clock again only while it had a board.

**Fix.** On real roofs both now use the Unix time of frame 0 plus air time. The head-end has that from `OwnTime`,
and the page from the controllers' surveys (`NetworkClock`). The stored number means what it did, so no format
changes. Under the emulator the hub puts its machine's time in each tick, and the page is on that machine.

**Not chosen.** A fixed frame 0 for the emulator too. Its air can be held or slow, so after a long run the next
one would end the stored notices early by all the time that was lost.

**Left.** Under the emulator, a step of the air machine's own clock still changes how long a standing notice has
left, at the page and the head-end alike. So does setting every clock of a real network.

**Tests.** `test_d2004_*` in tests/web/test_captions.py and tests/simulation/test_notices.py.
