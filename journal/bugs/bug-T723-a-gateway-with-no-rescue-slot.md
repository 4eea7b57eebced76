# T723: a new gateway got no rescue slot, so every rescue darkened the city

**Found by** a tester, a model, on real processes, after it had replaced the gateway of 150 relays.

**Cause.** A newcomer got rescue slots only if that left room for later turns, however much depended on it. Of 18 cities, 8 gave the gateway's replacement none.

**Fix.** That room now goes to a gateway, or to a roof without which the rescue would lose installed relays. Of the same 18, 16 then have a slot.
In the other two none is free. An `apply` that would leave access points with only such gateways is refused, and says to cable an installed roof.

**Tests.** tests/controller/test_rescue_of_new_gateways.py.

**Cost.** Fewer later roofs may fit beside a new gateway. One that was added before this fix still has no slot.
