# Switching epochs: one epoch everywhere, timed by the head-end

## The problem

A plan moves slots between relays. If one relay runs the old plan while an interferer runs the new one, they
collide, and promise 1 must hold under any loss. An activation time is not enough, because the relay that
matters is the one that heard nothing.

## Options

**A. One epoch everywhere.** A relay streams only under a stamp that says which epoch runs in this frame. A change
waits for the last stamp to run out.

**B. Compatible epochs.** Long leases (150 frames), and a slot changes hands only once its holder has acknowledged
giving it up or its lease has run out. A repair that uses spare slots waits for nothing. This was the design that
the project started from, which put A at 2.4 s for a repair before failover and the keyframe.

Only A was built. The choice rests on the argument below and on A then meeting every target, not on a race.

## Why A

B's advantage is that a repair need not wait. But all relays must also switch in one frame, so
B has to wait until the news has crossed the mesh too. And a lease needs to be no longer than the time in which a
stamp crosses the mesh. Those are the same wait. A's 2.4 s came from assuming B's long lease.

With the lease cut to the crossing time (the worst path after one failure, plus 25 frames: 51 to 56 frames on
lantern-bay), A is as quick as B's best case, and much quicker than its usual one. The slots that a repair wants
are the dead relay's own, and a dead relay acknowledges nothing: B would wait 150 frames for them.

A also removes work everywhere else. There are no acknowledgements on the uplink. A new leader need not work out
which slots may still be in use. The planner may follow any plan with any other.

Measured in `simulate` on lantern-bay's festival, before the planner had rings: the floor was back 1.17, 1.19 and
1.48 s after the three failures, the last with the leader killed in the same frame.

## Who picks the frame

The first sketch put the activation frame in the commit. Then a paused head-end could stamp an old epoch past it,
and closing that hole needed a stored word from the head-end that it had stopped. Letting the head-end pick the
frame removes the hole: it is the only party that knows what it has promised. A paused head-end that resumes with
an old epoch is simply right, because nobody has run a newer one.

What remains is a restart, when it has forgotten. It then waits out the longest lease ever committed, and takes
its first epoch only from a leader that has swapped the store since it began.

One consequence came for free. The function from frames to epochs rises, so an epoch known in two frames is known
in all between. If a restarted head-end stamps the same epoch again, relays resume at once.

## A wrong guess

I first let a relay that had just booted use a stamp's `previous` epoch in its turns. With two switches pending,
`previous` may itself not have started; the relay could send it, reboot, hear a lagging stamp and go backward.
Now a relay uses only an epoch whose start it knows, and beacons also say how long the sender's own epoch has left,
so that a chain of booting relays does not wait out a lease at each hop.

## The check

`tests/protocol/test_switch_model.py` enumerates head-end histories and, for each, every state that any relay can
be in. Five frames are 70,669 relay states, in 6 s. Seven frames are 2,009,430, in 273 s. No breach. Three
mutations (no wait after a restart, a stale commit, trusting stamps from before the boot) are each caught.

## The cost

Each switch takes a lease, about 0.55 s. When the head-end stops, every sender stops within one. A failure that
lengthens the path by more than the slack silences senders until a plan with a longer lease arrives.

## What the outside checker found

Safety held, but "all switch in one frame" did not in a burst of repairs. Epochs could start 12 frames apart, which I had
matched to a relay's longest sleep. Standing orders then made a beacon up to 3 frames older, so a sleeper could miss every
stamp of one epoch, and send the epoch before in its turn. Epochs now start at least 20 frames apart, and a relay also
believes the epoch in a neighbour's header.

Disasters with slower radios found two more ways to send the old epoch in a turn. While the lease shrank, an epoch's first stamps had a horizon equal to
their start, and told a relay nothing; they now cover one frame. And a relay that boots during a burst of epochs may hear none of one's stamps. So nothing is improved
while the first table crosses the city, and a relay that has video but whose lease has just given way to a newer epoch skips its turn.

## The rules in 0.5.0

A restarted relay is silent until it hears a fresh stamp, so its epoch never falls.

The lease is the time that a stamp needs along the slowest path, after any one failure and with 20% loss. It grows for bursts and slow cables. A switch takes one lease.
