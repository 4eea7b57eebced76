# Drains, guarantees and `apply`

**Problem.** The only way to take a roof down was to kill it, which cost 32 other access points a layer, and any change of the mesh took a restart of everything, with a gap of 8.7 s.
Nor could an operator favour the big screen. All three need the same thing: a wish that reaches whoever leads, and outlives everybody.

## One path to the store

Since 0.5.0 [the controllers own the orders](orders-in-the-controllers.md). This section describes what came first.

The conductor turns the world's drains, guarantees and mesh into one `StandingOrders` value with a serial. Each controller's keeper holds the newest and hands it to every new life of its controller.
The leader plans by it, and it rides in the `Commit`.

| Option | Why not |
|---|---|
| A key of its own in the store | Seeding, salvage, the witness and the simulated store would each need to know of it. A field of the commit needed no change to any of them, and old stores decode with its default. |
| Commit the order first, and plan afterwards | Simpler for the policy, but it costs a second switch, which a repair would then wait behind. |
| Send it with the air's ticks | Every follower would get it in every frame, and a mesh's difference can be large. |

None of these was built. An order is answered only once a commit carries it, so what was confirmed is in the store.

## A drain is a relay with one link

The planner's graphs are undirected, and a relay that hears but does not send would have touched every compiled loop. Instead the planner is told that all of a drained relay's links
but one are down. A leaf leads nowhere, so nothing relies on it, and any slots that it was still given are stripped afterwards. The price is that its own access points get no standby.

The rescue's slots are in the site configuration, so the row has a `drained` bit that silences them. A relay that boots during a rescue does not know it until its table comes.
That was bug M2, and a relay that was paused or cut off through its drain had it too.

| Option | Verdict |
|---|---|
| Every relay waits for its row | It slows every rescue, and a head-end with no majority has no rows. Not built. |
| The same, only while a bit in the stamp says that somebody is drained | One removed roof would slow every rescue for good. Not built. |
| Issue the relay a site configuration without rescue slots | The order would reach the roof without crossing the air. Not built. |
| **That bit, and four more that clear relays by chance** | Kept. They are the bits of the previous epoch, which nobody needs once the rescue runs. With one drain a stamp clears about a third of the relays, with ten an eighth. With none, nothing changes. |

The test shuts off all tables, so stamps alone must light everybody. With hundreds of drained or removed roofs they clear almost nobody, and relays wait for their rows.

## Orders in quick succession (M1)

Three drains and undrains of one roof, 3 s apart, changed an access point's layers six times. The fall is the order's, and the rise is the search's.

The leader could refuse searches that give such a relay its layer back. But a listener overhears whatever any neighbour sends, so that would have refused most searches in a large city. It was not built.
The relay now holds the rise back itself. [That had failed for loss](holding-back-a-layer.md), because a relay cannot tell a failure from other changes. So it counts only what the plan offers, the stamp says when something has just failed,
and it holds only within a minute of an order. The same story now has three changes.

It is not quite a bound: a fall and a rise, and then three orders that each take one more layer, make five. Only dropping the viewer to the base at the fourth change would exclude that.

## Judging a guarantee

Others may overhear a guarantee's lane, or use airtime that could not help it, so "somebody else has more than the base" proves nothing. The audit instead looks for slots itself, by first fit down the running tree. It accuses only with that witness, and so says nothing on lossy paths.

## A guarantee is a number of slots

`least_mbps` becomes the lowest rung that carries it, which fixes the layers that the relay must hear and the thinnest ladder. A first plan covers the guarantees before it raises the floor.
After each repair, `honour` lays pinned lanes greedily, and improvements may not undo them.

On lantern-bay (5.2 Mbps without guarantees, 3 s of search), with guarantees of 6 Mbps at random access points:

| Guarantees | First plan: met, others' lowest | Greedy steps alone: what the guaranteed get |
|---|---|---|
| 1 | yes, 3.6 | 6, in 0.12 s |
| 5 | yes, 3.6 | 5.6 |
| 60 | yes, 2.0 | 5.2 |

So the greedy steps are not enough, and while a guarantee is unmet one search in six plans afresh for it.

One guarantee of the top rate costs the others far more than its lane: the ladder is city-wide, so layer 5 must be whole, and it then fits for only four in five of those who ask. Their mean falls only from 5.8 to 5.5 Mbps.
A guarantee between two whole layers could sometimes be met more cheaply by thinning a lower layer and widening the next. That was not tried.

## `apply` without a new turn

The mesh in force keeps every installed relay and link in its place, and marks some as retired. So turns, rescue slots, tables and interference are untouched, and the air, the head-end and the radios need not know.
A removal is a drain, followed by an ordinary `kill` or `cut` once that plan runs. A controller that hears of a new mesh starts a fresh policy, as a new leader would.

Access points change position at an `apply`, and everything that outlives it goes by id. Only within a relay do positions stay, with gaps, because counts of viewers are under way between three processes.
Keeping retired access points in the list was the other way, but every count and mean in the planner, the page and the audit would have had to skip them.

[New roofs and links](added-roofs.md) came later.

## What the judges found

- Orders are no failures, so at first neither judge gave any time to settle after one. Then 7 of 45 swarm runs broke `ragged-switch`: relays that a drain had cut off lagged just after the undrain.
  They had missed the switch, as the contract allows. Only a relay that was unreachable in the last 5 s is now exempt.
- Relays behind a drained one stay in touch through its turn, and keep saying that they are overdue. The commit of the undrain made them reachable, and so called a city-wide rescue before its own plan could light them.
  They now count as reachable only 1.5 s later.
- Swarm seed 134 had an outage of 3.5 s: an undrain came as a rescue began, and nothing is committed during one. A waiting undrain now ends a rescue that has run for a second, and the same scenario's longest outage is 0.51 s.

## Timing on real processes

The manual has the second of two runs on old-town, which kept real time. The first ran at 0.54 to 0.91 of it, on three busy cores. A drain was safe after 1.05 s by `/actions`, 1.8 s on the page and 2.1 s by the command.
A guarantee was on the air after 0.84 s, a new access point had video after 0.54 s, and a dry run took 12 s.

## The rules in 0.5.0

Orders that come at once are judged one after another, each against all that stands, and giving one again is safe.

An order may cost some viewers an upper layer. So that several orders do not make it flicker, it may come back only after a minute, unless that meets a guarantee at their roof.

What is down counts as no way round, and those who are dark for the moment are named too. `--anyway` lets them go dark. The page and the report then give `maintenance` as the reason for those with no path, unless a failure has taken their way round, and `/status` lists those with no room as `left_out`.

A guarantee above the whole stream's rate is refused.

An epoch in a record's `epochs/` is explained with its drains, and with the mesh then in force, whichever of the record's meshes you name.
