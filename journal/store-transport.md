# How controllers reach etcd, and etcd its peers

Figures are from a shared 32-core machine at a load of 40 to 100, with three members of etcd 3.4.16.

## Tunnels, not TLS and a firewall

`isolate` has to cut a running etcd off in both directions without root, and beyond loopback the store needs a credential. A proxy
in front of each member cuts only what comes in, because every member dials the same advertised address. Mutual TLS would need
certificates, a library to make them, and still no way to cut.

etcd accepts `unix://` peer addresses, and resolves them in its working directory. So one address means, in each controller's own
folder, either its etcd or the mouth of a tunnel to the right controller. etcd opens no TCP port at all. The tunnel uses the same
handshake as every other connection, carries the cluster's name so that two foundings never meet, and is where a newcomer is kept
from lagging peers. The price is that Raft's messages cross two Python event loops: 2 to 3% of a core for each idle controller,
polling included, beside etcd's 4 to 5%.

## The JSON gateway, not gRPC

The prototypes used `aetcd`, at 1.4 ms a commit. gRPC brings threads into a process that forks planner workers and etcd, reads
proxy variables, and backs off after a lost connection. etcd's JSON gateway needs only aiohttp, which was already here. We did not
time the two side by side: a settled commit costs 15 ms on the busy machine, against a switch of epochs that takes about 650 ms.

A write that reaches a dying leader hangs for over 5 s. Short deadlines would fail every write on an overloaded machine, so the
client sends the write again and keeps the earlier attempts open; the first answer wins, and a swap recognises its own work.

## Heartbeats

Time from killing etcd's leader to the next commit, over 40 kills, with an election timeout of 200 ms:

| heartbeat | median | 90th percentile | worst | idle CPU of all three |
|---|---|---|---|---|
| 20 ms, status polled every 100 ms | 316 ms | 420 ms | 653 ms | 31% of a core |
| 40 ms (kept), polled every 250 ms | 268 ms | 342 ms | 646 ms | 19% |

## The collector

A metro-sized run was ten times slower than its commits could explain. Decoding a plan of 9,000 rows took 72 ms with Python's
garbage collector at its default threshold, and 5 ms without it. A controller now collects far less often.

## A redial that never hears back

Once, after a head-end restart, a whole city stayed dark until 10.10 s after the kill: the handshake's limit and two redial pauses.
The listener speaks first, and loopback connections have no keepalive, so a connection made as the listener dies could wait in silence.
Some 6,000 kills of a bare listener did not reproduce it, but a listener that opens and closes in a tight loop does: of 22 connections that
succeeded in 35,000 dials, 3 heard nothing in 1.5 s, not even a reset. A dialler now gives the first challenge 0.5 s, doubling. In 545 restarts and 148
resumes of a real head-end, on cores shared with busy loops, all three gateways were fed again within 0.51 s.

## The rules in 0.5.0

lanterncast uses the `etcd` on `PATH` if it is 3.4.10 or later, except 3.5.0 to 3.5.2 and 3.6.0, which are known to fail. One later than 3.4.27 is first started once on trial, since some builds refuse their sockets' names. Otherwise it installs one into `~/.cache/lanterncast`, without root.
etcd listens only on private Unix sockets, and its traffic is tunnelled under the cluster's secret.
Controllers may have different versions. If one returns with an older minor version than the others, the store is founded anew to take it in.

A commit may take 8 MiB compressed. A request is answered within 1 s, if only with a failure, while no plan takes over 0.5 MB, which is twice what 32,000 rows take. A larger one has longer, in proportion. So has any, up to about a minute, while the controllers' disks are all slow, or once writes have been seen to land late.

A commit takes two syncs in a row, and a new leader two more. Repairs and orders wait for those, and so may a restarted head-end.

### Controllers that are far apart

A commit takes about four round trips between controllers, and a founding about twenty-five. Every repair waits for a commit, so keep them within 0.1 s of each other.
The store has been tried with round trips of up to 0.6 s, where only the rescue is quick enough for promise 4.
