# W529: a town that reboots under one keeper needed the rescue, and took longer than foreseen

**Found by** two fault tests, once [the simulator charged for queued starts](bug-W67-charges-below-the-measured.md). With 120 relays the outage was 1.74 s, where `plan` foresaw 1.2 to 1.5.

**Causes.** A trace showed that all relays had video 1.1 s after the restart.

1. A rebooted relay fills its buffer until 0.85 s after its boot, so that a restart costs under a second. The last relay had already waited 0.9 s to be started, and then waited all of that too.
2. The rescue was called once most of the city had been unheard for 0.4 s. Those relays were only still starting, which no rescue hastens.
3. The forecast left the relays' starts out.

**Fix.** A keeper tells each relay how long its start was held up, and that counts towards the wait. The controllers hold the rescue back while more relays keep being heard,
but only for as long as it could still cross twice the city's depth in time. The forecast takes the slower of the head-end and the relays.

| 120 relays reboot, simulated once each | Outage before, s | Rescue | Now, s | Rescue | Foreseen now, s |
|---|---|---|---|---|---|
| Town, down for 0.05 s | 1.74 | Yes | 1.68 | No | 1.5 |
| The same, down for 0.5 s | 1.74 | Yes | 1.45 | No | 1.5 |
| River | 1.74 | Yes | 1.55 | No | 1.5 |
| Grid | 1.74 | Yes | 1.47 | No | 1.5 |
| Strip | 1.74 | No | 1.48 | No | 1.6 |
| Hub and spoke | 1.74 | No | 1.41 | No | 1.4 |
| Ring of 29 hops | 1.77 | Yes | 1.77 | Yes | 2.1 |

The simulator starts relays in the mesh file's order, which is harsher than a keeper's, from the gateways outward. That was left as it is.

**Cost.** A relay that starts late plays with up to 0.8 s less in its buffer, and so hides less for some seconds longer. In a shallow city, a failure during a reboot can be rescued up to 0.6 s later.
In eight `blip` disasters no outage grew, and three fell by 0.2 to 0.4 s. The first town had 1.51 s with the rescue and the shorter wait, so sparing it the rescue costs its last relay 0.17 s.

**Tests.** `test_relays_that_only_reboot_need_none` and `test_a_reboot_of_everything_takes_about_as_long_as_was_foreseen`, which no longer have a fixture that starts all relays at once, and `test_w529_*` in tests/controller/test_rescue.py.
