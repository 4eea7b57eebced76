# A standby head-end

## The problem

Three controllers guarded the plan, and one machine held the video. When it was destroyed, 40,000 viewers were dark for 86 s. A second head-end is easy
to start, but stamps have no term, so two that both stamp can put two epochs in one frame. Gateways cannot simply fence the old one, because under a
partition each side may have a gateway.

## Who may be active

The options were reasoned about, and only the last was built.

| Arbiters | Why not |
|---|---|
| The store | The stream would die with the controllers' majority, which a lone head-end survives. |
| The peer, or else most controllers | This was the design that I was given. With the standby down, losing the majority stops the stream. Without a majority there is no takeover. |
| The majority writes down "head-end 0 runs alone" | If that one then dies, the other can never be sure that it has. |
| Most gateways | Two dead gateways of three would stop the third's district as soon as a head-end is lost. |
| **The peer; or all gateways; or most controllers and one gateway** | Chosen. Any two of these meet. Most cities have one gateway, which is then the only arbiter that matters, and nothing can be served without it anyway. |

Terms count from the frame in the claim, so an arbiter needs a clock only once, when it starts. A paused head-end, a late message and a lagging
clock are then the same case.

## What the successor must know

A restarted head-end asks the store for the newest commit, and starts in its rescue, because its predecessor may have stamped that. Doing the same at a
takeover would have needed a majority, and put the city on the base layer each time. So the claims carry the newest epoch, and a switch waits one
round trip for a quorum to have it. That is Paxos's second phase with the lease as its first. The old path remains for when too few arbiters remember.

My first sketch had the successor stamp at once to the furthest horizon that its predecessor could have given. That is true, and still unsafe: the
next commit states the longest lease that may be outstanding, from a status that the predecessor sent, and a third head-end would trust it. So the
successor renews at its own lease, and only delays its first switch.

## Packet numbers

A planned hand-over passes the numbers on, and the standby's encoder starts while the active one drains. In lantern-bay the longest gap between
pictures is then 0.32 s, the same as with no hand-over, since keyframes cause it.

After a failure the numbers jump to the frame number times the layer's slots. I expected relays to take any jump for an outage. They do so only past
0.75 s of packets, and before that they wait for repairs that cannot come. The jump is 16% of the last tenure plus the silence, so it is short just
after a launch or another takeover. The first 150 swarm runs missed this, and then seeds 6033, 6035, 6063 and 6113 broke promise 4 with takeovers in quick succession.

| Six cities of 50 relays, the first two takeovers | Freeze, s |
|---|---|
| One number for each slot and frame (aaf9d64) | 0.91 to 1.07 |
| Twice as many, and one more (5ba4cb7) | 0.49 to 0.63 |

I first changed this for a lone head-end too. That shortens the hold at launch, which moved three seeded tests, so it applies only to a pair.

## Cables

Handing over to whichever head-end hears more gateways fails when each hears a different one. So the standby forwards, starting with the feeds that
the gateway has just missed. Seed 6216 then cut the head-ends' own cable as well, which is why a controller passes their messages on.

A cut cable excuses an outage, so the record must not be generous with them. Only a connection that had worked, between two machines whose processes
both ran on, counts as cut from outside. One that never came up is shown as broken, and its darkness stays a breach.

## The witness

Letting the active head-end be the witness would need a fresh round of grants for every question, or a paused one could answer with an old
watermark. Instead a commit tells either, and a founding asks both. The price is that with one head-end down, a bare majority that has lost power
waits for that head-end or for the last controller.

## What the models taught

- The first tenure model failed at once, and the model was wrong. It demanded that tenures follow one another in the order of execution. A head-end whose
  clock lags may act in frame 2 after its successor has acted in frame 4, and that is harmless.
- With a term of two frames, removing the approval of epochs broke nothing, because every grant then answers the very last claim. It takes three.
- With four frames, removing the wait for a predecessor's lease broke nothing either. It takes five. Without planted bugs I would have trusted both bounds.
- Neither the models nor the simulator encode messages. One union that msgspec refuses broke every real run for five minutes (ae6435e), and a `bool` in a tuple of `int`
  made each head-end drop the other's every word in silence.

## What remains

Two breaches of promise 4 have no cure. [Surviving takeovers](surviving-takeovers.md) says why, and how the others were removed.

A lone head-end's restart is mostly the start of Python. Of about 3 s on a loaded machine, the old command takes 0.4 s to exit, the new one 1.7 s to load,
and the head-end 1 s to light the city. Not opening a spare encoder saves 0.3 s of CPU, which was within the noise. On 20 machines
viewers froze for 3.4 and 3.75 s, where release 0.2.0 had 5 s.

## The rules in 0.5.0

| If the active one | Then |
|---|---|
| Dies, hangs or is cut off | The standby takes over after 0.3 s, with the running plan. |
| Gets SIGTERM, or **Hand over** is pressed | It hands over without a break. |
| Cannot reach a gateway | The standby forwards as many layers as fit the line between them. |
| Lacks for 0.9 s a gateway, source or controller majority that the standby has | It hands over. |

A head-end that returns stands by. A round trip of over 0.53 s is too far because each grant would lapse before the next came.

A gateway that `apply` has removed counts neither among all the gateways, nor as the one gateway beside most controllers.

Any two quorums share a member, so two head-ends are never active together. The active one tells a quorum of each epoch before starting it, so its successor learns the newest epoch without the store.
If too few remember, as after a power cut, the successor needs a controller majority.
But if both head-ends have restarted and every gateway has stayed up, the gateways vouch for the newest epoch, and its rescue runs meanwhile.
That rescue outlasts the standby for as long as every gateway grants, unless one has been removed. `tests/messages/test_tenure_model.py` checks every short history of these rules on the production code.

The audit allows promise 4's two exceptions only for faults that were ordered or came from outside. Any other such darkness, as at the site without a quorum after a split, is a breach.
