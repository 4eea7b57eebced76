# T1460: the air waited for the conductor, and so for the page

**Found by** probes in metropolis-4k's festival on real links, where the hub waited for the conductor for 9% of the time.

**Cause.** The air may run only 50 ms past an event that is due, and real weather has one in every frame. So the air stood still whenever the conductor was busy, or its page had the interpreter.

**Fix.** Changes of loss go to the hub half a second ahead, each dated with its frame, and scripted viewers are not waited for at all. [The journal](../where-the-time-went-in-0.5.0.md) has the figures.

**Tests.** tests/faults/test_forecast.py checks how far the air may run, and that each change holds from its own frame although the hub dies.

**Cost.** A scenario with weather at 0 begins to count up to five frames later. Some events still keep their turn ([T1681](bug-T1681-one-apply-ended-the-forecast.md)).
