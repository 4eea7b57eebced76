# S3: standalone restarts take over 3 s (partly open)

`benchmarks.field_faults` showed it. These figures are from single runs of copies of it, on three cores.

**The only gateway, fixed if it keeps its state file and does not reboot.** It read its wall clock anew, and after any step waited 3 s for its own relays to fall silent.
It now counts on from its mark, unless no head-end confirms that time or another gateway is on the cables. In a row of four, the roofs behind it paused for 2.0 to 2.6 s, as they do with no step. Its own viewers paused for 2.9 to 3.6 s, also as with no step.
In the village of twelve, 4.7 and 5.0 s became 3.6 and 3.8 s. The tests are `test_s3_` in `tests/standalone/test_rooftop.py`. The cost is that a quick restart no longer makes a lone gateway take a corrected clock.

With no mark it still waits, and that expected failure is in `tests/standalone/test_precedence.py`. Taking the time from the air would end the wait, but would add an error that no relay's bound allows for.

**The bound.** Relays keep their time, and their turns, for 3 s after a gateway's last word, so that they can play out what they hold. A gateway that sent by another time before then would collide with them, against promise 1.
So video can return no sooner than 3 s after the old process ended. The wait ends as soon as the air is silent, so it is shorter by as long as the reboot took.

**Many relays, fixed.** The time went in loading. A relay needed 1.1 core-seconds for imports, 0.3 for its compiled radio and 0.2 for its viewer server, and in a trial all share the cores.
Restarting eleven commands cost 9.7 s. Killing only their relay processes, which the keepers fork again, cost 0.8 s, and 1.15 s with no state files.
The loading now counts toward a restarted relay's wait for its buffer, but one roof's restart still took 2.8 to 3.35 s.
It now loads neither Numba nor SciPy, and a prepared relay loads in 0.4 core-seconds (../relay-without-a-compiler.md). That was timed over UDP, and the restart of eleven on the air was not run again. The test is in `tests/standalone/test_loading.py`.

**A change of key** cost 1.2 to 1.4 s at its moment. The rest is the restarts that hand out the new files.
