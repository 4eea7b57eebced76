# The page from beliefs

**Problem.** The operator's page read the emulator's true world, and heard the nodes only through their keepers and the conductor. A real city has none of those.

| Question | Chosen | Not built, and why |
|---|---|---|
| How a node is heard | It sends a bulletin twice a second to whoever dials its cable port as an observer: its last note on each subject, and a controller's survey. | Changes only, as losses were sent before. That needed parts, a fresh start for each listener, and no drop. Beliefs in the store, which needs a majority just when the page matters. |
| What the page reads | One `RunView`, with a `World` made from beliefs or the true one. So every reason, cost and metric is written once. | A second page. |
| Who gives verdicts | Only the leader. | Having a follower judge for the observer would change its state by looking. |
| What a relay serves | Its viewer server's word where that answers, and else the plan, less the relays that report darkness. | Layers in the reports by radio, which would take control turns. |

The air's page takes losses and verdicts from the same bulletins. It still takes the leader and relays' layers through the keepers, since faults and the record need those to the frame.
Orders still go through the conductor, so the page with no emulator cannot drain a relay or choose a source. It has run beside a cluster, from a folder that led to no hub, shard or conductor. No cluster without those exists yet.

A test on real processes found `/status` giving a fresh belief beside an older sample's darkness. Both now come from one sample.

## The cost in a large city

`benchmarks/operator_page.py` stages 4,000 relays with 20,000 links in the weather, 100,000 viewers, and a death and a plan every 2 s. The machine was overloaded throughout, so its figures are rough.

In the weather each change of loss had been a failure of its own. old-town-fair logged several a second that darkened nobody, and those pushed real failures off the page. They now share a line a minute.

My first guesses, costing every lossy link to show twelve and recounting every access point's viewers, were 40% of the profile. But the process was saturated, so removing them bought more frequent answers and little CPU.
The rest is `Blame`, which searches the mesh several times for each change of faults or plan.

Drawing each line and dot by itself, in place of one path for each style, changed nothing: 174 ms against 159. Keeping the links as a picture and drawing at most 500 lossy ones gave 127 ms.

Noting the weather only every 2 s gave nothing by itself (0.34 cores, then 0.35). Telling `Blame` only of the links that changed took a sample from 251 ms to 155.

## The cost of viewers

One viewer server with 40 relays and 107 viewers of every layer is a twenty-third of lantern-bay with a viewer at each access point. It took 0.19 cores, and its relays 0.2 more than with nobody watching, at a load average of up to 95 on 32 cores.
That scales to about 9 cores, against an aim of 2. Writing every 0.12 s, and not every 0.06 s, gave 0.12 and 0.18. That was left out, since its effect on freezes could not be measured there.
The bytes are copied by each relay, its line and each socket. Sending a picture once to each server, and only its digest from the other relays, is untried.
