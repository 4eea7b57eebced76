# A mesh that grows while its relays stay installed

## The problem

All turns and rescue slots came from one colouring of the whole mesh, and the fingerprint covered all of them. So one new roof changed nearly every site configuration, and every relay
had to be set up again. A site also held the number of relays, a table's last chunk ended at that number, and a report named a neighbour by its place in a sorted list, which a new link shifts.

## Where the history lives

| Option | Verdict |
|---|---|
| In the `Installation`, extended by a method | Every `install(mesh)` in the planner's jobs, the head-end and the keepers would need the history passed in. Not built. |
| A `Revision` is a `Mesh` that knows the one before, and `install` replays the chain | Built first, and replaced. Each link of the chain costs an interference graph, a head-end would need the planner, and a better choice of turns in a later release would move those of installed roofs. |
| A `Revision` is a small value in the standing orders, with the turns and rescue slots that were chosen for it | Kept. The desk admits it once, so a refusal is on record in the frame of the `apply`. Every node derives the mesh in force from its own file and the newest commit. |

The fingerprint stays that of the founding installation, so the seal needed no change: an earlier revision passes, and a city that was installed afresh with one more link is still foreign.
An added roof has a birth epoch and is silent before it. Any epoch whose commit has the revision will do, so none is stored.

## Room

I expected to need spare turns in the control cycle, which would have cost video and would have changed the turns of every stored plan. What was really full was the *rescue plan*: it gives each relay up to four slots, and so takes every slot
below the turns. Ordinary plans are made again for a new roof anyway. So the rescue now gives up about three slots below the turns, and nothing else changes.
At first a relay gave all three up unless the base layer needed them. It now gives up the two that are for new senders only if it keeps a slot for repairs. The table is of the first version; docs/benchmarks.md has the second.

`python -m benchmarks.room` draws a roof within reach of a random relay, and links it to all within that reach. Of 100, so many fit:

| City | With no spare slots | With them | Rows of ten that fit, of 10 | Of the 100, the rescue reaches |
|---|---|---|---|---|
| three-roofs, three-hubs | 100, 100 | 100, 100 | 10, 10 | 83, 65 |
| old-town | 100 | 100 | 10 | 100 |
| harbor-district | 48 | 100 | 10 | 99 |
| leipzig, nycmesh | 100, 94 | 100, 100 | 10, 10 | 94, 92 |
| lantern-bay, lantern-bay-tight, three-gates | 95, 89, 85 | 100 each | 10 each | 100 each |
| grenoble | 26 | **27** | **0** | 27 |

The two columns had different draws. In grenoble only links make relays interfere, and its positions are invented. A roof that is linked by position there brings installed relays within two links of each other, and they share a turn or
a slot. No spare slot cures that. Colouring the founders for a wider interference than the mesh has would, at the price of other turns than 0.3.0 gave. That was not tried.

## How a running city takes a revision

That is in [growing.md](growing.md).
