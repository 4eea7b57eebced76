# T83: a front port that was any free one came back on another

**Found by** an independent tester, a model. With 8800 taken, `run` printed another port. The front's process was killed once, and every printed link was dead for the rest of the run.

**Cause.** The cluster's description kept port 0, so each life of the front chose anew. Viewer servers also sent a name that they do not serve on to port 0.

**Fix.** The port is chosen and held with the cluster's other ports, before any process starts.

**Test.** `test_t83_any_free_port_is_chosen_once_and_not_by_each_life_of_the_front`. **Cost.** None.
