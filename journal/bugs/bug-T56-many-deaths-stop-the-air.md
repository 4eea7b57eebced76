# T56: hundreds of deaths at once stopped the air

**Found by** an independent tester, a model, who sent SIGKILL to 300 and 600 of lantern-bay's relays. The air stood still for up to 3.5 s, again and again, and the dead were not restarted.

**Cause.** Each death that nobody ordered is a failure of its own, and the page searched the mesh several times for each, to say whom it had darkened. That runs in the conductor's loop,
and the hub plays no frame that the conductor has not allowed.

**Fix.** Past four states of the faults in one frame, `Blame` joins all but the last into one that has every fault, each with its own failure. The page dates all that it learns in a sample to one frame,
so its searches no longer grow with the deaths. In a staged lantern-bay with 200 deaths in a sample, a sample took 2.6 to 3.8 CPU seconds, and now takes under 0.1.

**A first attempt** joined only the later states. The first relay to die was then charged to those that had cut it off.

**Test.** `test_the_pages_searches_do_not_grow_with_the_deaths`: 30 deaths took 214 searches and 10 took 74; now 16 and 12.

**The cause itself** was left by that fix: any other slow sum would have held up the air too. So the page now has a thread and an event loop of its own, and works on a `Mirror` of the run.
The conductor's loop only copies the run when it is asked to, and carries out actions. Nothing is queued, so a slow page just looks less often.
`test_t56_the_conductors_loop_turns_…` holds a sample, and then an answer, until that loop has turned.

A process of its own was weighed. The front port's is restarted when it dies, and would forget a broken promise. A thread shares the interpreter, so the switch interval is cut from 5 ms to 0.2 ms.

**Cost.** Where over four things change in one frame, darkness may go to the failure that completed a cut which never stood all at once. The audit's figures share this; its verdicts do not use it.

With a sum of 4 s planted in each sample, a real run of three-roofs went from 0.10 of real time and stalls of 3.7 s to 0.998 and 0.04 s. Each request now costs the conductor one more copy of the run's state.
