# W2551: the outside checker passed old video on backhaul

**Found by** a model that planted breaches of `backhaul-plan-is-confirmed`, which it had not written.

| What passed | Cause | Now |
|---|---|---|
| Two relays kept each other in an ended epoch for 0.6 s in a ring of five. Among 2,000 relays it could have been 5 minutes. | The bound counted every relay of the mesh | It counts only the lagging relays that are joined to the sender. It begins again when a link among them returns, since one may have kept a stamp. |
| A relay went on after it had heard a newer epoch on the air | Only backhaul was searched for newer epochs | Both are |
| A neighbour behind a cut link confirmed the old epoch | Any packet that a neighbour sent counted as heard | Only those that reached the relay do |

`one-plan-on-the-air` still catches a relay that streams an old epoch in its slots (tests/outside/plants.py).

Thirteen new simulated cities with backhaul and faults are still kept. Two of them have 205 packets of video that lag.

**Tests.** Those named W2551 in tests/outside/test_backhaul.py. Each has a twin that is no breach.
