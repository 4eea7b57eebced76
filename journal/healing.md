# Going on without a machine, and taking it back

## The problem

On 15 real machines, release 0.1.0 lost a relay machine for good, because a shard could join only before frame 0. Pausing
one froze every viewer for 6 s, which was the hub's patience. Nothing that died was restarted, and a crash was recorded
as an ordinary `kill`.

## Telling silent from slow

The air must wait for a slow machine, since that is what keeps a run on 2 cores correct. It must not wait for a paused one.

| Option | Result |
|---|---|
| Shorten the hub's patience with a shard to 0.5 s | Not built. A shard is one of a hundred busy processes, and a false alarm would now fail the audit as a `stall`. |
| Keepers beat | Not built. A keeper blocks for seconds while it forks or reaps a hundred relays. |
| Ask `/proc` whether the silent process is runnable | Not built. It works only on the hub's machine. |
| Each machine's launcher beats, every 50 ms | Kept. It does nothing else, so it is scheduled promptly under any load. It is also the parent that sees a shard stop or crash. On one machine it shares the conductor's loop, and so cannot raise a false alarm. |

Nine missed beats survive one TCP retransmission. On real machines the air stood still for 0.50 s at most, which alone puts
that run's factor near 0.90.

Every way of being away ends alike: the conductor hangs up, and the role dials again. A shard then takes a snapshot from the
recorder, which is never on the frame's path, and the hub sends it the frames since. Relays redial a shard that has died
rather than ending with it, so their viewers stay connected.

## One account of each node

The old code turned each piece of news into events, and had a special case for each order in which news could come. Now
news changes only facts (the process's state and life, and whether its keeper and shard are in reach). The state on record
is a function of those, and the difference is what is written. A shard that loses a relay's socket records nothing, because
it always hears of a crash before the keeper, who alone knows the cause.

Keepers start nodes only when told to. Otherwise a replaced machine would revive relays that the operator had killed.

When the air's machine reboots, every node starts afresh. Keeping them would have needed the last frame number to be
durable before it was played, and viewers have no picture meanwhile in either case. Nodes dial with their run's id, so one
left over can never hear time run backward.

## Which relays share a machine

Relays were dealt out in turn, to balance the load. Losing a machine then takes every twelfth relay of the whole city, and
nearly every path with them. `setup` now gives each group a sector around a gateway. Three groups of 75 relays of
lantern-bay were paused in turn in `simulate` (513ff79), with about 200 access points on each:

| Grouping | Access points that went dark | Longest outage of the reachable ones, s |
|---|---|---|
| In turn | 1,870, 1,709, 568 | 2.00, 1.99, 2.04 |
| Sectors | 215, 305, 210 | 1.51, 1.01, 0.80 |

Both remain: a cluster file without `relay_groups`, and `run`, deal in turn. The price of sectors is that a few relays
behind one can be cut off altogether while it is away.

## TLS from a secret

Python 3.11's `ssl` has no pre-shared keys. Writing certificates in `setup` would have needed a migration of old folders,
on every machine at once. An Ed25519 key derived from the secret gives the same self-signed certificate everywhere, so old
folders work unchanged. asyncio's own TLS transport would have changed every caller, and the shard's bare `epoll` loop cannot use
it, so a thin wrapper makes an `SSLSocket` say "not yet" as a plain socket does.

## A wrong guess

I took ports 20000 to 32767 to be below those that Linux hands out, and used them for viewers' stable addresses. The test
machines hand out 16384 to 32767, and 2 launches of 12 failed. The range is now read from the system.

## The rules in 0.5.0

| What happens | Then |
|---|---|
| A node dies, or hangs for some seconds. | It is restarted. One that a signal has stopped counts as paused. |
| A viewer server dies, or is silent for 1 s. | It is restarted. Its access points are dark meanwhile, and its viewers reconnect. |
| A machine is paused, cut off or loses power. | After 0.3 s the air goes on without it. A `resume` or `restart` of its nodes is refused until it is back. |
| Another program has a relay's viewer port. | Only that relay's access points are dark. |
| The name server fails. | Machines keep the addresses that they last found. |
| A command is stopped, as by Ctrl-Z. | It is continued within 1 s. The air's takes 2 s, or 3 s if a deputy can take over first. |
| A machine runs a release that cannot work with the others. | It is refused, and tries again each second. The page and the logs name its roles and its release. |

A command that is killed frees its ports and its record's folder, even if a frozen disk holds one of its processes. A relay takes about 3.7 MB, or 4 on lossy links.
