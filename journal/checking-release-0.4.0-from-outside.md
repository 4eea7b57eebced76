# Checking release 0.4.0 from outside

The tester is a model that wrote none of lanterncast. It read the brief, the contract, the README, the changelog and `docs/`, and not the developers' notes.
It used only the commands, the ports, signals and the record. Its clients and its checker import nothing from the product, and are not kept in the project.

## Method

A *trial* is a generated city of real processes, under `run` or as the several-machine roles on loopback addresses. Every link is lossy, with a median of about 14%, and the loss drifts, bursts and has squalls.
One viewer stays at every relay that has an access point, and comes back by the front port if it is dropped. Another 20 to 60 come and go, at access points drawn by Zipf's law.
Each notes every picture's arrival by its own clock, with its stamp, layers and checksum. Faults come by `POST /actions` and by signals, and `/status` is read four times a second.

The checker works out who was reachable from the tester's own orders, and not from the record. A *freeze* is the time between two pictures at a viewer who is reachable.
A process that a signal kills counts as live throughout, since the product must restart it. Five faults were planted in a copy of one trial: a hole of 3.2 s, a changed checksum, and a transmission that
overlapped, had an old epoch and lacked its slot. The checker found all five.

The four cores were part of a shared virtual machine, whose host at times took over a third of them. Many trials therefore fell below 0.98 of real time in their worst 5 s. By the contract those give no timing result,
although slowness can only lengthen a freeze.

## Trials before the last fixes

| Seed | Commit | Relays, and set-up | Faults | Longest freeze, s | The audit's outage, s | Real-time factor |
|---|---|---|---|---|---|---|
| 7101 | 7de563e1 | 80 | Trunk with leader, hub, server, shard, head-end, gateway, `drain`, `apply` | 1.5 | 1.2 | 0.78 |
| 7102 | 7de563e1 | 60, machines, two head-ends | Each kind of machine lost | **5.8** | 1.0 | 0.40 |
| 7103 | 7de563e1 | 36, machines | The same, and frozen | 2.5 | 1.2 | 0.75 |
| 7104 | 7de563e1 | 36, machines | The air's and a relay machine | **5.4** | 1.3 | 0.51 |
| 7105 | b9f355ea | 60 | Orders while the leader or hub dies; hub with shard, keeper, recorder, a fifth of the relays | 2.6 | 1.5 | 0.66 |
| 7106 | b9f355ea | 36, machines | Faults and orders while the air's machine is lost | **46** (X4), **17** (X2), 2.8 (X3) | 1.0 | 0.91 |
| 7107 | 55fd4bf5 | 60, a river, two head-ends | Orders with no majority, a reboot of all, head-end with leader and trunk | 1.8 | 1.6 | 0.85 |
| 7108 | 55fd4bf5 | 60, `--delay 10` | As 7101 | 2.1 | 1.0 | 0.75 |
| 7109 | 55fd4bf5 | 130, standing loss | None | None over 0.6 | 0 | 1.00 |
| 7110 | a057d63a | 110 | A fault or an order every second | 1.0 | 1.1 | 0.96 |
| 7111 | a057d63a | 40, machines, two head-ends | The air's machine lost with each other kind, and while it joins | 2.7 | 1.2 | 0.81 |
| 7112 | 41183882 | 100, a strip | A reboot of all, head-end, majority, the only gateway | 2.5 | 2.2 | 0.93 |

In 7102 and 7104 a relay machine booted while the air ran at half of real time. The tester counted from when its relays' processes existed, and the record from when their shard joined.
The audit cannot see what happens while the air's machine is lost.

## Findings

| | What happened | How often |
|---|---|---|
| X1 | Without the air's machine, a killed keeper's relays stayed dark until it returned. The page then said that a promise was broken, and the audit that none was. | 2 of 2 |
| X2 | If the air's machine was lost within a second of an `apply`, `audit` refused the whole record. The new roof stayed dark until the machine returned. | 2 of 2 |
| X3 | Under a deputy each stopped relay held the air for 2 s, so two of them froze other viewers for 4.4 s. | 1 of 1 |
| X4 | An ordered pause outlived the run that ordered it, and was then recorded as `outside`. | 2 of 2 |
| X5 | Stopping only the air's command froze the viewer for as long, and no deputy took over. The page and the audit said so. | 1 of 1 |
| X6 | HLS waited 5.3 and 6.1 s for a segment after a viewer server died, where the manual said about 4 s, and 12 s for a stopped transcoder. | 2 of 2, and 1 of 1 |

The verdict on each promise follows when the check has been repeated on the release's last commit.
