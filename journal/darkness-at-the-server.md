# Judging darkness where viewers are served

**The problem.** The page, the metrics and the audit all took a relay's word for what its viewers got, and a viewer is one process further on (W77, W73).
These are the ways in which the two can differ, and what sees each now.

| The relay has video, but | Seen by | Then |
|---|---|---|
| Its server is dead or stopped | The launcher, at once, or after 0.25 s of a stop | Dark. A dead one is restarted within 0.5 s, and a stopped one after 1 s. |
| Its server is asleep, frozen or held by a debugger | The pulse, after 1 s | Dark from the missed pulse, and replaced |
| Its server spins | The same | Dark, and it kills itself after 2 s of CPU, which was 6 s |
| Its server is starved of CPU | The same | Dark, but spared, since a successor would have the same crowd |
| Another program has its port | The relay, which finds no server | Dark until the port is free |
| Viewers are sent to a machine that the relay is not on | The keeper, from its welcome | That machine is refused |
| Its server is full | The server | Named on the page. It is not dark, since 16,000 have the picture. |
| The front port is down | The launcher | Replaced alike. It is not dark, since those who watch go on. |

What lies past the server is not seen: the access point's own radio, a firewall, or one viewer's link. Nor is a silence of under 1 s from a server that is neither stopped nor dead.

## Who is the witness

- **Each relay, by an acknowledgement from its server.** That is end to end, but four a second would wake 900 relays 3,600 times a second, beside the 5,600 that the air needs. It was not built.
- **A note from the server on its launcher's line.** That line is read only at a death, and a full one would block the server. It was not built.
- **A counter in shared memory**, which the server's event loop raises four times a second and its launcher reads with each beat. It was chosen. The launcher counts its own looks, so a paused machine counts against no server.

The launcher decides on a replacement by itself. The conductor used to, but its order can arrive just after an overloaded server has caught up and gone to sleep, and would then kill a healthy one.

A stopped server could be continued at once, as a keeper is, which would spare its crowd a reconnection. That would be a second mechanism for one of five ways to fall silent, and was not built.

A tester, a model, then stopped a server for 0.8 s again and again, and the audit blamed the system for layer changes while nothing failed. Such a stop is now a `pause` from outside in `events.jsonl`.
One of under 0.25 s does not count, since the processes of a paused machine stop and go on one by one, and a viewer's buffer hides it.

## Where it is written

Writing zeros into `served` would have needed no change to the audit. But both witnesses date their news back, so rows that are already written would have to be overridden, and the cause would be lost.
So `unserved.jsonl` has the spans, and the audit subtracts them from what it has verified.

A new server counts as down until its first pulse, 0.25 s after its start, which is how often a relay looks for one. That stands for the viewers' reconnection, which the server cannot see.
With one real viewer and a stopped server, the viewer had no bytes for 1.04 s and the record gave 1.16 s.

| The server is killed, for 15 s | The viewer's longest gap, and all gaps | The record's longest outage, and dark time |
|---|---|---|
| 1.5 s after each start | 0.85 s, 5.2 s | 0.88 s, 5.9 s |
| 0.1 s after each start | 2.81 s, 15.9 s | 16.4 s, 16.4 s |

In the second the viewer got a few bytes from some lives, which the record does not credit.

The limit of 2 s of CPU for one turn of the loop must not kill a server that is only busy. With 12,000 viewers who all left at once, the longest turn took 0.34 s.
