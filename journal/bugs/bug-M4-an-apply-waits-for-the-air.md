# M4: an `apply` waits for a gateway, and for the end of a rescue

**Fixed. Found by** the outside checker, in `swarm --growth --relays 50`, seeds 207 (with `--lossy`) and 121 (with `--head-ends 2`).

With a majority, a change should be in force within 3 s or be refused. But a controller that hears no gateway commits nothing, and none committed during a rescue. In seed 207 the only gateway was paused,
and in seed 121 both head-ends were paused in a rescue.

**No gateway.** The `apply` is now refused, unless it brings back a gateway that was removed. Storing it would not put it in force, and a controller that hears no gateway knows nothing to plan by.
It could not give the city a new gateway either, since that may start only once an earlier one has run its epoch ([growing.md](../growing.md)).

**A rescue.** The leader ends one when a mesh has waited for 2.4 s less a lease. The rescue has then had all the time that promise 4 gives it. Refusing during every rescue was not built, since most end within a second.

**The last gateway is lost before the commit.** The order cannot be withdrawn, since nobody outside the store knows whether it was committed. So once a mesh has waited for 1 s, a controller may lead without hearing a gateway, until that mesh is stored. Any that hears one has taken the lead by then.

Tests: those named M4 in `tests/simulation/test_growth.py`.
