# F810: disasters on new seeds break promise 4

**Found by** a model that ran `python -m benchmarks.disasters` on 9889ad5f: 100 runs with `--seed 7300000 --runs 20`, and 40 with `--radios --seed 7301000 --runs 8`. Only these four had a breach.

| Run | `plan` warns | Longest outage or starvation, s | The same on 6ef35f1e |
|---|---|---|---|
| `blip` 7300012 | No | 3.01 | 3.01 |
| `loss` 7301007, `--radios` | No | 4.47 | 3.79 |
| `mass` 7301004, `--radios` | Yes | 4.65 | 4.32 |
| `downpour` 7301004, `--radios` | Yes | 3.68 | 3.84 |

Each was traced by logging the leader's state and every relay's feeder, table and queue. The causes differ. The downpour was [F920](bug-F920-a-large-downpour-is-seen-late.md), which is fixed. The other three were cured by [calling the rescue by the size of the trouble](../the-size-of-the-trouble.md), which has the figures.

**`blip` 7300012.** The rebooted relay has its first stamp after 1.5 s, just as 95 relays die, and is left with no sender beside it. The leader still has not heard from half the city.
Its first repair has no patch, and the first patch is for 17 relays and does not light this one. Each epoch waits for the one before. The third lights it, 2.9 s after the reboot, and the keyframe takes the rest.

**`loss` 7301007.** Ten trunk relays of a strip pause for 1.2 s, just after 14% loss. The worst starvation is counted from 0.8 s before the pause.
The leader commits five epochs in 1.6 s, four of them patched for 248 relays. At the far end each epoch arrives before its table, so no patch is used there. The rescue starts 2.2 s after the pause.
It then carries the break's backlog first, and its senders that have only the base layer's slots each hold up to 2 s of video. The far end plays 1.5 s after the rescue starts.

**`mass` 7301004.** This is F8's crowded frame. After the cuts, the relay that starves longest hears no sender in the rescue. Ordinary plans feed it, but rescues for others keep interrupting them, six in all.
After each, hundreds of relays say that they are dark. On the path that was traced, senders with only the base layer's slots held video that was 1.4 s old.

**`downpour` 9206** was found while F920 was checked. It starves for 3.03 s, and has not been traced.

**Tried, and not kept.** In a rescue, a sender with no spare slot skipped to the newest keyframe once its queue was 0.9 s old, as it does under heavy loss (`stands` in mac/buffer.py).

| Outage and starvation, s | As it is | With the skip |
|---|---|---|
| `loss` 7301007 | 2.37, 4.47 | 1.50, 4.53 |
| `mass` 7301004 | 1.99, 4.65 | 2.71, 4.73 |

**Tests.** `loss` 7301007 and `blip` 7300012 are in tests/simulation/test_known_breaches.py.
