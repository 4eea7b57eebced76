# F11 and Y5: repairs are not local (open)

**Found by** the project's own scenarios, and its outside checker.

**What the first build of 0.3.0 mended.** Harbor-district's rolling reboot now has no bystander, where it had 114.

**What is open.** A rescue takes the upper layers from the whole city, where only a dark district and its rim should fall back. It is sometimes called with nobody dark, or ends late.
That was the price of [F2](bug-F2-disasters.md), and promise 4 comes before locality. No cure was tried. A rescue that keeps the upper layers' slots which its own leave free might be one, but it would then depend on the running plan.

**Tests.** The expected failures `test_a_rescue_spares_the_far_side_of_town` in tests/simulation/test_known_breaches.py, and `test_a_known_breach` in tests/outside/test_past_breaches.py.
